package io.crosscut.standin;

import io.crosscut.platform.InvalidKeyException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The values of {@code service} in a {@code [[standin]]} table. */
public enum ServiceType {
  DATABASE("db/"),
  QUEUE("queue/"),
  OBJECTS("objects/");

  /** Keys of the state store encode a stream's index in two bytes. */
  private static final int MAX_STREAM_COUNT = 65_000;

  private final String streamPrefix;

  ServiceType(String streamPrefix) {
    this.streamPrefix = streamPrefix;
  }

  /** Returns the service of a stream whose name is valid. */
  public static ServiceType fromStream(String stream) {
    return Stream.of(values())
        .filter(type -> stream.startsWith(type.streamPrefix))
        .findFirst()
        .orElseThrow();
  }

  public static ServiceType fromConfig(StandinConfig standin) {
    return Stream.of(values())
        .filter(type -> type.toString().equals(standin.service()))
        .findFirst()
        .orElseThrow(
            () ->
                new InvalidKeyException(
                    "service",
                    "'%s' is unknown; use one of %s"
                        .formatted(standin.service(), List.of(values()))));
  }

  /**
   * Throws an {@link InvalidKeyException} for a key of {@code standin} that this service refuses.
   */
  void validateStandin(StandinConfig standin) {
    for (String stream : standin.streams()) {
      if (!stream.startsWith(streamPrefix)) {
        throw new InvalidKeyException(
            "streams",
            "has '%s', which does not belong to service '%s'; start its name with %s"
                .formatted(stream, this, streamPrefix));
      }
    }
    if (standin.streams().size() > MAX_STREAM_COUNT) {
      throw new InvalidKeyException(
          "streams", "has more than " + MAX_STREAM_COUNT + " streams; move some to another table");
    }
    if (standin.retentionS() != null && this != QUEUE) {
      throw new InvalidKeyException("retention", "applies to a queue only; remove it");
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}

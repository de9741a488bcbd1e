package io.crosscut.standin;

import io.crosscut.platform.UsageException;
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
                new UsageException(
                    "service '"
                        + standin.service()
                        + "' of [[standin]] '"
                        + standin.name()
                        + "' is unknown; use one of "
                        + List.of(values())));
  }

  void validateStandin(StandinConfig standin) {
    String table = "[[standin]] '" + standin.name() + "'";
    for (String stream : standin.streams()) {
      if (!stream.startsWith(streamPrefix)) {
        throw new UsageException(
            "stream '"
                + stream
                + "' of "
                + table
                + " does not belong to service '"
                + this
                + "'; start its name with "
                + streamPrefix);
      }
    }
    if (standin.streams().size() > MAX_STREAM_COUNT) {
      throw new UsageException(
          table + " has more than " + MAX_STREAM_COUNT + " streams; move some to another table");
    }
    if (standin.retentionS() != null && this != QUEUE) {
      throw new UsageException("retention_s of " + table + " applies to a queue only; remove it");
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}

package io.crosscut.bench.workload;

import static java.util.Objects.requireNonNullElse;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The {@code target} of a fault, or an element of its {@code from}: {@code KIND} or {@code
 * KIND:SELECTOR}.
 *
 * @param selector null if the text has none
 * @param index the number of {@link Selector#INDEX}, and otherwise 0
 */
public record FaultTarget(Kind kind, @Nullable Selector selector, int index) {
  /** What a target consists of. {@code PREVIOUS} repeats the target of the previous fault. */
  public enum Kind {
    SHARD,
    PARTITION,
    STREAM,
    OBJECTS,
    AGENT,
    SOURCE_HOST,
    CLIENT,
    COORDINATOR,
    STANDBY,
    PRIMARY,
    FOLLOWER,
    PREVIOUS;

    boolean includesServiceOf(String stream) {
      return switch (this) {
        case SHARD -> stream.startsWith("db/");
        case PARTITION -> stream.startsWith("queue/");
        case OBJECTS -> stream.startsWith("objects/");
        case STREAM, SOURCE_HOST, PRIMARY -> true;
        case AGENT, CLIENT, COORDINATOR, STANDBY, FOLLOWER, PREVIOUS -> false;
      };
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** How a target chooses among the members of its kind. */
  public enum Selector {
    ANY,
    HOTTEST,
    HALF,
    THIRD,
    ALL,
    INDEX
  }

  /** Parses a target that the workload's validation has accepted. */
  public static FaultTarget parse(String text) {
    String[] parts = text.toUpperCase(Locale.ROOT).split(":", 2);
    Kind kind = Kind.valueOf(parts[0]);
    if (parts.length == 1) {
      return new FaultTarget(kind, null, 0);
    }
    return Character.isDigit(parts[1].charAt(0))
        ? new FaultTarget(kind, Selector.INDEX, Integer.parseInt(parts[1]))
        : new FaultTarget(kind, Selector.valueOf(parts[1]), 0);
  }

  /**
   * Returns the selector. The default is the leader of the coordinators, and all of another kind.
   */
  public Selector getSelector() {
    return requireNonNullElse(selector, kind == Kind.COORDINATOR ? Selector.HOTTEST : Selector.ALL);
  }
}

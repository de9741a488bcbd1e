package io.crosscut.protocol;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs when each cut passes each stage, so that {@code bench} can show where its time goes.
 *
 * <p>Off by default, because it logs about ten lines a second for each source and stage. Set {@link
 * #VARIABLE} to explain a loss window; see journal/where-the-time-goes.md.
 */
public final class CutTrace {
  public static final String VARIABLE = "CROSSCUT_TRACE";
  public static final boolean IS_ENABLED = "1".equals(System.getenv(VARIABLE));

  private static final Logger LOGGER = LoggerFactory.getLogger(CutTrace.class);
  private static final Pattern LINE =
      Pattern.compile(" CutTrace - ([A-Z]+) cut (\\d+) at (-?\\d+) ns of '(.*)'$");

  /** The stages of a cut, in order. */
  public enum Stage {
    /** The leader proposes the next epoch. */
    PROPOSED,
    /** An agent has the announcement of the next epoch. */
    ANNOUNCED,
    /** The leader starts the closure of an external source's marker. */
    STARTED,
    /** It has all observed ends, and asks for the proposals. */
    OBSERVED,
    /** It has a reply of the agent. There is one in each round. */
    REPLIED,
    /** No dependency is left, and it proposes the markers to its followers. */
    CLOSED,
    /** The agent's marker is durable. */
    JOURNALED,
    /** It has read and compressed the whole delta. */
    ENCODED,
    /** A standby has received the delta's manifest. */
    RECEIVED,
    /** It starts to write the batch that completes the delta. */
    WRITING,
    /** The delta is durable there. */
    STORED,
    /** The watermark is durable there, up to this cut. */
    SAVED
  }

  /**
   * One line of the trace.
   *
   * @param source empty for a stage of the whole cut
   * @param nanos on the host's monotonic clock
   */
  public record Event(Stage stage, String source, long epoch, long nanos) {}

  private CutTrace() {}

  public static void recordStage(Stage stage, String source, long epoch) {
    if (IS_ENABLED) {
      recordStage(stage, source, epoch, System.nanoTime());
    }
  }

  public static void recordStage(Stage stage, String source, long epoch, long nanos) {
    if (IS_ENABLED) {
      LOGGER.info("{} cut {} at {} ns of '{}'", stage, epoch, nanos, source);
    }
  }

  /** Returns a time for {@link #recordStage(Stage, String, long, long)}. */
  public static long readNanos() {
    return IS_ENABLED ? System.nanoTime() : 0;
  }

  /** Returns the event in a line of a node's log. */
  public static Optional<Event> parseLine(String line) {
    Matcher matcher = LINE.matcher(line);
    return matcher.find()
        ? Optional.of(
            new Event(
                Stage.valueOf(matcher.group(1)),
                matcher.group(4),
                Long.parseLong(matcher.group(2)),
                Long.parseLong(matcher.group(3))))
        : Optional.empty();
  }
}

package io.crosscut.connector.audit;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.EnumNamingStrategies;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.annotation.EnumNaming;

/**
 * How much of one source's log was listed.
 *
 * @param marker identifies the marker after which the list starts; null if none was found
 * @param log the connector's summary of the log, for {@link StrandedWriteReader#compareMarkers};
 *     null if no log was read
 * @param problems why committed records may be missing from the list
 */
public record Coverage(
    State state,
    @Nullable String marker,
    @Nullable JsonNode log,
    List<String> problems,
    List<String> warnings) {
  /** The problem of a list that is right only if the final cut has nothing of its source's log. */
  public static final String UNCONFIRMED_START =
      "its log has no marker known to be of that cut, so it is listed from its start, which is"
          + " right only if its timeline saved no cut; a --merge without --cut checks that";

  @EnumNaming(EnumNamingStrategies.SnakeCaseStrategy.class)
  public enum State {
    COMPLETE,
    INCOMPLETE,
    ABSENT
  }

  /** Any added problem makes a complete coverage incomplete. */
  public Coverage addFindings(List<String> addedProblems, List<String> addedWarnings) {
    return new Coverage(
        state == State.COMPLETE && !addedProblems.isEmpty() ? State.INCOMPLETE : state,
        marker,
        log,
        Stream.concat(problems.stream(), addedProblems.stream()).distinct().toList(),
        Stream.concat(warnings.stream(), addedWarnings.stream()).distinct().toList());
  }

  /** Returns this coverage without {@link #UNCONFIRMED_START}. */
  public Coverage confirmStart() {
    if (!problems.contains(UNCONFIRMED_START)) {
      return this;
    }
    return new Coverage(State.COMPLETE, marker, log, List.of(), warnings)
        .addFindings(
            problems.stream().filter(problem -> !problem.equals(UNCONFIRMED_START)).toList(),
            List.of());
  }
}

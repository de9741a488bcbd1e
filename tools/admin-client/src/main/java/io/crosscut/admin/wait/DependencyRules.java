package io.crosscut.admin.wait;

import io.crosscut.client.wait.WaitResult;
import io.crosscut.client.wait.WaitResult.State;
import io.crosscut.connector.external.WaitSupport.MarkerContent;
import io.crosscut.connector.external.WaitSupport.Presence;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.externalclient.WaitToken;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the newest saved cut of external sources has a token's writes (rule 19).
 *
 * <p>A position identifies no write: a service that loses its end uses those positions again. Say
 * that it returns to 90 after the cut has reached 100. A new write at 95 is not in that cut, so
 * only a cut that was proposed after the write confirms it, because each proposal detects such a
 * loss. An old write at 95 is not in the cuts after the reseed, so none of them confirms a token
 * from before it.
 *
 * @param endedAtMs the coordinator's wall clock before the cut was proposed; 0 if unknown
 * @param isFinal whether a promotion has ended the cut's timeline
 * @param loss the last one that the cut follows; null if there is none
 */
public record DependencyRules(
    long epoch,
    Map<String, MarkerContent> contentsBySource,
    long endedAtMs,
    boolean isFlagged,
    boolean isFinal,
    @Nullable Loss loss) {
  /** The assumed bound on the difference between an application's clock and the coordinators'. */
  public static final Duration MAX_CLOCK_ERROR = Duration.ofSeconds(5);

  private static final String REMEDY =
      "read or repeat those writes in a new context, and wait for its token";

  /** A break, an alert or a promotion, which preceded {@code beforeMs}. */
  public record Loss(String description, long beforeMs) {}

  /**
   * Returns the verdict on {@code waitToken}.
   *
   * @param followsRequest whether the cut is proven to have been proposed after the wait began
   */
  public WaitResult evaluateToken(WaitToken waitToken, boolean followsRequest) {
    if (loss != null && !startsAfter(waitToken, loss.beforeMs())) {
      return createLossResult(waitToken, loss);
    }
    if (!waitToken.token().isComplete()) {
      return createResult(
          State.UNPROVEN, "the token does not name all that its context has seen; " + REMEDY);
    }
    boolean isDecisive = followsRequest || isFinal;
    Map<Presence, String> subjects = new EnumMap<>(Presence.class);
    waitToken
        .token()
        .dependencies()
        .forEach(dependency -> addSubject(waitToken, dependency, isDecisive, subjects));
    if (isFinal && !followsExport(waitToken)) {
      // The token can also be of the promoted services, which have no cut yet.
      return createResult(
          State.UNPROVEN,
          "a promotion ended the timeline at cut %d, which is not proven to be newer than the token; %s"
              .formatted(epoch, REMEDY));
    }
    if (subjects.containsKey(Presence.LOST)) {
      return createResult(
          State.HISTORY_BREAK,
          "a crash or failover has lost " + subjects.get(Presence.LOST) + "; " + REMEDY);
    }
    if (subjects.containsKey(Presence.UNVERIFIABLE)) {
      return createResult(
          State.UNPROVEN,
          "a restart or failover can have lost a write before %s; %s"
              .formatted(subjects.get(Presence.UNVERIFIABLE), REMEDY));
    }
    if (subjects.containsKey(Presence.UNKNOWN)) {
      return createResult(
          State.UNPROVEN,
          "no cut shows whether it has %s; wait for the result of exportWaitToken(), which journals it"
              .formatted(subjects.get(Presence.UNKNOWN)));
    }
    if (subjects.containsKey(Presence.EXPIRED)) {
      return createResult(
          State.UNPROVEN,
          "the token is too old: the service has deleted %s, perhaps before the backup had it"
              .formatted(subjects.get(Presence.EXPIRED)));
    }
    if (isDecisive && subjects.containsKey(Presence.FOREIGN)) {
      return createResult(
          State.INVALID,
          "the token names %s, which is in no source of this backup; it is of another cluster, a restored copy, or a topic or bucket that is not backed up"
              .formatted(subjects.get(Presence.FOREIGN)));
    }
    if (isDecisive && subjects.containsKey(Presence.ABSENT)) {
      return createResult(
          State.HISTORY_BREAK,
          "cut %d is newer than the token but lacks %s, so the token is false or the service has lost that write; %s"
              .formatted(epoch, subjects.get(Presence.ABSENT), REMEDY));
    }
    if (!subjects.isEmpty() || !(followsRequest || followsExport(waitToken))) {
      return createPendingResult("no saved cut is proven to be newer than the token's writes yet");
    }
    if (isFlagged) {
      String cause =
          "cut "
              + epoch
              + " has the token's writes, but is flagged and may lack their dependencies; ";
      return isFinal
          ? createResult(State.UNPROVEN, cause + REMEDY)
          : createPendingResult(cause + "repair production, and run 'crosscut acknowledge'");
    }
    return createResult(State.SAVED, "the token is in saved cut " + epoch);
  }

  /**
   * Puts the first dependency of each kind that the cut does not have into {@code subjects}.
   * Servers that were cloned from one image share a stream id. Unless a source claims the
   * dependency, every source with that id must have it.
   */
  private void addSubject(
      WaitToken waitToken,
      ExternalDependency dependency,
      boolean isDecisive,
      Map<Presence, String> subjects) {
    List<Map.Entry<String, MarkerContent>> candidates =
        contentsBySource.entrySet().stream()
            .filter(source -> source.getValue().findDependency(dependency) != Presence.FOREIGN)
            .toList();
    List<Map.Entry<String, MarkerContent>> owners =
        candidates.stream()
            .filter(source -> source.getValue().claimsDependency(dependency))
            .toList();
    // A later cut can claim a run that has started after this one.
    boolean awaitsClaim = owners.isEmpty() && candidates.size() > 1 && !isDecisive;
    for (Map.Entry<String, MarkerContent> source : owners.isEmpty() ? candidates : owners) {
      Presence presence = source.getValue().findDependency(dependency);
      if (presence == Presence.PRESENT
          && source.getValue().findPossibleLossMs(dependency).stream()
              .anyMatch(lossMs -> !startsAfter(waitToken, lossMs))) {
        presence = Presence.UNVERIFIABLE;
      }
      if (presence != Presence.PRESENT) {
        subjects.computeIfAbsent(
            awaitsClaim ? Presence.DELAYED : presence,
            _ -> describeDependency(dependency) + " of source '" + source.getKey() + "'");
      }
    }
    if (candidates.isEmpty()) {
      subjects.computeIfAbsent(
          Presence.FOREIGN, _ -> "stream %016x".formatted(dependency.streamId()));
    }
  }

  private boolean followsExport(WaitToken waitToken) {
    return waitToken.period().stream()
        .anyMatch(period -> period.endMs() + MAX_CLOCK_ERROR.toMillis() < endedAtMs);
  }

  private static boolean startsAfter(WaitToken waitToken, long timeMs) {
    return waitToken.period().stream()
        .anyMatch(period -> period.startMs() - MAX_CLOCK_ERROR.toMillis() > timeMs);
  }

  private WaitResult createLossResult(WaitToken waitToken, Loss last) {
    return waitToken.period().isEmpty()
        ? createResult(
            State.UNPROVEN,
            last.description()
                + ", and the token has no time to show that it is newer; wait for the result of"
                + " exportWaitToken()")
        : createResult(
            State.HISTORY_BREAK,
            "%s, and a token from before %s can name lost writes; %s"
                .formatted(
                    last.description(),
                    Instant.ofEpochMilli(last.beforeMs()).plus(MAX_CLOCK_ERROR),
                    REMEDY));
  }

  private static String describeDependency(ExternalDependency dependency) {
    return switch (dependency) {
      case PositionDependency position -> "position " + position.position();
      case ItemDependency item ->
          "item '%.200s'".formatted(item.itemId().replaceAll("\\p{Cntrl}", " "));
    };
  }

  private WaitResult createPendingResult(String cause) {
    return createResult(State.PENDING, cause + "; see 'crosscut status'");
  }

  private WaitResult createResult(State state, String detail) {
    return new WaitResult(state, epoch, isFlagged, detail);
  }
}

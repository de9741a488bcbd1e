package io.crosscut.historycheck.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One line of a history file. Times are microseconds on the monotonic clock of the file's writer.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Event {
  /** The first line of every file. {@code runId} is the prefix of the run's keys. */
  record Header(int version, String runId) implements Event {}

  /** The observer's clock read {@code observerUs} between the two times of a recorder. */
  record ClockProbe(long sentUs, long observerUs, long receivedUs) implements Event {}

  /** What a request does. */
  enum RequestKind {
    READ,
    /** A put, delete, atomic batch, publish or offset commit: one record in one round trip. */
    WRITE,
    TRANSFER,
    UPLOAD
  }

  /**
   * Recorded before the request is sent, unless it is a read.
   *
   * @param after the completed operations whose causal token the request carries
   * @param changes the atomic effects of a write; its position is on the stream of the first
   */
  record Request(
      String id, long timeUs, RequestKind kind, List<String> after, List<Element> changes)
      implements Event {}

  /**
   * A successful reply. A request without a reply or a refusal may or may not have been applied.
   *
   * @param offset the offset of a published message
   * @param observed what a read returned
   */
  record Reply(
      String id,
      long timeUs,
      long latencyUs,
      long position,
      @Nullable Long offset,
      List<Element> observed)
      implements Event {}

  /** A failure that the client library documents as having changed nothing. */
  record Refusal(String id, String code) implements Event {}

  /**
   * A wait for the token of write {@code id} returned cut {@code epoch} at {@code timeUs}.
   *
   * @param namedIds operations that the token names; null in a history of release 1.0.0
   */
  record Confirmation(String id, long timeUs, long epoch, @Nullable List<String> namedIds)
      implements Event {}

  /** The cluster's retention of cuts. Without this event, no cut may expire. */
  record Retention(long seconds) implements Event {}

  /**
   * Starts a phase and ends the previous one. Status must name the {@code blockedStreams}.
   *
   * @param brokenStreams the streams that may lose acknowledged writes; null in earlier histories
   */
  record Phase(
      long timeUs,
      String name,
      PhaseKind kind,
      List<String> blockedStreams,
      @Nullable List<String> brokenStreams)
      implements Event {}

  /**
   * One line of {@code status --watch}.
   *
   * @param startedAfterUs the last time at which the watcher's previous line was not yet printed
   * @param printedAfterUs the last time at which this line was not yet printed
   * @param confirmed whether two standbys answered
   */
  record StatusReading(
      int watcher,
      long startedAfterUs,
      long printedAfterUs,
      long receivedUs,
      long savedEpoch,
      @Nullable Long ageUs,
      String state,
      boolean confirmed,
      List<String> blockingStreams)
      implements Event {}

  /** The output of {@code cuts show}, with one fingerprint for the hash chains of all streams. */
  record CutMarkers(long epoch, Map<String, Long> positions, String chains, boolean flagged)
      implements Event {}

  /** A range of epochs, including both ends. */
  record EpochRange(long first, long last) {
    public boolean containsEpoch(long epoch) {
      return first <= epoch && epoch <= last;
    }
  }

  /** The output of {@code cuts list}, if two standbys answered. */
  record CutListing(
      long startedUs, long receivedUs, EpochRange range, List<EpochRange> gaps, List<Long> epochs)
      implements Event {
    public boolean isInGap(long epoch) {
      return gaps.stream().anyMatch(gap -> gap.containsEpoch(epoch));
    }
  }

  /** A successful restore. {@code dumpSha256} covers the whole dump, and names its extract. */
  record Restore(
      long requestedEpoch,
      long epoch,
      String standbys,
      String digest,
      String dumpSha256,
      long dumpLineCount,
      long durationMs)
      implements Event {}

  /** A restore of an announced cut that failed, or whose output could not be dumped. */
  record RestoreFailure(long timeUs, long epoch, String standbys, String error) implements Event {}

  /** An attempt to restore a cut that was not saved, and the saved epoch afterwards. */
  record UnsavedRestore(long epoch, boolean accepted, long laterSavedEpoch) implements Event {}

  /** The {@code sources} have moved to other replica groups. */
  record Move(List<String> sources, long durationMs) implements Event {}

  /** A line of a dump extract. */
  record Dumped(Element element) implements Event {}
}

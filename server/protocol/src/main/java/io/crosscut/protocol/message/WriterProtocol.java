package io.crosscut.protocol.message;

import static java.util.Objects.requireNonNull;

import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import io.crosscut.connector.source.Proof;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.ShippingProtocol.NewestMarker;
import io.crosscut.protocol.topology.LossAlert;
import io.crosscut.protocol.topology.UnclosedCuts;
import io.crosscut.protocol.writer.RunEnd;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Messages that elect the one agent process that may add to a source's backup (rule 18). Standbys
 * and coordinators are the witnesses: each votes for one process at a time, and remembers how far
 * each process's log reached. See journal/one-writer.md.
 */
public sealed interface WriterProtocol extends ProtocolMessage {
  /** A process's right to be the writer, from lowest to highest. */
  enum Priority {
    /**
     * It is outdated, and has run concurrently with a writer. It gets no vote until it is
     * restarted.
     */
    REFUSED,
    /** It lacks a marker or a record that a witness has seen. */
    OUTDATED,
    /**
     * It lacks nothing that it has been compared with, but is not at the last writer's location,
     * has run concurrently with a writer, or has an older journal than the last writer's.
     */
    RELOCATED,
    CURRENT,
    /** It lacks nothing, and two standbys have voted for it. */
    WRITER
  }

  /** Precedes the frames on each of an agent's connections to a standby. */
  record IdentifyProcess(long processId) implements WriterProtocol {}

  /**
   * One active process of an agent.
   *
   * @param processId random, but equal in the clones of a virtual machine's memory
   * @param location the host and the directories, for the operator
   * @param sequence the newest generation that the process knows of
   * @param tail see {@link io.crosscut.connector.source.Source#readTail}; null if that has failed
   * @param savedEpoch a cut that was saved before {@code tail} was read
   * @param startMarker the journal's last marker when the process became active; a writer omits it
   * @param trimmedEpoch the epoch before the journal's first marker
   * @param hasOwnWrites its log has grown since it was found to lack a writer's tail
   * @param ranConcurrentlyWithWriter a writer has seen this process running
   * @param unreportedBreak null unless the process has evidence of a loss that its topology lacks
   * @param journalEnd null for an empty journal, and from an earlier release
   * @param host null from an earlier release
   * @param term null unless the source is external
   * @param isRebuilt an operator has restored its source's data in place of the newest generation
   */
  record Candidate(
      long processId,
      String location,
      SequenceId sequence,
      Priority priority,
      boolean elected,
      @Nullable Marker tail,
      long savedEpoch,
      @Nullable Marker startMarker,
      long trimmedEpoch,
      boolean hasOwnWrites,
      boolean ranConcurrentlyWithWriter,
      @Nullable UnreportedBreak unreportedBreak,
      @Nullable JournalEnd journalEnd,
      @Nullable WriterHost host,
      @Nullable WriterTerm term,
      boolean isRebuilt) {
    /** Creates a claim whose source is not rebuilt. */
    public Candidate(
        long processId,
        String location,
        SequenceId sequence,
        Priority priority,
        boolean elected,
        @Nullable Marker tail,
        long savedEpoch,
        @Nullable Marker startMarker,
        long trimmedEpoch,
        boolean hasOwnWrites,
        boolean ranConcurrentlyWithWriter,
        @Nullable UnreportedBreak unreportedBreak,
        @Nullable JournalEnd journalEnd,
        @Nullable WriterHost host,
        @Nullable WriterTerm term) {
      this(
          processId,
          location,
          sequence,
          priority,
          elected,
          tail,
          savedEpoch,
          startMarker,
          trimmedEpoch,
          hasOwnWrites,
          ranConcurrentlyWithWriter,
          unreportedBreak,
          journalEnd,
          host,
          term,
          false);
    }

    /** Returns the part of this claim that the other agents of an external source need. */
    public Candidate removeLogState() {
      return new Candidate(
          processId, location, sequence, priority, elected, null, 0, null, 0, false, false, null,
          null, null, term);
    }

    public List<Position> listTailPositions() {
      return tail == null ? List.of() : tail.positions();
    }
  }

  /**
   * The state of an agent of an external source (rule 29). As a candidate, it claims {@link
   * Priority#CURRENT} if it can continue the generation, {@link Priority#RELOCATED} if it is also
   * slow, and otherwise {@link Priority#OUTDATED}.
   *
   * @param number 0 unless the process is the writer or challenges it
   * @param leaseNanos its vote ends after this time in which only a competitor is heard
   * @param isSeeding a takeover would repeat the seeding
   * @param isStarved the process has recently been unable to run for most of the time
   */
  record WriterTerm(long number, long leaseNanos, boolean isSeeding, boolean isStarved) {}

  /** From an agent of an external source, between its claims: the last one still applies. */
  record RenewClaim() implements WriterProtocol {}

  /** The last marker in a process's journal, which it may have shipped to any one standby. */
  record JournalEnd(long epoch, long hash) {}

  /**
   * The host of a process.
   *
   * @param macAddresses the permanent addresses of its network devices, if it has any
   */
  record WriterHost(List<String> macAddresses) {
    /** Returns whether {@code otherAddresses} are known to be those of another machine. */
    public boolean isOtherMachine(List<String> otherAddresses) {
      return !macAddresses.isEmpty()
          && !otherAddresses.isEmpty()
          && Collections.disjoint(macAddresses, otherAddresses);
    }
  }

  /**
   * From a writer, an alert that the coordinators have not committed. From any other process, the
   * finding that its log lacks acknowledged records, so that it is an old disk or a copy.
   *
   * @param lastClosedEpoch see {@link LossAlert#lastIntactEpoch}
   */
  record UnreportedBreak(long lastClosedEpoch) {}

  /**
   * The {@link Candidate#listTailPositions} of a competitor that the writer has compared with its
   * log.
   */
  record ComparedTail(long competitorId, List<Position> positions) {}

  /**
   * What a witness stores of a writer's last claim. {@link Candidate} describes the components.
   *
   * @param runEnds from the tails of this and the earlier writers; empty for an external source
   */
  record LastWriter(
      String location,
      SequenceId sequence,
      Marker tail,
      long savedEpoch,
      @Nullable JournalEnd journalEnd,
      @Nullable WriterHost host,
      List<RunEnd> runEnds) {
    /**
     * The {@code tail} of {@code candidate} must not be null.
     *
     * @param previous the last writer of the same source
     */
    public static LastWriter fromCandidate(Candidate candidate, @Nullable LastWriter previous) {
      Marker tail = requireNonNull(candidate.tail());
      return new LastWriter(
          candidate.location(),
          candidate.sequence(),
          tail,
          candidate.savedEpoch(),
          candidate.journalEnd(),
          candidate.host(),
          candidate.term() != null
              ? List.of()
              : RunEnd.addTail(
                  previous == null ? List.of() : previous.runEnds,
                  tail,
                  previous != null && previous.sequence.equals(candidate.sequence())));
    }

    public boolean hasSameLog(LastWriter other) {
      return location.equals(other.location)
          && sequence.equals(other.sequence)
          && tail.positions().equals(other.tail.positions());
    }
  }

  /**
   * From an active agent process to every witness, periodically.
   *
   * @param round raising it returns the vote, after the process has stopped counting it
   * @param replacesPredecessor the process has been the writer, and its log contains the tail of
   *     this witness's {@link WriterVote#predecessor}
   * @param seenCompetitorIds from a writer, the ids of the running competitors that it has seen
   * @param comparedTails from a writer, the competitors with an unreported break that need no
   *     report beyond the topology of {@code topologyEpoch}
   * @param grantIds the last {@link WriterVote#grantId} that this process has had from each standby
   */
  record WriterClaim(
      Candidate candidate,
      long round,
      boolean replacesPredecessor,
      List<Long> seenCompetitorIds,
      List<ComparedTail> comparedTails,
      long topologyEpoch,
      List<Long> grantIds)
      implements WriterProtocol {}

  /** A marker of {@code source}, which a manifest has carried. */
  record SourceMarker(int timeline, String source, NewestMarker marker) {}

  /**
   * From a standby that has received a manifest from {@code agent}, to its peers.
   *
   * @param grantIds the fencing tokens of the agent's process: its {@link WriterClaim#grantIds}
   */
  record WitnessMarker(long requestId, String agent, SourceMarker marker, List<Long> grantIds)
      implements WriterProtocol {}

  /** Answers a {@link WitnessMarker}: each later vote of the sender covers that marker. */
  record MarkerWitnessed(long requestId) implements WriterProtocol {}

  /** A standby's newest markers, for a peer that may have forgotten those that it had witnessed. */
  record ShareMarkers(List<SourceMarker> markers) implements WriterProtocol {}

  /**
   * The last claim on another connection of the same agent.
   *
   * @param isCompared a {@link ComparedTail} has shown that its tail needs no further report
   */
  record CompetingClaim(long id, Candidate candidate, boolean running, boolean isCompared) {}

  /**
   * From a witness, whenever its answer to a claim changes.
   *
   * @param grantId the random id of the grant of the vote to {@code round}; 0 if there is none
   * @param newestMarker the newest that the node had stored or witnessed at the grant, or else now
   * @param predecessor the last claim of a writer, at the same time
   * @param seenByWriter the claim that has the vote lists this connection
   * @param refusedProofs from a standby, authentic proofs that a wait has not found in a cut, and
   *     that no alert in its topology has
   * @param unclosedCuts from a standby, the missing dependencies that no break lists
   * @param acknowledgedEpoch from a standby, the newest cut that an operator has acknowledged, or 0
   */
  record WriterVote(
      long round,
      long grantId,
      NewestMarker newestMarker,
      @Nullable LastWriter predecessor,
      List<CompetingClaim> competitors,
      boolean seenByWriter,
      List<Proof> refusedProofs,
      @Nullable UnclosedCuts unclosedCuts,
      long acknowledgedEpoch)
      implements WriterProtocol {}
}

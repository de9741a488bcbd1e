package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;

import io.crosscut.client.WriteProof;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.LossAlert;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.simulation.ModelState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The expected content of one source on one timeline. */
final class ExpectedSource {
  private static final ByteBuffer SNAPSHOT_KEY = ByteBuffer.allocate(0);

  final String name;
  final int timeline;
  final Lineage firstLineage;

  /** An old disk lacks the seal, so its service accepts writes until its agent hears a standby. */
  boolean rolledBack;

  /** The service has confirmed a durable epoch key to its agent. */
  boolean hasConfirmedKey;

  /** The checker cannot read the last marker of such a journal, so it allows no later loss. */
  boolean journalDamaged;

  /** Two logs have one run id, so only a fingerprint distinguishes their writes. */
  boolean hasForkedRun;

  /** The monotonic time from which the next start derives its run id; null for the true time. */
  Long pinnedStartNanos;

  /** See {@link #receivesMacs}. */
  boolean receivesEvidence;

  /** Every write that this host has appended, also the lost ones. */
  final List<Write> appendedWrites = new ArrayList<>();

  private final List<Lineage.Prefix> snapshots = new ArrayList<>();
  private final Set<Generation.Cause> allowedCauses = EnumSet.of(Generation.Cause.ADDED);

  /** The generations during which a group that stored this source was full. */
  private final Set<Long> fullGenerations = new HashSet<>();

  private final List<ExpectedSource> clones = new ArrayList<>();

  /** The last write that each proof of a reply names. The clones share this map. */
  private final Map<LogPosition, Write> provenWrites;

  /** The key that has signed each proof. The clones share this map too. */
  private final Map<WriteProof, Long> keyIdsByProof;

  private Lineage lineage;
  private int breakCount;
  private boolean breakReportAllowed;
  private long lostJournalEpoch;
  private long firstRolledBackIndex = Long.MAX_VALUE;
  private int acceptedBreakCount;

  private long newestGeneration = 1;

  /**
   * The last generation whose break an operator has accepted. That covers a further loss within it.
   */
  private long acceptedGeneration;

  ExpectedSource(String name, int timeline, List<Write> restoredWrites) {
    this(name, timeline, restoredWrites, new HashMap<>(), new HashMap<>());
  }

  private ExpectedSource(
      String name,
      int timeline,
      List<Write> restoredWrites,
      Map<LogPosition, Write> provenWrites,
      Map<WriteProof, Long> keyIdsByProof) {
    this.keyIdsByProof = keyIdsByProof;
    this.provenWrites = provenWrites;
    this.name = name;
    this.timeline = timeline;
    firstLineage = new Lineage(restoredWrites, restoredWrites.size(), 0);
    lineage = firstLineage;
  }

  Lineage getLineage() {
    return lineage;
  }

  /** Returns the history of a second host, whose disk dates from the first lineage. */
  ExpectedSource createClone() {
    int restoredCount = firstLineage.restoredCount;
    ExpectedSource clone =
        new ExpectedSource(
            name,
            timeline,
            firstLineage.writes.subList(0, restoredCount),
            provenWrites,
            keyIdsByProof);
    clone.firstLineage.writes.addAll(
        firstLineage.writes.subList(restoredCount, firstLineage.writes.size()));
    clone.recordBreak(0);
    // The clone has lost nothing, even if its disk dates from before its streams were admitted.
    clone.acceptedBreakCount = 1;

    clones.add(clone);
    return clone;
  }

  /**
   * Returns whether the clients' proofs arrive with their MACs. Applications can exit, so the
   * backup must also detect a loss without their evidence. Before any loss, evidence would be
   * false.
   */
  boolean receivesMacs() {
    return receivesEvidence || (!mayHaveBreak() && clones.isEmpty());
  }

  boolean isWrittenByClone(Write write) {
    return clones.stream().anyMatch(clone -> clone.lineage.equals(write.lineage));
  }

  boolean hasClone() {
    return !clones.isEmpty();
  }

  boolean hasWritingClone() {
    return clones.stream()
        .anyMatch(clone -> clone.lineage.breakCount > 0 && clone.lineage.hasOwnWrites());
  }

  boolean isBroken() {
    return breakCount > 0;
  }

  /** Ends the lineage, because the source loses its disk after journaling {@code lastEpoch}. */
  void recordBreak(long lastEpoch) {
    lineage.lastEpoch = Math.max(lastEpoch, lostJournalEpoch);
    breakCount++;
    acceptedBreakCount += acceptedGeneration >= newestGeneration ? 1 : 0;
  }

  /** Lets the next start of the service lack the writes after the first {@code keptCount}. */
  void recordUnnoticedRollback(long keptCount) {
    firstRolledBackIndex = keptCount;
    allowBreakReport();
  }

  boolean hasOnlyAcceptedBreaks() {
    return acceptedBreakCount >= breakCount;
  }

  /** Returns whether a break can be right. */
  boolean mayHaveBreak() {
    return isBroken() || breakReportAllowed;
  }

  /** Returns whether an alert can be right. */
  boolean mayHaveLostWrites() {
    return mayHaveBreak() || hasWritingClone();
  }

  void allowBreakReport() {
    breakReportAllowed = true;
  }

  boolean hasLostJournal() {
    return lostJournalEpoch > 0;
  }

  void recordJournalLoss(long lastEpoch) {
    lostJournalEpoch = Math.max(lostJournalEpoch, lastEpoch);
    allowCause(Generation.Cause.EXISTING_DATA);
    allowCause(Generation.Cause.BACKLOG_DROPPED);
  }

  void allowCause(Generation.Cause cause) {
    allowedCauses.add(cause);
  }

  void recordFullGroup() {
    fullGenerations.add(newestGeneration);
  }

  /** An operator accepts only the breaks in the {@code history} that it has seen. */
  void recordReseedRequest(SourceHistory history) {
    acceptedBreakCount =
        Math.max(acceptedBreakCount, Math.min(breakCount, listOwnBreaks(history.breaks()).size()));
    allowCause(Generation.Cause.OPERATOR_REQUEST);
    long generation = history.generations().getLast().firstEpoch();
    if (history.isCurrentGenerationBroken() && generation >= newestGeneration) {
      acceptedGeneration = generation;
    }
  }

  /** Checks that no break or generation hides a failure of the backup itself. */
  void checkHistory(SourceHistory history) {
    boolean hasWritingClone = hasWritingClone();
    requireTrue(
        mayHaveBreak()
            || history.breaks().stream().allMatch(loss -> loss.isFromCopy() && hasWritingClone),
        "rule 12: %s has lost nothing, but has the breaks %s",
        name,
        history.breaks());
    requireTrue(
        mayHaveLostWrites() || history.alerts().isEmpty(),
        "rule 21: %s has lost nothing, but has the alerts %s",
        name,
        history.alerts());
    newestGeneration = Math.max(newestGeneration, history.generations().getLast().firstEpoch());
    Generation previous = history.generations().getFirst();
    for (Generation generation : history.generations()) {
      requireTrue(
          switch (generation.cause()) {
            case SEEDING_INTERRUPTED -> !previous.startsEmpty();
            case STANDBYS_FULL -> fullGenerations.contains(previous.firstEpoch());
            default -> allowedCauses.contains(generation.cause());
          },
          "rule 13: nothing justifies %s of %s",
          generation,
          name);
      previous = generation;
    }
  }

  /**
   * Checks that each break before {@code saved} is in the topology, and accepted by an operator.
   */
  void checkBreaksBefore(Lineage saved, long epoch, Topology topology) {
    requireTrue(
        saved.breakCount
            <= Math.min(acceptedBreakCount, listOwnBreaks(listBreaks(topology)).size()),
        "rule 12: cut %d follows %d breaks of %s, but an operator has accepted %d and the topology"
            + " has %s",
        epoch,
        saved.breakCount,
        name,
        acceptedBreakCount,
        listBreaks(topology));
  }

  void checkLostDiskHasAlert(Topology topology) {
    requireTrue(
        !isBroken() || !listAlerts(topology).isEmpty(),
        "rule 21: %s has lost its disk, but has no alert",
        name);
  }

  List<LossAlert> listAlerts(Topology topology) {
    return topology.findSource(timeline, name).map(SourceHistory::alerts).orElse(List.of());
  }

  List<HistoryBreak> listBreaks(Topology topology) {
    return topology.findSource(timeline, name).map(SourceHistory::breaks).orElse(List.of());
  }

  private static List<HistoryBreak> listOwnBreaks(List<HistoryBreak> breaks) {
    return breaks.stream().filter(loss -> !loss.isFromCopy()).toList();
  }

  void appendWrite(Write write) {
    write.lineage = lineage;
    write.predecessor = lineage.writes.isEmpty() ? null : lineage.writes.getLast();
    write.logIndex = lineage.writes.size();
    lineage.writes.add(write);
    appendedWrites.add(write);
  }

  /** Records which write the service's log ended with when it issued {@code proof}. */
  void recordProof(WriteProof proof, long keyId) {
    keyIdsByProof.putIfAbsent(proof, keyId);
    provenWrites.computeIfAbsent(
        new LogPosition(proof.position(), proof.fingerprint()),
        _ ->
            lineage.writes.subList(lineage.restoredCount, lineage.writes.size()).reversed().stream()
                .filter(write -> write.position <= proof.position())
                .findFirst()
                .orElse(null));
  }

  boolean isSignedWithKey(WriteProof proof, long keyId) {
    return proof.mac() != 0 && Long.valueOf(keyId).equals(keyIdsByProof.get(proof));
  }

  /** Returns null if {@code proof} names no write of this timeline, or no service has issued it. */
  Write findProvenWrite(WriteProof proof) {
    return provenWrites.get(new LogPosition(proof.position(), proof.fingerprint()));
  }

  /** Removes the writes that a restarted service lacks. Without a break, nobody has seen them. */
  void truncateWrites(int recoveredCount) {
    if (lineage.lastEpoch != Long.MAX_VALUE) {
      // Every old disk dates from the first lineage.
      lineage.successor =
          new Lineage(
              firstLineage.writes.subList(0, recoveredCount),
              firstLineage.restoredCount,
              breakCount);
      lineage = lineage.successor;
    }
    while (lineage.writes.size() > recoveredCount) {
      Write lost = lineage.writes.removeLast();
      lost.isRolledBack = lost.logIndex >= firstRolledBackIndex;
      requireTrue(
          !lost.revealed || lost.isRolledBack,
          "rule 3: %s was revealed, but the service did not recover it",
          lost);
      lost.logIndex = -1;
    }
    firstRolledBackIndex = Long.MAX_VALUE;
  }

  /** Records a snapshot after {@code writeCount} writes, and returns its index. */
  int takeSnapshot(int writeCount) {
    snapshots.add(new Lineage.Prefix(lineage, writeCount));
    return snapshots.size() - 1;
  }

  /** Returns the index of the snapshot with exactly this content. */
  int findSnapshotIndex(List<ModelState.Element> elements) throws IOException {
    for (int index = snapshots.size() - 1; index >= 0; index--) {
      if (computeState(snapshots.get(index), index).equals(elements)) {
        return index;
      }
    }
    throw new AssertionError("rule 9: a seeded base of " + name + " equals none of its snapshots");
  }

  Lineage.Prefix getSnapshot(int index) {
    return snapshots.get(index);
  }

  /** {@code snapshotIndex} is -1 for a generation that starts empty. */
  static List<ModelState.Element> computeState(Lineage.Prefix prefix, int snapshotIndex)
      throws IOException {
    ModelState state = new ModelState();
    if (snapshotIndex >= 0) {
      state.put(SNAPSHOT_KEY, ByteBuffer.allocate(Integer.BYTES).putInt(0, snapshotIndex));
    }
    for (Write write : prefix.getWrites()) {
      state.acceptRecord(write.streamIndex, write.mutations, 0, write.mutations.length);
    }
    return state.listElements();
  }
}

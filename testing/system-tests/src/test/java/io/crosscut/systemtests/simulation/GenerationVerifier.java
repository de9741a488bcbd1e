package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;

import io.crosscut.admin.DeltaRange;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.simulation.ModelState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Compares what any standby stores of one generation with the source's history. */
final class GenerationVerifier {
  private record FirstCopy(StoredDelta delta, List<Long> identity) {}

  private final SequenceId sequence;
  private final ExpectedSource source;
  private final SourceTopology definition;
  private final Map<Long, FirstCopy> firstCopies = new HashMap<>();
  private final Map<SequenceId, List<Long>> partChainsByLayer = new HashMap<>();
  private final Set<Long> sealedEpochs = new HashSet<>();
  private final List<Integer> recordCounts = new ArrayList<>();
  private final RecordRestorer restorer = new RecordRestorer(this::checkRecord);
  private Lineage lineage;
  private int snapshotIndex = -1;
  private int recordCount;
  private long compactedPosition = -1;

  GenerationVerifier(SequenceId sequence, ExpectedSource source) {
    this.sequence = sequence;
    this.source = source;
    definition =
        new SourceTopology(
            source.name,
            "database",
            Collections.nCopies(ClusterLayout.MAX_STREAMS_PER_SOURCE, "stream"));
    lineage = source.firstLineage;
  }

  void checkDelta(StoredDelta delta, boolean startsEmpty) throws IOException {
    long epoch = delta.manifest().getEpoch();

    List<Long> identity = delta.computeIdentity();
    FirstCopy first = firstCopies.computeIfAbsent(epoch, _ -> new FirstCopy(delta, identity));
    requireTrue(
        identity.equals(first.identity()),
        "P3: delta %d of %s changed from %s to %s",
        epoch,
        sequence,
        first.identity(),
        identity);
    if (delta.manifest().context().sealed()) {
      sealedEpochs.add(epoch);
    }
    if (startsEmpty || snapshotIndex >= 0) {
      checkNotSpliced(epoch);
      while (firstCopies.containsKey(sequence.generation() + recordCounts.size())) {
        restoreThrough(sequence.generation() + recordCounts.size());
      }
    }
  }

  /** Returns whether any copy of delta {@code epoch} says that the source was sealed. */
  boolean isSealedAt(long epoch) {
    return sealedEpochs.contains(epoch);
  }

  /** Returns the end of the newest base that a standby has built from deltas, or -1. */
  long getCompactedPosition() {
    return compactedPosition;
  }

  private long getMarkerPosition(long epoch) {
    return LogPosition.fromMarker(firstCopies.get(epoch).delta().manifest().markerEntry().marker())
        .offset();
  }

  /** Checks a complete layer, which every node must build with the same records (rule 32). */
  void checkBase(SequenceId base, List<StoredDelta> parts) throws IOException {
    List<Long> partChains = parts.stream().map(part -> part.manifest().getChain()).toList();
    requireTrue(
        partChains.equals(partChainsByLayer.computeIfAbsent(base, _ -> partChains)),
        "rule 32: two copies of layer %s differ",
        base);
    List<ModelState.Element> elements = new ArrayList<>();
    RecordRestorer baseRestorer =
        new RecordRestorer(
            (streamIndex, bytes, offset, length) ->
                elements.add(ModelState.Element.copyRecord(streamIndex, bytes, offset, length)));
    for (StoredDelta part : parts) {
      baseRestorer.applyLastDelta(
          definition,
          new DeltaRange(base, 1, part.manifest().getEpoch(), new long[0]),
          part.manifest(),
          part.frames());
    }
    if (base.equals(sequence.getSeedBase()) && snapshotIndex < 0) {
      snapshotIndex = source.findSnapshotIndex(elements);
      lineage = source.getSnapshot(snapshotIndex).lineage();
      recordCount = source.getSnapshot(snapshotIndex).count();
    }
    Lineage.Prefix expected =
        base.equals(sequence.getSeedBase())
            ? source.getSnapshot(snapshotIndex)
            : restoreThrough(base.baseEpoch());
    requireTrue(
        (base.isIncremental() ? applyLayer(base, elements) : elements)
            .equals(ExpectedSource.computeState(expected, snapshotIndex)),
        "P3: base %s differs from the state of its cut",
        base);
    if (!base.equals(sequence.getSeedBase())) {
      compactedPosition = Math.max(compactedPosition, getMarkerPosition(base.baseEpoch()));
    }
  }

  /** Returns the state that {@code records} produce from the true state before {@code layer}. */
  private List<ModelState.Element> applyLayer(SequenceId layer, List<ModelState.Element> records)
      throws IOException {
    Lineage.Prefix start =
        layer.firstEpoch() > sequence.generation()
            ? restoreThrough(layer.firstEpoch() - 1)
            : snapshotIndex < 0
                ? new Lineage.Prefix(lineage, 0)
                : source.getSnapshot(snapshotIndex);
    ModelState state = new ModelState();
    state.applyElements(ExpectedSource.computeState(start, snapshotIndex));
    state.applyElements(records);
    return state.listElements();
  }

  /**
   * Returns the writes of cut {@code epoch}, after restoring its deltas with the production code.
   */
  Lineage.Prefix restoreThrough(long epoch) throws IOException {
    for (long next = sequence.generation() + recordCounts.size(); next <= epoch; next++) {
      requireTrue(
          firstCopies.containsKey(next),
          "P1: no standby has stored delta %d of %s",
          next,
          sequence);
      StoredDelta delta = firstCopies.get(next).delta();
      checkNotSpliced(next);
      restorer.applyLastDelta(
          definition,
          new DeltaRange(sequence, sequence.generation(), next, new long[0]),
          delta.manifest(),
          delta.frames());
      long position = getMarkerPosition(next);
      requireTrue(
          new Lineage.Prefix(lineage, recordCount).endsAt(position),
          "P1: the deltas of %s up to %d have %d records, which do not end at marker position %d",
          sequence,
          next,
          recordCount,
          position);
      recordCounts.add(recordCount);
    }
    return new Lineage.Prefix(lineage, recordCounts.get((int) (epoch - sequence.generation())));
  }

  private void checkNotSpliced(long epoch) {
    requireTrue(
        epoch <= lineage.lastEpoch,
        "rule 12: delta %d of %s was stored after the break at marker %d",
        epoch,
        sequence,
        lineage.lastEpoch);
  }

  private void checkRecord(int streamIndex, byte[] bytes, int offset, int length) {
    requireTrue(
        recordCount < lineage.writes.size()
            && lineage.writes.get(recordCount).hasContent(streamIndex, bytes, offset, length),
        "P3: record %d of %s differs from the source's history",
        recordCount,
        sequence);
    recordCount++;
  }
}

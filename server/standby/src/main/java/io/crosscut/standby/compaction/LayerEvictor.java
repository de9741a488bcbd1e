package io.crosscut.standby.compaction;

import io.crosscut.platform.Platform;
import io.crosscut.platform.Worker;
import io.crosscut.protocol.frame.BaseEncoder;
import io.crosscut.protocol.frame.DeltaManifest.BaseEnd;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.frame.Transfer.FrameTransfer;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.scrub.Scrubber;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.StoreLayout;
import io.crosscut.standby.store.StoreReader;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Leaves layers to the archive (rule 33). It selects the generations for which this node requests
 * that, and writes each {@linkplain SequenceId#isStub stub} that the catalog has committed. A chain
 * prefers the stub to the layers before it, so {@link ExpiryRules} then deletes those like merged
 * ones. See journal/layer-eviction.md.
 */
final class LayerEvictor {
  private record StubResult(List<Frame> frames, @Nullable IOException failure) {}

  /** Eviction starts when the bases at the floor exceed the limit divided by this. */
  private static final long START_DIVISOR = 4;

  /** It takes the largest bases, until the others fit into the limit divided by this. */
  private static final long TARGET_DIVISOR = 8;

  private final StoreWriter writer;
  private final DiskBudget budget;
  private final Scrubber scrubber;
  private final Worker thread;
  private final StoreReader reader;
  private final Set<SequenceId> requestedGenerations = new HashSet<>();
  private final Set<SequenceId> pendingStubs = new HashSet<>();

  LayerEvictor(
      Platform platform,
      StoreLayout layout,
      StoreWriter writer,
      DiskBudget budget,
      Scrubber scrubber) {
    this.writer = writer;
    this.budget = budget;
    this.scrubber = scrubber;
    thread = platform.loop().createWorker("layer-evictor");
    reader = new StoreReader(platform.disk(), layout);
  }

  boolean isEvictionRequested(SequenceId generation) {
    return requestedGenerations.contains(generation);
  }

  /** {@code blockedBases} are those that compaction cannot build for lack of space. */
  void updateEvictions(Supplier<List<SequenceId>> blockedBases) {
    DurableState durableState = writer.getDurableState();
    requestedGenerations.clear();
    if (durableState.getRetention().getPolicy().archive() != null
        && budget.prefersSpaceToWrites()) {
      selectGenerations(durableState);
      blockedBases.get().forEach(base -> requestedGenerations.add(base.getDeltas()));
    }
    for (SequenceId stub : durableState.getRetention().listStubs()) {
      SequenceId generation = stub.getDeltas();
      if (durableState.findStartEpoch(generation, stub.baseEpoch()).isPresent()
          && !durableState.findLastLayer(generation, stub.baseEpoch()).isStub()) {
        durableState
            .getTopology()
            .findSource(stub.timeline(), stub.source())
            .ifPresent(source -> writeStub(stub, source, durableState));
      }
    }
  }

  private void selectGenerations(DurableState durableState) {
    long floorEpoch = durableState.getRetention().floorEpoch();
    Map<SequenceId, Long> bytesByGeneration = new HashMap<>();
    for (SequenceId generation : durableState.view().listSequencesAt(floorEpoch)) {
      Long epoch = durableState.listBaseEpochs(generation).floor(floorEpoch);
      bytesByGeneration.put(
          generation, epoch == null ? 0 : durableState.getChainBytes(generation, epoch));
    }
    long remainingBytes = bytesByGeneration.values().stream().reduce(0L, Long::sum);
    if (remainingBytes <= budget.getLimitBytes() / START_DIVISOR) {
      return;
    }
    for (Map.Entry<SequenceId, Long> base :
        bytesByGeneration.entrySet().stream()
            .sorted(Map.Entry.comparingByValue())
            .toList()
            .reversed()) {
      if (remainingBytes > budget.getLimitBytes() / TARGET_DIVISOR) {
        requestedGenerations.add(base.getKey());
        remainingBytes -= base.getValue();
      }
    }
  }

  /**
   * The stub keeps the last delta and the runs, which proofs and the next layer need. A node whose
   * compaction is behind takes them from its deltas, and so needs no space for those layers.
   */
  private void writeStub(SequenceId stub, SourceHistory source, DurableState durableState) {
    if (!pendingStubs.add(stub)) {
      return;
    }
    thread.submit(
        () -> {
          try (reader) {
            BaseEnd end =
                new CompactionInput(stub, stub.baseEpoch(), durableState, reader)
                    .readBaseEnd(List.of());
            return new StubResult(encodeStub(stub, source, end), null);
          } catch (IOException damagedOrDeleted) {
            return new StubResult(List.of(), damagedOrDeleted);
          }
        },
        result -> {
          if (result.failure() instanceof UnreadableDeltaException unreadable) {
            scrubber.prioritizeCheck(unreadable.getSequence(), unreadable.getEpoch());
          }
          writer.storeFrames(stub, result.frames(), () -> pendingStubs.remove(stub));
        });
  }

  private static List<Frame> encodeStub(SequenceId stub, SourceHistory source, BaseEnd end) {
    BaseEncoder encoder =
        new BaseEncoder(stub, source.getDefinitionAt(stub.baseEpoch()).streams().size());
    encoder.finishBase(end);
    return encoder.takeTransfers().stream()
        .map(transfer -> ((FrameTransfer) transfer).frame())
        .toList();
  }
}

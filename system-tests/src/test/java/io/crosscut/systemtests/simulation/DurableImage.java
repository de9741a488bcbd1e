package io.crosscut.systemtests.simulation;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.crosscut.core.codec.Cbor;
import io.crosscut.core.frame.DeltaManifest;
import io.crosscut.core.frame.FrameSetId;
import io.crosscut.core.protocol.EpochRecord;
import io.crosscut.core.protocol.ShippingProtocol.Frame;
import io.crosscut.core.protocol.Watermark;
import io.crosscut.core.storage.LogReader;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.standby.store.NodeState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * What the synced part of one standby's log contains, assembled from its frames without the
 * standby's code.
 */
final class DurableImage {
  /**
   * The stored form of the log's entries. A {@code DeltaEntry} is the node's own claim, so it is
   * ignored.
   */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
  sealed interface LogEntry {}

  record FrameEntry(Frame frame) implements LogEntry {}

  record StateEntry(NodeState state) implements LogEntry {}

  record DeltaEntry() implements LogEntry {}

  record TopologyEntry() implements LogEntry {}

  record RetentionEntry() implements LogEntry {}

  private record FrameKey(String source, FrameSetId set, int index) {}

  private record DeltaKey(String source, long epoch) {}

  private final SimulatedDisk disk;
  private final LogReader reader;
  private final Map<String, DeltaVerifier> verifiers = new LinkedHashMap<>();
  private final Map<FrameKey, Frame> frames = new HashMap<>();
  private final Map<DeltaKey, List<DeltaManifest>> manifests = new HashMap<>();
  private final Consumer<EpochRecord> epochListener;
  private NodeState state = new NodeState(0, Watermark.NONE, true, Map.of());
  private long scannedPosition;
  private long scannedSyncCount = -1;

  DurableImage(
      SimulatedDisk disk,
      Path dataDirectory,
      List<SourceHistory> histories,
      Consumer<EpochRecord> epochListener) {
    this.disk = disk;
    this.epochListener = epochListener;
    reader = new LogReader(disk.openDurableView(), dataDirectory.resolve("log"));
    histories.forEach(
        history -> verifiers.put(history.topology.name(), new DeltaVerifier(history)));
  }

  /** Returns the newest cut of which the disk has every frame. */
  long getHeldEpoch() {
    return verifiers.values().stream()
        .mapToLong(DeltaVerifier::getVerifiedEpoch)
        .min()
        .orElseThrow();
  }

  long getWatermarkEpoch() {
    return state.watermark().epoch();
  }

  boolean needsBothPeers() {
    return state.needsBothPeers();
  }

  /** Reads and verifies what was synced since the last call. */
  void scanLog() {
    if (scannedSyncCount == disk.getSyncCount()) {
      return;
    }
    scannedSyncCount = disk.getSyncCount();
    try {
      scannedPosition =
          reader.scanEntries(
              scannedPosition, entry -> addEntry(Cbor.decode(entry.body(), LogEntry.class)));
      for (Map.Entry<String, DeltaVerifier> source : verifiers.entrySet()) {
        verifyCompleteDeltas(source.getKey(), source.getValue());
      }
    } catch (IOException e) {
      throw new AssertionError("P1: a stored delta cannot be restored: " + e.getMessage(), e);
    }
  }

  private void addEntry(LogEntry entry) throws IOException {
    if (entry instanceof StateEntry(NodeState stored)) {
      state = stored;
    } else if (entry instanceof FrameEntry(Frame frame)) {
      frames.put(new FrameKey(frame.sequence().source(), frame.set(), frame.index()), frame);
      if (frame.set().kind() == FrameSetId.Kind.MANIFEST) {
        DeltaManifest manifest = DeltaManifest.decode(frame);
        manifests
            .computeIfAbsent(
                new DeltaKey(frame.sequence().source(), manifest.getEpoch()),
                _ -> new ArrayList<>())
            .add(manifest);
        Optional.ofNullable(manifest.markerEntry().nextEpoch()).ifPresent(epochListener);
      }
    }
  }

  private void verifyCompleteDeltas(String source, DeltaVerifier verifier) throws IOException {
    while (true) {
      Optional<DeltaManifest> complete =
          manifests
              .getOrDefault(new DeltaKey(source, verifier.getVerifiedEpoch() + 1), List.of())
              .stream()
              .filter(manifest -> !listFrames(source, manifest).contains(null))
              .findFirst();
      if (complete.isEmpty()) {
        return;
      }
      verifier.verifyDelta(complete.get(), listFrames(source, complete.get()));
    }
  }

  /** Returns the frames of a delta, with null for each one that is absent. */
  private List<Frame> listFrames(String source, DeltaManifest manifest) {
    List<Frame> listed = new ArrayList<>();
    manifest
        .listFrameCounts()
        .forEach(
            (set, count) -> {
              for (int index = 0; index < count; index++) {
                listed.add(frames.get(new FrameKey(source, set, index)));
              }
            });
    return listed;
  }
}

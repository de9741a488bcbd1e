package io.crosscut.standby.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.core.UsageException;
import io.crosscut.core.config.SourceTopology;
import io.crosscut.core.config.Topology;
import io.crosscut.core.frame.BlobExtent;
import io.crosscut.core.frame.DeltaManifest;
import io.crosscut.core.frame.Frames;
import io.crosscut.core.frame.IntervalSet;
import io.crosscut.core.frame.StreamChains;
import io.crosscut.core.platform.Disk;
import io.crosscut.core.protocol.ReplicationProtocol.RepairRequest;
import io.crosscut.core.protocol.ShippingProtocol.Frame;
import io.crosscut.core.protocol.Watermark;
import io.crosscut.core.source.Marker;
import io.crosscut.core.source.MarkerEntry;
import io.crosscut.core.system.SystemDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameStoreTest {
  private static final String SOURCE = "db-0";
  private static final Topology TOPOLOGY =
      new Topology(List.of(new SourceTopology(SOURCE, "database", List.of("db/0"))));
  private static final BlobExtent BLOB = new BlobExtent(new UUID(1, 2), Frames.TARGET_BYTES + 1);

  private final Disk disk = new SystemDisk();
  @TempDir Path directory;

  @Test
  void holdsCutOnlyWithEveryFrameOfEveryEarlierDelta() throws IOException {
    List<Frame> frames = new ArrayList<>(createDelta(1, 5, List.of(BLOB)));
    frames.addAll(createDelta(2, 5, List.of()));
    for (int missingIndex = 0; missingIndex < 5; missingIndex++) {
      FrameStore store = openStore("without-" + missingIndex);
      List<Frame> others = new ArrayList<>(frames);
      Frame missing = others.remove(missingIndex);
      assertThat(storeFrames(store, others.reversed()).heldEpoch()).isZero();
      assertThat(storeFrames(store, List.of(missing)).heldEpoch()).isEqualTo(2);
    }
  }

  @Test
  void doesNotMixSessions() throws IOException {
    FrameStore store = openStore("a");
    assertThat(storeFrames(store, createDelta(1, 5, List.of()).subList(0, 2)).heldEpoch()).isZero();
    List<Frame> secondSession = createDelta(1, 6, List.of());
    assertThat(storeFrames(store, secondSession.subList(1, 3)).heldEpoch()).isZero();
    StoreSnapshot snapshot = storeFrames(store, secondSession);
    assertThat(snapshot.heldEpoch()).isEqualTo(1);
    assertThat(snapshot.getSource(SOURCE).inventory().partialSets()).isEmpty();
  }

  @Test
  void doesNotHoldDeltaOfAnotherHistory() throws IOException {
    FrameStore store = openStore("a");
    storeFrames(store, createDelta(1, 5, List.of()));
    DeltaManifest foreign =
        new DeltaManifest(createMarker(2), 5, 0, 0, List.of(), 12345, new long[] {2});
    StoreSnapshot snapshot = storeFrames(store, List.of(foreign.toFrame(SOURCE)));
    assertThat(snapshot.heldEpoch()).isEqualTo(1);
    assertThat(snapshot.getSource(SOURCE).isChainBroken()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversIncompleteDeltaAndState(boolean checkpoint) throws IOException {
    FrameStore store = openStore("a");
    List<Frame> second = createDelta(2, 5, List.of(BLOB));
    storeFrames(store, createDelta(1, 5, List.of()));
    store.appendState(
        new NodeState(
            new Watermark(1, IntervalSet.ofRange(1, 1), null), false, Map.of("peer", 1L)));
    NodeState expectedState = storeFrames(store, second.subList(1, second.size())).state();
    if (checkpoint) {
      store.writeCheckpoint();
    }
    FrameStore reopened = openStore("a");
    assertThat(reopened.getState()).isEqualTo(expectedState);
    assertThat(reopened.getHeldEpoch()).isEqualTo(1);
    assertThat(storeFrames(reopened, second.subList(0, 1)).heldEpoch()).isEqualTo(2);
  }

  @Test
  void repairsTwoStoresThatEachHavePartOfADelta() throws IOException {
    FrameStore first = openStore("a");
    FrameStore second = openStore("b");
    List<Frame> frames = createDelta(2, 5, List.of(BLOB));
    storeFrames(first, createDelta(1, 5, List.of()));
    storeFrames(first, frames.subList(0, 3));
    storeFrames(second, frames.subList(3, 5));
    assertThat(repairFrom(second, first)).hasSize(2);
    assertThat(repairFrom(first, second)).hasSize(3 + 3);
    assertThat(second.getHeldEpoch()).isEqualTo(2);
    assertThat(second.createSnapshot().cutHash()).isEqualTo(first.createSnapshot().cutHash());
  }

  @Test
  void refusesChangedTopology() throws IOException {
    openStore("a");
    Topology other =
        new Topology(List.of(new SourceTopology(SOURCE, "database", List.of("db/0", "db/1"))));
    assertThatThrownBy(() -> new FrameStore(disk, directory.resolve("a"), other))
        .isInstanceOf(UsageException.class);
  }

  private FrameStore openStore(String name) throws IOException {
    return new FrameStore(disk, directory.resolve(name), TOPOLOGY);
  }

  private static List<Frame> repairFrom(FrameStore provider, FrameStore requester)
      throws IOException {
    RepairRequest request =
        new RepairRequest(SOURCE, requester.createSnapshot().getSource(SOURCE).inventory(), 2);
    List<Frame> frames =
        provider.createReader().readRepairFrames(provider.planRepair(request)).frames();
    storeFrames(requester, frames);
    return frames;
  }

  private static StoreSnapshot storeFrames(FrameStore store, List<Frame> frames)
      throws IOException {
    for (Frame frame : frames) {
      store.appendFrame(frame);
    }
    store.commit();
    return store.createSnapshot();
  }

  /** Returns the chunks of {@code blobs}, two record frames, and the manifest. */
  private static List<Frame> createDelta(long epoch, long session, List<BlobExtent> blobs) {
    DeltaManifest manifest =
        new DeltaManifest(
            createMarker(epoch),
            session,
            2,
            2,
            blobs,
            StreamChains.combine(new long[] {epoch - 1}),
            new long[] {epoch});
    List<Frame> frames = new ArrayList<>();
    manifest
        .listFrameCounts()
        .forEach(
            (set, count) ->
                IntStream.range(0, count)
                    .forEach(
                        index ->
                            frames.add(
                                set.equals(manifest.getManifestSet())
                                    ? manifest.toFrame(SOURCE)
                                    : Frames.encode(SOURCE, set, index, new byte[10], 10))));
    return frames;
  }

  private static MarkerEntry createMarker(long epoch) {
    return new MarkerEntry(new Marker(epoch, new long[] {epoch}, new long[] {epoch}), null, 0);
  }
}

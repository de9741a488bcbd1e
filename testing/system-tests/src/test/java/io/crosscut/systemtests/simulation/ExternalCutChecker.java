package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;
import static java.util.stream.Collectors.toSet;

import io.crosscut.admin.wait.DependencyRules;
import io.crosscut.client.wait.WaitResult.State;
import io.crosscut.connector.external.WaitSupport.MarkerContent;
import io.crosscut.connector.external.WaitSupport.Presence;
import io.crosscut.connector.source.Marker;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.externalclient.WaitToken;
import io.crosscut.platform.Disk;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.RecordBatch;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.standby.store.BaseStores;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.FrameStore;
import io.crosscut.standby.store.StoreLayout;
import io.crosscut.standby.store.StoreReader;
import io.crosscut.systemtests.simulation.ExternalServer.ExternalWrite;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;

/** Compares the records of every saved cut on one standby's disk with the clients' true history. */
final class ExternalCutChecker {
  /** A record is a tag, the key's length, and the key. */
  private static final int KEY_OFFSET = 2;

  private static final int WAIT_COUNT = 64;

  private final Map<Long, ExternalWrite> writesById;
  private final Map<Long, Long> openedAtNanosByEpoch;
  private final Set<ExternalServer> servers;
  private final DurableState state;
  private final StoreReader reader;
  private final Map<String, SourceContent> contentsBySource = new HashMap<>();

  /** The writes of one source in cut {@code epoch}. */
  private static final class SourceContent {
    final SequenceId sequence;
    final BitSet ids = new BitSet();
    long epoch;
    long untrackedWriteCount;
    long missingDependencyCount;
    Marker marker;

    SourceContent(SequenceId sequence) {
      this.sequence = sequence;
      epoch = sequence.generation() - 1;
    }
  }

  /** Takes an upper bound on the time at which each epoch was opened. */
  ExternalCutChecker(
      Disk disk,
      StandbyConfig standby,
      Map<Long, ExternalWrite> writesById,
      Map<Long, Long> openedAtNanosByEpoch)
      throws IOException {
    this.writesById = writesById;
    servers = writesById.values().stream().map(ExternalWrite::server).collect(toSet());
    this.openedAtNanosByEpoch = openedAtNanosByEpoch;
    StoreLayout layout = new StoreLayout(standby.dataDirectory());
    state =
        new DurableState(
            new FrameStore(disk, layout.getDeltaDirectory(), Long.MAX_VALUE).createSnapshot(),
            new BaseStores(disk, layout).createSnapshots(),
            standby.getGroup());
    reader = new StoreReader(disk, layout);
  }

  DurableState getState() {
    return state;
  }

  /**
   * Checks the saved cuts up to {@code lastEpoch}, and returns the ids of the writes in the last.
   */
  BitSet checkCuts(long lastEpoch) throws IOException {
    IntervalSet epochs = state.getWatermark().savedEpochs();
    BitSet previousIds = new BitSet();
    long previousEpoch = 0;
    boolean lacksDependency = false;
    for (long epoch = epochs.findFirstPresent(0);
        epoch <= lastEpoch;
        epoch = epochs.findFirstPresent(epoch + 1)) {
      Map<String, List<Long>> countsBefore = copyCounts();
      BitSet ids = new BitSet();
      for (SourceHistory source : state.getTopology().listSourcesAt(epoch)) {
        ids.or(readSource(source, epoch).ids);
      }
      BitSet droppedIds = (BitSet) previousIds.clone();
      droppedIds.andNot(ids);
      requireTrue(
          droppedIds.isEmpty(), "P3: cut %d lacks the earlier writes %s", epoch, droppedIds);
      BitSet addedIds = (BitSet) ids.clone();
      addedIds.andNot(previousIds);
      List<ExternalWrite> added =
          addedIds.stream().mapToObj(id -> writesById.get((long) id)).toList();
      checkClosure(epoch, added, ids);
      checkFreshness(epoch, ids);
      lacksDependency |= added.stream().anyMatch(ExternalWrite::hasFalseDependency);
      checkFlag(epoch, lacksDependency);
      checkWaits(epoch, ids);
      if (epoch == previousEpoch + 1 && previousEpoch > 0) {
        checkFindings(epoch, added, countsBefore);
      }
      previousIds = ids;
      previousEpoch = epoch;
    }
    return previousIds;
  }

  private static void checkClosure(long epoch, List<ExternalWrite> added, BitSet ids) {
    for (ExternalWrite write : added) {
      for (long predecessor : write.predecessors()) {
        requireTrue(
            ids.get((int) predecessor),
            "P2: cut %d has write %d of %s without its predecessor %d",
            epoch,
            write.id(),
            write.server(),
            predecessor);
      }
    }
  }

  /** A snapshot has no tokens, so a false one need not flag the cuts of a later generation. */
  private void checkFlag(long epoch, boolean lacksDependency) {
    boolean isFlagged =
        !CutFlags.create(state.getTopology(), state.getRetention()).listBreaks(epoch).isEmpty();
    boolean isReseeded =
        state.getTopology().listSourcesAt(epoch).stream()
            .anyMatch(source -> source.generations().indexOf(source.getGenerationAt(epoch)) > 1);
    requireTrue(
        isFlagged == lacksDependency || (lacksDependency && isReseeded),
        "rule 28: cut %d is %s",
        epoch,
        isFlagged ? "closed, but flagged" : "unflagged, but lacks a dependency");
  }

  /**
   * Waits for the token of each write near the cut's end, which names that write's predecessors. A
   * cut that is not flagged must confirm the tokens of its own writes.
   */
  private void checkWaits(long epoch, BitSet ids) {
    Map<String, MarkerContent> contents = new HashMap<>();
    List<ExternalWrite> writes =
        LongStream.range(Math.max(0, ids.length() - WAIT_COUNT / 2), ids.length() + WAIT_COUNT / 2)
            .mapToObj(writesById::get)
            .filter(write -> write != null && write.token() != null)
            .toList();
    for (ExternalServer server : servers) {
      contents.put(server.name, decodeContent(server, contentsBySource.get(server.name).marker));
    }
    boolean isFlagged =
        !CutFlags.create(state.getTopology(), state.getRetention()).listBreaks(epoch).isEmpty();
    DependencyRules rules = new DependencyRules(epoch, contents, 0, isFlagged, false, null);
    for (ExternalWrite write : writes) {
      boolean isConfirmed =
          rules.evaluateToken(new WaitToken(write.token(), Optional.empty()), true).state()
              == State.SAVED;
      boolean isSafe = !isFlagged && !write.hasFalseDependency();
      requireTrue(
          !isConfirmed
              || (isSafe && write.predecessors().stream().allMatch(id -> ids.get(id.intValue()))),
          "rule 19: cut %d confirms the token of write %d, but is flagged or lacks what it names",
          epoch,
          write.id());
      requireTrue(
          isConfirmed || !isSafe || !ids.get((int) write.id()),
          "rule 19: cut %d has write %d, but does not confirm its token",
          epoch,
          write.id());
    }
  }

  /** A position has the length of the log's prefix, and the ids of further writes. */
  private static MarkerContent decodeContent(ExternalServer server, Marker marker) {
    ByteBuffer input = ByteBuffer.wrap(marker.positions().getFirst().bytes());
    int logLength = input.getInt();
    Set<Long> extraIds = new HashSet<>();
    while (input.hasRemaining()) {
      extraIds.add(input.getLong());
    }
    return dependency -> {
      if (dependency.streamId() != server.streamId) {
        return Presence.FOREIGN;
      }
      boolean isPresent =
          switch (dependency) {
            case PositionDependency position -> position.position() <= logLength;
            case ItemDependency item ->
                extraIds.contains(Long.valueOf(item.itemId()))
                    || server.isInLog(Long.parseLong(item.itemId()), logLength);
          };
      return isPresent ? Presence.PRESENT : Presence.ABSENT;
    };
  }

  /** An item on which no write depends is promised only once the log has it. */
  private void checkFreshness(long epoch, BitSet ids) {
    long endedAtNanos = openedAtNanosByEpoch.getOrDefault(epoch + 1, 0L);
    for (long id = ids.nextClearBit(0);
        id < writesById.size();
        id = ids.nextClearBit((int) id + 1)) {
      ExternalWrite write = writesById.get(id);
      if (write.acknowledgedAtNanos() >= endedAtNanos) {
        return;
      }
      requireTrue(
          write.server().hasItems,
          "P4: cut %d lacks write %d, which was acknowledged before the next epoch opened",
          epoch,
          id);
    }
  }

  /** Each false dependency of this test is distinct, and a source's base has no findings. */
  private void checkFindings(
      long epoch, List<ExternalWrite> added, Map<String, List<Long>> countsBefore) {
    if (state.getTopology().listSourcesAt(epoch).stream()
        .anyMatch(source -> source.getGenerationAt(epoch).firstEpoch() == epoch)) {
      return;
    }
    long untrackedCount = 0;
    long missingCount = 0;
    for (Map.Entry<String, List<Long>> counts : copyCounts().entrySet()) {
      List<Long> before = countsBefore.get(counts.getKey());
      untrackedCount += counts.getValue().get(0) - before.get(0);
      missingCount += counts.getValue().get(1) - before.get(1);
    }
    long expectedUntrackedCount = added.stream().filter(write -> write.token() == null).count();
    long expectedMissingCount = added.stream().filter(ExternalWrite::hasFalseDependency).count();
    requireTrue(
        untrackedCount == expectedUntrackedCount,
        "rule 22: cut %d counts %d untracked writes, not %d",
        epoch,
        untrackedCount,
        expectedUntrackedCount);
    requireTrue(
        missingCount == expectedMissingCount,
        "rule 28: cut %d counts %d missing dependencies, not %d",
        epoch,
        missingCount,
        expectedMissingCount);
  }

  private Map<String, List<Long>> copyCounts() {
    Map<String, List<Long>> counts = new HashMap<>();
    contentsBySource.forEach(
        (name, content) ->
            counts.put(name, List.of(content.untrackedWriteCount, content.missingDependencyCount)));
    return counts;
  }

  private SourceContent readSource(SourceHistory source, long epoch) throws IOException {
    SequenceId sequence = source.getSequenceAt(epoch);
    SourceContent content = contentsBySource.get(source.getName());
    if (content == null || !content.sequence.equals(sequence)) {
      content = new SourceContent(sequence);
      contentsBySource.put(source.getName(), content);
      SequenceId base = sequence.getSeedBase();
      for (StoredDelta part :
          RestoreCheck.readDeltas(reader, base, state.getSequence(base).getStoredEpochs())) {
        addRecords(part, content.ids);
      }
    }
    for (StoredDelta delta :
        RestoreCheck.readDeltas(reader, sequence, IntervalSet.ofRange(content.epoch + 1, epoch))) {
      addRecords(delta, content.ids);
      MarkerEntry entry = delta.manifest().markerEntry();
      content.marker = entry.marker();
      content.untrackedWriteCount += delta.manifest().countUntrackedWrites().deltaCount();
      content.missingDependencyCount += entry.findings().missingDependencyCount();
    }
    content.epoch = epoch;
    return content;
  }

  private static void addRecords(StoredDelta delta, BitSet ids) throws IOException {
    List<Integer> added = new ArrayList<>();
    for (Frame frame : delta.frames()) {
      if (frame.set().kind() == FrameSetId.Kind.RECORDS) {
        RecordBatch.readRecords(
            Frames.decode(frame),
            (_, bytes, offset, _) ->
                added.add((int) ByteBuffer.wrap(bytes).getLong(offset + KEY_OFFSET)));
      }
    }
    for (int id : added) {
      requireTrue(!ids.get(id), "P2: write %d is stored twice", id);
      ids.set(id);
    }
  }
}

package io.crosscut.standby.store;

import static java.util.Objects.requireNonNull;

import io.crosscut.core.codec.Cbor;
import io.crosscut.core.codec.CorruptDataException;
import io.crosscut.core.frame.FrameSetId;
import io.crosscut.core.frame.IntervalSet;
import io.crosscut.core.protocol.CatalogProtocol.Delta;
import io.crosscut.core.protocol.CatalogProtocol.Deltas;
import io.crosscut.core.protocol.CatalogProtocol.ReadDeltas;
import io.crosscut.core.protocol.CatalogProtocol.ReadFrames;
import io.crosscut.core.protocol.CatalogProtocol.StoredFrames;
import io.crosscut.core.protocol.ReplicationProtocol.RepairReply;
import io.crosscut.core.protocol.ReplicationProtocol.RepairRequest;
import io.crosscut.core.protocol.ShippingProtocol.Frame;
import io.crosscut.core.protocol.ShippingProtocol.Inventory;
import io.crosscut.core.storage.LogReader;
import io.crosscut.standby.store.StoreEntry.DeltaEntry;
import io.crosscut.standby.store.StoreEntry.FrameEntry;
import io.crosscut.standby.store.StoreEntry.SetPositions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a store on one thread, concurrently with its writer. Damaged data is reported as absent, so
 * that the requester turns to another node.
 */
public final class StoreReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreReader.class);
  private static final int MAX_REPLY_BYTES = 1 << 20;
  private static final int MAX_REPLY_ITEMS = 512;

  private final LogReader log;
  private final Map<String, DeltaIndex> indexes;

  /** A large delta is read in many requests. */
  private final Map<String, DeltaEntry> lastEntries = new HashMap<>();

  StoreReader(LogReader log, Map<String, DeltaIndex> indexes) {
    this.log = log;
    this.indexes = indexes;
  }

  /** Answers {@code query} from the deltas that {@code inventory} lists as complete. */
  public Deltas readDeltas(ReadDeltas query, Inventory inventory) throws IOException {
    List<Delta> deltas = new ArrayList<>();
    long endEpoch =
        Math.min(
            inventory.completeEpochs().findFirstAbsent(query.firstEpoch()),
            query.firstEpoch() + Math.min(query.count(), MAX_REPLY_ITEMS));
    try {
      long byteCount = 0;
      for (long epoch = query.firstEpoch();
          epoch < endEpoch && byteCount < MAX_REPLY_BYTES;
          epoch++) {
        Delta delta = readDeltaEntry(query.sequence().source(), epoch).delta();
        deltas.add(delta);
        byteCount += 64L * (delta.manifest().blobs().size() + delta.manifest().chains().length);
      }
    } catch (CorruptDataException e) {
      reportDamage(e);
    }
    return new Deltas(deltas);
  }

  /** Answers {@code query} from the deltas that {@code inventory} lists as complete. */
  public StoredFrames readFrames(ReadFrames query, Inventory inventory) throws IOException {
    FrameCollector collector = new FrameCollector();
    try {
      if (inventory.completeEpochs().contains(query.epoch()) && query.firstIndex() >= 0) {
        for (SetPositions set : readDeltaEntry(query.sequence().source(), query.epoch()).sets()) {
          long endIndex =
              set.set().equals(query.set())
                  ? Math.min(set.positions().length, (long) query.firstIndex() + query.count())
                  : 0;
          for (int index = query.firstIndex(); index < endIndex && !collector.isFull(); index++) {
            collector.readFrame(set.positions()[index]);
          }
        }
      }
    } catch (CorruptDataException e) {
      reportDamage(e);
    }
    return new StoredFrames(collector.frames);
  }

  /** Reads the oldest frames that the requester of {@code plan} lacks. */
  public RepairReply readRepairFrames(FrameStore.RepairPlan plan) throws IOException {
    RepairRequest request = plan.request();
    IntervalSet requesterEpochs = request.inventory().completeEpochs();
    Map<FrameSetId, IntervalSet> requesterSets = request.inventory().indexPartialSets();
    FrameCollector collector = new FrameCollector();
    try {
      for (long epoch = requesterEpochs.findFirstAbsent(1);
          epoch <= request.throughEpoch() && !collector.isFull();
          epoch = requesterEpochs.findFirstAbsent(plan.findNextEpoch(epoch))) {
        for (long position : plan.partialPositions().getOrDefault(epoch, List.of())) {
          if (!collector.isFull()) {
            collector.readFrame(position);
          }
        }
        if (plan.completeEpochs().contains(epoch)) {
          for (SetPositions set : readDeltaEntry(request.source(), epoch).sets()) {
            IntervalSet present = requesterSets.getOrDefault(set.set(), IntervalSet.EMPTY);
            for (long index = present.findFirstAbsent(0);
                index < set.positions().length && !collector.isFull();
                index = present.findFirstAbsent(index + 1)) {
              collector.readFrame(set.positions()[(int) index]);
            }
          }
        }
      }
    } catch (CorruptDataException e) {
      reportDamage(e);
    }
    return new RepairReply(request.source(), collector.frames);
  }

  /** Reads the entry of a delta that is known to be complete and durable. */
  DeltaEntry readDeltaEntry(String source, long epoch) throws IOException {
    DeltaEntry last = lastEntries.get(source);
    if (last != null && last.delta().manifest().getEpoch() == epoch) {
      return last;
    }
    long position = requireNonNull(indexes.get(source)).readPosition(epoch);
    if (readEntry(position) instanceof DeltaEntry entry
        && entry.source().equals(source)
        && entry.delta().manifest().getEpoch() == epoch) {
      lastEntries.put(source, entry);
      return entry;
    }
    throw new CorruptDataException(
        "the index of source " + source + " has a wrong position for epoch " + epoch);
  }

  private StoreEntry readEntry(long position) throws IOException {
    return Cbor.decode(log.readEntry(position).body(), StoreEntry.class);
  }

  private static void reportDamage(CorruptDataException damage) {
    LOGGER.error("stored data is damaged: {}", damage.getMessage());
  }

  private final class FrameCollector {
    final List<Frame> frames = new ArrayList<>();
    long payloadBytes;

    boolean isFull() {
      return payloadBytes >= MAX_REPLY_BYTES || frames.size() >= MAX_REPLY_ITEMS;
    }

    void readFrame(long position) throws IOException {
      if (!(readEntry(position) instanceof FrameEntry(Frame frame))) {
        throw new CorruptDataException("the log has no frame at position " + position);
      }
      frames.add(frame);
      payloadBytes += frame.payload().length;
    }
  }
}

package io.crosscut.standby.read;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.connector.source.Dependencies;
import io.crosscut.connector.source.DependencySet;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Connection;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Worker;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.Answer;
import io.crosscut.protocol.message.CatalogProtocol.CheckProofs;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.Deltas;
import io.crosscut.protocol.message.CatalogProtocol.ReadDeltas;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.CatalogProtocol.ReadStart;
import io.crosscut.protocol.message.CatalogProtocol.Reply;
import io.crosscut.protocol.message.CatalogProtocol.StoredFrames;
import io.crosscut.protocol.message.CatalogProtocol.StoredLayer;
import io.crosscut.protocol.message.CatalogProtocol.StoredStart;
import io.crosscut.protocol.message.CatalogProtocol.Verdicts;
import io.crosscut.protocol.message.ReplicationProtocol.RepairReply;
import io.crosscut.protocol.message.ReplicationProtocol.RepairRequest;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.standby.dependency.MissingDependencies;
import io.crosscut.standby.dependency.ProofChecker;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.scrub.Scrubber;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.SequenceSnapshot;
import io.crosscut.standby.store.StoreLayout;
import io.crosscut.standby.store.StoreReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads stored data for restores, agents and peers. Damaged data is reported as absent, so that the
 * requester turns to another node.
 */
public final class ReadService {
  private static final int THREAD_COUNT = 8;
  private static final int MAX_REPLY_BYTES = 1 << 20;

  /** Larger, because a sequence has only one repair request outstanding. */
  private static final int MAX_REPAIR_REPLY_BYTES = 3 << 20;

  private static final int MAX_REPLY_ITEMS = 512;
  private static final int MAX_QUEUED_PROOF_CHECKS = 1024;

  /** A cut whose deltas in one group have the proofs of more connections is untracked. */
  private static final int MAX_CUT_CONNECTION_COUNT = 1 << 16;

  /** A restore that began before a compaction ended keeps its input by reading it this often. */
  private static final long READ_GRACE_NANOS = SECONDS.toNanos(5);

  /** Adds the items of one delta to a reply. */
  @FunctionalInterface
  private interface DeltaRead<T> {
    void readDelta(StoreReader reader, long epoch, ReplyBuilder<T> reply) throws IOException;
  }

  private static final class ReplyBuilder<T> {
    final List<T> items = new ArrayList<>();
    final int maxBytes;
    final int maxItems;
    long byteCount;
    long failedEpoch;

    /** The sequence of {@link #failedEpoch}, if that is not the requested one. */
    @Nullable SequenceId failedSequence;

    ReplyBuilder(int maxBytes, int maxItems) {
      this.maxItems = Math.min(maxItems, MAX_REPLY_ITEMS);
      this.maxBytes = maxBytes;
    }

    boolean addItem(T item, long itemBytes) {
      items.add(item);
      byteCount += itemBytes;
      return hasCapacity();
    }

    boolean hasCapacity() {
      return byteCount < maxBytes && items.size() < maxItems && failedEpoch == 0;
    }
  }

  private static final class ReaderThread {
    final Worker worker;
    final StoreReader reader;
    int taskCount;

    ReaderThread(Worker worker, StoreReader reader) {
      this.worker = worker;
      this.reader = reader;
    }
  }

  private final Clock clock;
  private final StoreWriter writer;
  private VerdictListener verdictListener = (_, answer, reply) -> reply.accept(answer);
  private Predicate<SequenceId> isEvictionRequested = _ -> false;
  private final Scrubber scrubber;
  private final List<ReaderThread> threads;

  /**
   * A separate thread, so that the reads of a restore do not delay the proof check of a {@code
   * wait}.
   */
  private final ReaderThread proofThread;

  /** A separate thread, so that neither a restore nor a {@code wait} delays a cut. */
  private final ReaderThread dependencyThread;

  private final MissingDependencies missingDependencies = new MissingDependencies();
  private final ReplyScheduler replies;
  private long graceEndNanos;

  public ReadService(Platform platform, StoreLayout layout, StoreWriter writer, Scrubber scrubber) {
    clock = platform.clock();
    this.writer = writer;
    this.scrubber = scrubber;
    replies = new ReplyScheduler(platform.loop());
    graceEndNanos = clock.getMonotonicNanos();
    threads =
        IntStream.range(0, THREAD_COUNT)
            .mapToObj(
                index ->
                    new ReaderThread(
                        platform.loop().createWorker("store-reader-" + index),
                        new StoreReader(platform.disk(), layout)))
            .toList();
    dependencyThread =
        new ReaderThread(
            platform.loop().createWorker("dependency-reader"),
            new StoreReader(platform.disk(), layout));
    dependencyThread.reader.useRecentEntries(writer.getRecentEntries());
    proofThread =
        new ReaderThread(
            platform.loop().createWorker("proof-reader"), new StoreReader(platform.disk(), layout));
  }

  /** Returns whether a restore is reading data that a base at the floor replaces. */
  public boolean isReadingExpiredData() {
    return clock.getMonotonicNanos() - graceEndNanos < 0;
  }

  /** Closes the readers' files, so that the space of deleted ones is freed. */
  public void releaseFiles() {
    for (ReaderThread thread :
        Stream.concat(threads.stream(), Stream.of(proofThread, dependencyThread)).toList()) {
      thread.worker.submit(
          () -> {
            thread.reader.close();
            return true;
          },
          _ -> {});
    }
  }

  /** {@code condition} returns {@link StoredStart#requestsEviction} for a generation. */
  public void setEvictionCondition(Predicate<SequenceId> condition) {
    isEvictionRequested = condition;
  }

  /** Damaged parts and deltas do not matter here, because a restore reads each from any node. */
  public StoredStart findStart(ReadStart query) {
    DurableState durableState = writer.getDurableState();
    Long start = durableState.listStartEpochs(query.sequence()).floor(query.epoch());
    // Deltas below the floor that this node lacks may be gone from every node.
    boolean found =
        start != null
            && durableState.getSequence(query.sequence()).findChainEnd(start)
                >= Math.min(query.epoch(), durableState.getRetention().floorEpoch());
    return found
        ? new StoredStart(
            true,
            requireNonNull(start),
            durableState.listChain(query.sequence(), start).stream()
                .map(layer -> new StoredLayer(layer, durableState.getSequence(layer).partCount()))
                .toList(),
            isEvictionRequested.test(query.sequence()))
        : new StoredStart(false, 0, List.of());
  }

  /** Answers {@code requestId} with the result of {@code read}, once there is memory for it. */
  public void scheduleRead(Connection connection, long requestId, Consumer<Consumer<Answer>> read) {
    replies.submitRead(
        connection,
        MAX_REPLY_BYTES,
        sender -> read.accept(answer -> sender.accept(new Reply(requestId, answer))));
  }

  public void scheduleRepairRead(Connection connection, RepairRequest request) {
    replies.submitRead(
        connection, MAX_REPAIR_REPLY_BYTES, sender -> readRepairFrames(request, sender::accept));
  }

  /** See {@link ReplyScheduler#cancelReads}. */
  public void cancelReads(Connection connection) {
    replies.cancelReads(connection);
  }

  public void readDeltas(ReadDeltas query, Consumer<Answer> callback) {
    DurableState durableState = writer.getDurableState();
    SequenceId sequence = query.sequence();
    SequenceSnapshot content = durableState.getSequence(sequence);
    Set<Long> baseEpochs = durableState.listBaseEpochs(sequence).tailSet(sequence.generation());
    this.<Delta>submitRead(
        sequence,
        new ReplyBuilder<>(MAX_REPLY_BYTES, query.count()),
        listEpochs(query.firstEpoch(), MAX_REPLY_ITEMS)
            .takeWhile(epoch -> content.isStored(epoch) || baseEpochs.contains(epoch)),
        (reader, epoch, reply) -> {
          Delta delta = readDelta(reader, durableState, sequence, epoch);
          DeltaManifest manifest = delta.manifest();
          reply.addItem(
              delta,
              64L * (manifest.blobs().size() + manifest.chains().length)
                  + manifest.markerEntry().marker().countPositionBytes());
        },
        deltas -> callback.accept(new Deltas(deltas)));
  }

  /** Replies without a verdict unless this node stores the source's share of the cut. */
  public void checkProofs(CheckProofs query, Consumer<Answer> callback) {
    DurableState durableState = writer.getDurableState();
    SequenceId sequence = query.sequence();
    SequenceSnapshot content = durableState.getSequence(sequence);
    ReaderThread thread = query.isDependencyCheck() ? dependencyThread : proofThread;
    Verdicts noVerdicts = new Verdicts(0, List.of(), 0);
    Optional<Long> startEpoch = durableState.findStartEpoch(sequence, query.epoch());
    if (query.epoch() < sequence.generation()
        || startEpoch.isEmpty()
        || thread.taskCount >= MAX_QUEUED_PROOF_CHECKS) {
      callback.accept(noVerdicts);
      return;
    }
    this.<Verdicts>submitRead(
        thread,
        sequence,
        new ReplyBuilder<>(MAX_REPLY_BYTES, 1),
        LongStream.of(query.epoch()),
        (reader, epoch, reply) -> {
          Delta delta = readDelta(reader, durableState, sequence, epoch);
          SequenceId base = durableState.findLastLayer(sequence, startEpoch.get());
          ProofChecker checker =
              new ProofChecker(
                  reader,
                  sequence,
                  content,
                  delta.manifest(),
                  base,
                  durableState.getSequence(base).partCount());
          try {
            reply.addItem(
                new Verdicts(
                    delta.manifest().getChain(),
                    checker.checkProofs(query.proofs()),
                    LogPosition.fromMarker(delta.manifest().markerEntry().marker()).offset()),
                0);
          } catch (IOException damagedOrExpired) {
            reply.failedEpoch = checker.getLastReadEpoch();
            reply.failedSequence = checker.getLastReadSequence();
            reader.close();
          }
        },
        answers -> {
          Verdicts answer = answers.isEmpty() ? noVerdicts : answers.getFirst();
          if (query.isDependencyCheck()) {
            durableState
                .getTopology()
                .findSource(sequence.timeline(), sequence.source())
                .ifPresent(
                    source ->
                        missingDependencies.recordMissingProofs(
                            source,
                            query.epoch(),
                            MissingDependencies.listAbsentProofs(query, answer.verdicts())));
          }
          verdictListener.onVerdicts(query, answer, callback);
        });
  }

  /**
   * Reads the dependencies of the group's deltas from {@code firstEpoch} on that lead to cut {@code
   * cutEpoch}. The result is empty if one is unreadable.
   */
  public void readDependencies(
      long firstEpoch, long cutEpoch, Consumer<Optional<Dependencies>> callback) {
    DurableState durableState = writer.getDurableState();
    DependencySet dependencies = new DependencySet(MAX_CUT_CONNECTION_COUNT);
    StoreReader reader = dependencyThread.reader;
    dependencyThread.worker.submit(
        () -> {
          Map<SequenceId, Long> failedEpochs = new LinkedHashMap<>();
          for (SequenceId sequence : durableState.view().listSequencesAt(cutEpoch)) {
            long startEpoch =
                Math.max(
                    firstEpoch,
                    Math.max(
                        sequence.generation(),
                        durableState.getSequence(sequence).expiredThrough() + 1));
            long failedEpoch =
                buildReply(
                        reader,
                        new ReplyBuilder<>(MAX_REPLY_BYTES, 1),
                        LongStream.rangeClosed(startEpoch, cutEpoch).iterator(),
                        (_, epoch, _) ->
                            dependencies.addDependencies(reader.readDependencies(sequence, epoch)))
                    .failedEpoch;
            if (failedEpoch > 0) {
              failedEpochs.put(sequence, failedEpoch);
            }
          }
          return failedEpochs;
        },
        failedEpochs -> {
          failedEpochs.forEach(scrubber::prioritizeCheck);
          callback.accept(
              failedEpochs.isEmpty()
                  ? Optional.of(dependencies.takeDependencies())
                  : Optional.empty());
        });
  }

  public MissingDependencies getMissingDependencies() {
    return missingDependencies;
  }

  /** Receives each answer of {@link #checkProofs}, and passes the final one to {@code reply}. */
  public interface VerdictListener {
    void onVerdicts(CheckProofs query, Verdicts answer, Consumer<Answer> reply);
  }

  public void setVerdictListener(VerdictListener listener) {
    verdictListener = listener;
  }

  public void readFrames(ReadFrames query, Consumer<Answer> callback) {
    DurableState durableState = writer.getDurableState();
    SequenceId sequence = query.sequence();
    Retention retention = durableState.getRetention();
    // The base of a held or leased cut is not deleted, so reading it delays no deletion.
    if (sequence.isBase()
        ? sequence.baseEpoch() < retention.floorEpoch()
            && !retention.listBaseEpochs().contains(sequence.baseEpoch())
            && !durableState.isInRestorableBase(sequence)
        : query.epoch() <= retention.floorEpoch()) {
      graceEndNanos = clock.getMonotonicNanos() + READ_GRACE_NANOS;
    }
    int epochCount = query.set().kind() == FrameSetId.Kind.RECORDS ? MAX_REPLY_ITEMS : 1;
    this.<Frame>submitRead(
        sequence,
        new ReplyBuilder<>(MAX_REPLY_BYTES, query.count()),
        listEpochs(query.epoch(), epochCount)
            .takeWhile(durableState.getSequence(sequence)::isStored),
        (reader, epoch, reply) ->
            reader.readFrames(
                epoch == query.epoch()
                    ? query
                    : new ReadFrames(
                        sequence,
                        epoch,
                        reader.readDelta(sequence, epoch).manifest().getRecordSet(),
                        0,
                        query.count()),
                frame -> reply.addItem(frame, frame.payload().length)),
        frames -> callback.accept(new StoredFrames(frames)));
  }

  /** Reads the oldest frames that the sender of {@code request} lacks. */
  private void readRepairFrames(RepairRequest request, Consumer<RepairReply> callback) {
    writer.planRepair(
        request,
        plan ->
            this.<Frame>submitRead(
                request.sequence(),
                new ReplyBuilder<>(MAX_REPAIR_REPLY_BYTES, MAX_REPLY_ITEMS),
                plan.listEpochs(),
                (reader, epoch, reply) ->
                    reader.readRepairFrames(
                        plan, epoch, frame -> reply.addItem(frame, frame.payload().length)),
                frames ->
                    callback.accept(
                        new RepairReply(request.sequence(), request.stripe(), frames))));
  }

  private static LongStream listEpochs(long firstEpoch, int count) {
    return LongStream.range(0, count).map(index -> firstEpoch + index);
  }

  /** Reads a stored delta, or the last one that the base at {@code epoch} has replaced. */
  private static Delta readDelta(
      StoreReader reader, DurableState durableState, SequenceId sequence, long epoch)
      throws IOException {
    if (durableState.getSequence(sequence).isStored(epoch)) {
      return reader.readDelta(sequence, epoch);
    }
    SequenceId base = durableState.findLastLayer(sequence, epoch);
    DeltaManifest lastPart =
        reader.readDelta(base, durableState.getSequence(base).partCount()).manifest();
    if (lastPart.baseEnd() == null || lastPart.baseEnd().delta() == null) {
      throw new CorruptDataException("the base " + base + " does not end with a delta");
    }
    return lastPart.baseEnd().delta();
  }

  private <T> void submitRead(
      SequenceId sequence,
      ReplyBuilder<T> emptyReply,
      LongStream epochs,
      DeltaRead<T> read,
      Consumer<List<T>> callback) {
    ReaderThread thread =
        Collections.min(threads, Comparator.comparingInt(candidate -> candidate.taskCount));
    submitRead(thread, sequence, emptyReply, epochs, read, callback);
  }

  private <T> void submitRead(
      ReaderThread thread,
      SequenceId sequence,
      ReplyBuilder<T> emptyReply,
      LongStream epochs,
      DeltaRead<T> read,
      Consumer<List<T>> callback) {
    thread.taskCount++;
    thread.worker.submit(
        () -> buildReply(thread.reader, emptyReply, epochs.iterator(), read),
        reply -> {
          thread.taskCount--;
          if (reply.failedEpoch > 0) {
            scrubber.prioritizeCheck(
                requireNonNullElse(reply.failedSequence, sequence), reply.failedEpoch);
          }
          callback.accept(reply.items);
        });
  }

  private static <T> ReplyBuilder<T> buildReply(
      StoreReader reader, ReplyBuilder<T> reply, Iterator<Long> epochs, DeltaRead<T> read)
      throws IOException {

    while (reply.hasCapacity() && epochs.hasNext()) {
      long epoch = epochs.next();
      try {
        read.readDelta(reader, epoch, reply);
      } catch (IOException damagedOrExpired) {
        reply.failedEpoch = epoch;
        reader.close();
      }
    }
    return reply;
  }
}

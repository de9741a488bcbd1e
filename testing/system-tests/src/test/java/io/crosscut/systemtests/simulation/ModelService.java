package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.client.WriteProof;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Worker;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.simulation.Simulation;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standin.log.ClientEvidence;
import io.crosscut.standin.log.CommitLog;
import io.crosscut.standin.log.ControlBlock;
import io.crosscut.standin.log.ControlBlockDirectory;
import io.crosscut.standin.log.LogRecord;
import io.crosscut.standin.log.RequestIdentity;
import io.crosscut.standin.store.BlobFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One run of a service on the real commit log: a commit thread, and reads that run concurrently
 * with it.
 */
final class ModelService {
  /** A write's acknowledgement or a read's result; {@code write} is null for an empty stream. */
  record Response(Write write, WriteProof proof, HybridTimestamp clock, boolean followsBreak) {}

  private record PendingWrite(Write write, Consumer<Response> callback) {}

  private final Simulation simulation;
  private final long connectionIdBase;
  private final Platform platform;
  private final ExpectedSource history;
  private final Worker commitThread;
  private final Worker checkThread;
  private final BlobFiles blobs;
  private final Map<Integer, Write> newestWrites = new HashMap<>();
  private final Map<Long, PendingWrite> unpublishedWrites = new HashMap<>();
  private final List<PendingWrite> queuedWrites = new ArrayList<>();
  private final StandinConfig standin;
  private final Set<Long> unprovenEpochs;
  private CommitLog log;
  private ClientEvidence evidence;
  private ControlBlock control;
  private FlushedState visibleState;
  private boolean committing;
  private boolean startedEmpty;

  ModelService(
      Simulation simulation,
      Platform platform,
      ClusterConfig config,
      ExpectedSource history,
      ControlBlockDirectory controlBlocks,
      BooleanSupplier hasAgent,
      Set<Long> unprovenEpochs) {
    this.unprovenEpochs = unprovenEpochs;
    this.simulation = simulation;
    this.platform = platform;
    this.history = history;
    connectionIdBase = simulation.getRandom().nextLong();
    commitThread = platform.loop().createWorker("commit");
    checkThread = platform.loop().createWorker("check");
    standin = config.getSource(history.name, StandinConfig.class);
    blobs = new BlobFiles(platform.disk(), standin.dataDirectory());
    commitThread.submit(
        () -> FlushedState.read(platform.disk(), standin.dataDirectory(), history),
        flushed ->
            commitThread.submit(
                () -> recoverLog(config, controlBlocks, flushed),
                recovered -> {
                  log = recovered;
                  new ServiceMaintenance(
                          platform,
                          standin,
                          log,
                          evidence,
                          flushed,
                          () -> visibleState,
                          hasAgent,
                          history,
                          checkThread)
                      .runRepeatedly();
                }));
  }

  /** Returns whether the service runs and is sealed, even if nobody writes to it. */
  boolean isSealed() {
    return log != null && control.load(ControlBlock.Field.SEALED) != 0;
  }

  /** Returns whether the service runs, and is sealed or serves no stream. */
  boolean refusesWrites() {
    return isSealed() || (log != null && log.getServedStreamCount() == 0);
  }

  int getStreamCount() {
    return standin.streams().size();
  }

  /** Drops the request if the service has stopped or is recovering. */
  void readStream(int streamIndex, Consumer<Response> callback) {
    runIfReady(
        () -> {
          if (isServing(0)) {
            callback.accept(createResponse(newestWrites.get(streamIndex)));
          }
        });
  }

  /** Drops the request if the service has stopped or is recovering. */
  void submitWrite(Write write, HybridTimestamp token, Consumer<Response> callback) {
    runIfReady(
        () -> {
          if (!isServing(write.streamIndex)) {
            return;
          }
          if (log.verifyToken(token)) {
            queueWrite(new PendingWrite(write, callback), token);
          } else {
            requireTrue(
                unprovenEpochs.contains(token.epoch()),
                "P5: %s has refused the honest token %s",
                history.name,
                token);
          }
        });
  }

  /** Passes those of {@code proofs} that the log contains to {@code callback}, with a reply. */
  void checkProofs(List<WriteProof> proofs, BiConsumer<Set<WriteProof>, Response> callback) {
    runIfReady(
        () ->
            checkThread.submit(
                () -> evidence.checkProofs(history.receivesMacs() ? proofs : removeMacs(proofs)),
                results ->
                    callback.accept(
                        IntStream.range(0, proofs.size())
                            .filter(results::get)
                            .mapToObj(proofs::get)
                            .collect(Collectors.toSet()),
                        createResponse(null))));
  }

  private static List<WriteProof> removeMacs(List<WriteProof> proofs) {
    return proofs.stream()
        .map(
            proof ->
                new WriteProof(proof.source(), proof.position(), proof.fingerprint(), 0, 0, 0, 0))
        .toList();
  }

  boolean verifyToken(HybridTimestamp token) {
    return log.verifyToken(token);
  }

  boolean hasReachedEpoch(long epoch) {
    return log.readClock().epoch() >= epoch;
  }

  /** Returns whether the service runs, and has a key that is enforced in {@code epoch}. */
  boolean isEpochEnforced(long epoch) {
    long firstEpoch = log == null ? 0 : control.load(ControlBlock.Field.FIRST_ENFORCED_EPOCH);
    return firstEpoch > 0 && firstEpoch < Long.MAX_VALUE && firstEpoch <= epoch;
  }

  /** Acts like {@link #submitWrite} in a service of version 1.0.0. */
  void submitUnverifiedWrite(Write write, HybridTimestamp token) {
    runIfReady(
        () -> {
          if (isServing(write.streamIndex)) {
            queueWrite(new PendingWrite(write, _ -> {}), token);
          }
        });
  }

  private void queueWrite(PendingWrite pending, HybridTimestamp token) {
    commitThread.submit(
        () -> tryAppendWrite(pending, token),
        appended -> {
          if (appended) {
            queuedWrites.add(pending);
            commitWrites();
          }
        });
  }

  /** Runs a step of an upload off the event loop, and then {@code callback}. */
  void runUploadStep(BlobUpload.Step step, Runnable callback) {
    runIfReady(
        () ->
            commitThread.submit(
                () -> {
                  step.run(blobs);
                  return true;
                },
                _ -> callback.run()));
  }

  private boolean isServing(int streamIndex) {
    boolean isServing = streamIndex < log.getServedStreamCount();
    requireTrue(
        !isServing || !startedEmpty || history.hasOnlyAcceptedBreaks(),
        "rule 19: %s serves an empty disk, although no operator has accepted its loss",
        history.name);
    return isServing;
  }

  /** A cluster gets a new key if all coordinators and sources lose their disks. */
  private long readKeyId() {
    return control.load(ControlBlock.Field.FIRST_ENFORCED_EPOCH) == 0
        ? 0
        : control.load(ControlBlock.Field.EPOCH_SECRET_LOW);
  }

  private HybridTimestamp readClock() {
    boolean isKeyMissing = control.load(ControlBlock.Field.FIRST_ENFORCED_EPOCH) == 0;
    requireTrue(
        !isKeyMissing || !history.hasConfirmedKey || history.isBroken(),
        "rule 1: %s has lost its epoch key, but not its disk",
        history.name);
    history.hasConfirmedKey |= control.load(ControlBlock.Field.DURABLE_EPOCH_SECRET_LOW) != 0;
    return log.readClock();
  }

  private void runIfReady(Runnable task) {
    platform
        .loop()
        .execute(
            () -> {
              if (log != null) {
                task.run();
              }
            });
  }

  private CommitLog recoverLog(
      ClusterConfig config, ControlBlockDirectory controlBlocks, FlushedState flushed)
      throws IOException {
    platform.disk().createDirectories(standin.dataDirectory());
    if (history.timeline > 1) {
      CommitLog.adoptRestoredDirectory(platform.disk(), standin.dataDirectory(), getStreamCount());
    }
    List<LogRecord> records = new ArrayList<>();
    PinnedClock clock = new PinnedClock(platform.clock(), history.pinnedStartNanos);
    history.pinnedStartNanos = null;
    CommitLog recovered =
        new CommitLog(
            config,
            history.name,
            clock,
            platform.random().nextBoolean()
                ? platform.disk()
                : SourceHostFaults.hideDirectory(
                    platform.disk(),
                    config.findAgentOf(history.name).orElseThrow().dataDirectory()),
            controlBlocks,
            flushed.checkpoint(),
            records::add);
    clock.unpinTime();
    visibleState =
        new FlushedState(flushed.writeCount() + records.size(), recovered.getCheckpoint());
    control =
        controlBlocks.openOrCreateBlock(
            ControlBlockDirectory.getBlockName(config, history.name, platform.clock()));
    evidence =
        new ClientEvidence(config, history.name, platform.clock(), platform.disk(), recovered);
    startedEmpty = recovered.getServedStreamCount() == 0;
    history.truncateWrites(visibleState.writeCount());
    history.getLineage().writes.forEach(this::publishWrite);
    List<UUID> committedBlobs =
        history.getLineage().getContent().listBlobs().stream().map(BlobReference::id).toList();
    blobs.createDirectories();
    for (UUID blobId : blobs.listUploadIds()) {
      blobs.endUpload(blobId, committedBlobs.contains(blobId));
    }
    return recovered;
  }

  private boolean tryAppendWrite(PendingWrite pending, HybridTimestamp token) throws IOException {
    if (!log.tryBeginWrites()) {
      return false;
    }
    Write write = pending.write();
    write.serviceKeyId = readKeyId();
    if (write.omitsProofs) {
      log.markUntracked(token.epoch());
    }
    log.addDependencies(evidence.verifyDependencies(write.proofs));
    write.position =
        log.appendRecord(
            write.streamIndex, token, RequestIdentity.NONE, 0, ByteBuffer.wrap(write.mutations));

    history.appendWrite(write);
    unpublishedWrites.put(write.position, pending);
    return true;
  }

  private void commitWrites() {
    if (committing || queuedWrites.isEmpty()) {
      return;
    }
    committing = true;
    List<PendingWrite> group = List.copyOf(queuedWrites);
    queuedWrites.clear();
    commitThread.submit(
        () -> {
          log.commitRecords(
              record -> publishWrite(unpublishedWrites.remove(record.position()).write()));
          visibleState = new FlushedState(history.getLineage().writes.size(), log.getCheckpoint());
          return group;
        },
        committed -> {
          for (PendingWrite pending : committed) {
            Write write = pending.write();
            write.acknowledgedAtNanos = simulation.getNowNanos();
            Response response = createResponse(write);
            write.replyProof = response.proof();
            write.replyClock = response.clock();
            pending.callback().accept(response);
          }
          committing = false;
          commitWrites();
        });
  }

  private Response createResponse(Write write) {
    // Clients reconnect every few epochs, so that their contexts have to merge proofs.
    long connectionId = connectionIdBase + readClock().epoch() / 4;
    WriteProof proof = evidence.signProof(log.readProof(), connectionId);
    history.recordProof(proof, readKeyId());
    return new Response(write, proof, readClock(), history.mayHaveBreak());
  }

  private void publishWrite(Write write) {
    write.revealed = true;
    newestWrites.put(write.streamIndex, write);
  }
}

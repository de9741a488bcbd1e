package io.crosscut.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.client.CausalContext;
import io.crosscut.client.EndedTimelineException;
import io.crosscut.client.HybridTimestamp;
import io.crosscut.client.WriteProof;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.simulation.Simulation;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Reads and writes random streams with a causal token, and records separately what each write
 * depends on.
 */
final class ModelClient {
  private static final int KEY_COUNT = 16;
  private static final int BASE_PART_BYTES = 16 << 20;
  private static final long MAX_LATENCY_NANOS = 500_000;
  private static final long REQUEST_TIMEOUT_NANOS = MILLISECONDS.toNanos(50);
  private static final long MAX_UPLOAD_INTERVAL_NANOS = SECONDS.toNanos(4);

  private static final long REFRESH_INTERVAL_NANOS = MILLISECONDS.toNanos(400);

  private final Simulation simulation;
  private final RandomGenerator random;
  private final SystemParameters parameters;
  private final List<String> sources;
  private final Function<String, ModelService> services;
  private final BooleanSupplier sendsDependencies;
  private final CausalContext context;
  private final Map<Lineage, Write> newestSeenWrites = new LinkedHashMap<>();

  /** The imported writes, and those that a rollback has removed from their lineage. */
  private final Set<Write> otherSeenWrites = new LinkedHashSet<>();

  private long requestCount;
  private boolean observedBreak;
  private boolean isStopped;

  /** {@code services} returns the latest run of the service with a name. */
  ModelClient(
      Simulation simulation,
      ClusterConfig config,
      SystemParameters parameters,
      List<String> sources,
      Function<String, ModelService> services,
      BooleanSupplier sendsDependencies) {
    this.sendsDependencies = sendsDependencies;
    this.simulation = simulation;
    this.parameters = parameters;
    this.sources = sources;
    this.services = services;
    random = simulation.getRandom();
    context = new CausalContext(config.clusterId(), config.getTimeline());
  }

  /** Uploads a blob that no write replaces, so that later bases of its source have two parts. */
  void uploadLargeBlob() {
    simulation.schedule(
        MILLISECONDS.toNanos(random.nextInt(500, 2000)),
        () -> uploadBlob(ByteBuffer.allocate(1), BASE_PART_BYTES));
  }

  void start() {
    scheduleRequest(requestCount);
    refreshProofs();
    if (parameters.hasBlobs()) {
      scheduleUpload();
    }
  }

  /** Sends no further write. */
  void stop() {
    isStopped = true;
  }

  /**
   * Continues after request {@code requestNumber}, unless its response or its timeout already has.
   */
  private void scheduleRequest(long requestNumber) {
    if (requestNumber == requestCount && !isStopped) {
      requestCount++;
      simulation.schedule(
          random.nextLong(MILLISECONDS.toNanos(parameters.maxThinkTimeMs())), this::sendRequest);
    }
  }

  private void sendRequest() {
    long requestNumber = requestCount;
    Runnable continuation = () -> scheduleRequest(requestNumber);
    simulation.schedule(REQUEST_TIMEOUT_NANOS, continuation);
    String source = sources.get(random.nextInt(sources.size()));
    ModelService service = services.apply(source);
    if (random.nextInt(3) == 0) {
      service.readStream(random.nextInt(service.getStreamCount()), createCallback(continuation));
    } else {
      var _ = sendWrite(source, service, createRecord(), continuation);
    }
  }

  /** Sends one write, which has a {@link Write#clientToken} once it is acknowledged. */
  Write sendRecord(String source) {
    Write write = sendWrite(source, services.apply(source), createRecord(), () -> {});
    write.isLastRequest = true;
    return write;
  }

  /** Imports the token of {@code exported} into a new client, unless its timeline has ended. */
  boolean tryImportToken(Write exported) {
    try {
      context.importToken(exported.clientToken);
    } catch (EndedTimelineException _) {
      return false;
    }
    observedBreak |= exported.clientObservedBreak;
    otherSeenWrites.add(exported);
    otherSeenWrites.addAll(exported.dependencies);
    return true;
  }

  private ByteWriter createRecord() {
    ByteWriter record = new ByteWriter();
    MutationWriter mutations = new MutationWriter(record);
    mutations.put(createKey(), createRandomBytes(parameters.valueBytes()));
    if (random.nextInt(4) == 0) {
      mutations.delete(createKey());
    }
    return record;
  }

  /** Presents the context's proofs to their sources, as the stand-in client does. */
  private void refreshProofs() {
    simulation.schedule(random.nextLong(REFRESH_INTERVAL_NANOS), this::refreshProofs);
    for (String source : sources) {
      List<WriteProof> proofs =
          context.listProofs().stream().filter(proof -> proof.source().equals(source)).toList();
      if (!proofs.isEmpty()) {
        services
            .apply(source)
            .checkProofs(
                proofs,
                (contained, response) ->
                    simulation.schedule(
                        random.nextLong(MAX_LATENCY_NANOS),
                        () -> {
                          context.replaceProofs(contained, response.clock(), response.proof());
                          observedBreak |= response.followsBreak();
                        }));
      }
    }
  }

  private void scheduleUpload() {
    simulation.schedule(
        random.nextLong(MAX_UPLOAD_INTERVAL_NANOS),
        () -> {
          if (!isStopped) {
            uploadBlob(createKey(), BlobUpload.selectSize(random));
            scheduleUpload();
          }
        });
  }

  private void uploadBlob(ByteBuffer key, int byteCount) {
    String source = sources.get(random.nextInt(sources.size()));
    ModelService service = services.apply(source);
    new BlobUpload(
            simulation,
            service,
            byteCount,
            blob -> {
              ByteWriter record = new ByteWriter();
              new MutationWriter(record).putBlob(key, blob);
              sendWrite(
                  source,
                  service,
                  record,
                  () -> service.runUploadStep(blobs -> blobs.endUpload(blob.id(), true), () -> {}));
            })
        .start();
  }

  private Write sendWrite(
      String source, ModelService service, ByteWriter record, Runnable continuation) {
    Write write =
        new Write(
            source,
            random.nextInt(service.getStreamCount()),
            Arrays.copyOf(record.getArray(), record.getSize()),
            Stream.concat(newestSeenWrites.values().stream(), otherSeenWrites.stream()).toList());
    HybridTimestamp token = context.getTimestamp();
    List<WriteProof> proofs = context.listDependencies();
    write.proofs = sendsDependencies.getAsBoolean() ? proofs : List.of();
    write.omitsProofs = write.proofs.size() < proofs.size();
    simulation.schedule(
        random.nextLong(MAX_LATENCY_NANOS),
        () ->
            service.submitWrite(
                write,
                token,
                createCallback(
                    () -> {
                      write.clientToken = context.exportToken();
                      write.clientObservedBreak = observedBreak;
                      continuation.run();
                    })));
    return write;
  }

  private Consumer<ModelService.Response> createCallback(Runnable continuation) {
    return response ->
        simulation.schedule(
            random.nextLong(MAX_LATENCY_NANOS),
            () -> {
              context.observeReply(response.clock(), response.proof());
              observedBreak |= response.followsBreak();
              if (response.write() != null) {
                newestSeenWrites.merge(
                    response.write().lineage, response.write(), this::selectNewerWrite);
              }
              continuation.run();
            });
  }

  /** A later write of the same lineage does not imply one that a rollback has removed. */
  private Write selectNewerWrite(Write first, Write second) {
    Stream.of(first, second).filter(write -> write.isRolledBack).forEach(otherSeenWrites::add);
    return first.logIndex > second.logIndex ? first : second;
  }

  private ByteBuffer createKey() {
    return ByteBuffer.allocate(Long.BYTES).putLong(0, random.nextInt(KEY_COUNT));
  }

  private ByteBuffer createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return ByteBuffer.wrap(bytes);
  }
}

package io.crosscut.bench.workload.generator;

import io.crosscut.bench.workload.Workload;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** What all parts of one generator share. Thread-safe. */
final class LoadContext {
  private static final long MAX_INSTANCE_BYTES =
      Math.min(1L << 30, Runtime.getRuntime().maxMemory() / 8);

  final Workload workload;
  final LoadShare share;
  final Clients clients;
  final Recorder recorder;
  final AtomicLong unfinishedUploadBytes = new AtomicLong();
  final KeyLocks keyLocks = new KeyLocks();
  final Map<String, KeySpace> keySpaces = new HashMap<>();
  final Map<String, PayloadSource> payloadSources = new HashMap<>();

  /** Completes when the generator is stopped, or exceptionally when it has failed. */
  final CompletableFuture<Void> termination = new CompletableFuture<>();

  private final String newKeyPrefix;
  private final AtomicLong nextKeyNumber = new AtomicLong();
  private final AtomicLong instanceBytes = new AtomicLong();
  private volatile long startNanos = Long.MAX_VALUE;
  private volatile long warmUpNanos;
  private volatile long endNanos = Long.MAX_VALUE;

  LoadContext(
      Workload workload,
      LoadShare share,
      Clients clients,
      Recorder recorder,
      SplittableRandom random) {
    this.share = share;
    this.workload = workload;
    this.clients = clients;
    this.recorder = recorder;
    newKeyPrefix = Integer.toHexString(recorder.getRunId()) + "-";
    new TreeMap<>(workload.keys())
        .forEach(
            (name, spec) ->
                keySpaces.put(
                    name,
                    new KeySpace(
                        name,
                        share.getKeySuffix(),
                        divideInitialKeys(name, spec),
                        random.split())));
    new TreeMap<>(workload.data())
        .forEach((name, spec) -> payloadSources.put(name, new PayloadSource(spec, random.split())));
    clients.getStreamNames().forEach(recorder::addStream);
  }

  /** Each host loads its own keys, and together they load as many as the workload says. */
  private Workload.KeySpaceSpec divideInitialKeys(String name, Workload.KeySpaceSpec spec) {
    boolean isLoaded =
        Stream.concat(
                workload.getInitial().rows().stream(), workload.getInitial().objects().stream())
            .anyMatch(initial -> initial.key().equals(name));
    return isLoaded ? spec.scale(1.0 / share.count()) : spec;
  }

  long getWarmUpNanos() {
    return warmUpNanos;
  }

  void startLoad(long nanos, Duration warmUp) {
    warmUpNanos = warmUp.toNanos();
    endNanos = nanos + Math.round(workload.durationS() * 1e9);
    startNanos = nanos;
  }

  /** Returns time zero, or {@code Long.MAX_VALUE} before the start of load. */
  long getStartNanos() {
    return startNanos;
  }

  long getEndNanos() {
    return endNanos;
  }

  boolean isLoadOver() {
    return System.nanoTime() >= endNanos || termination.isDone();
  }

  double convertToLoadTimeS(long nanos) {
    return (nanos - startNanos) / 1e9;
  }

  /** Returns a key that no earlier step or run has used. */
  String createKey() {
    return newKeyPrefix + nextKeyNumber.getAndIncrement();
  }

  /** Accounts for the memory of instances that start, or with a negative count, that end. */
  void addInstanceBytes(long byteCount) {
    instanceBytes.addAndGet(byteCount);
  }

  /** Returns the memory of unfinished instances as a fraction of its limit. */
  double getInstanceMemoryFraction() {
    return (double) instanceBytes.get() / MAX_INSTANCE_BYTES;
  }
}

package io.crosscut.bench.workload.generator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.crosscut.bench.workload.ChainSpec;
import io.crosscut.bench.workload.Operation;
import io.crosscut.bench.workload.Workload;
import io.crosscut.bench.workload.client.ServiceClient;
import io.crosscut.bench.workload.client.ServiceDriver;
import io.crosscut.bench.workload.client.StandinDriver;
import io.crosscut.bench.workload.history.History;
import io.crosscut.standinclient.ServiceDirectory;
import io.crosscut.standinclient.wire.Limits;
import java.io.Closeable;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a workload's traffic, open loop, against running services. Call {@link #prepare}, {@link
 * #start}, {@link #awaitEnd}, optionally {@link #drainInstances}, then {@link #close}. Any thread
 * may call {@link #close} and the getters at any time. Times are {@link System#nanoTime} values.
 */
public final class LoadGenerator implements Closeable {
  /** The beginning of the load that reports leave out. */
  public static final Duration DEFAULT_WARM_UP = Duration.ofSeconds(5);

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(30);
  private static final long MAX_REQUEST_BYTES =
      Math.min(512L << 20, Runtime.getRuntime().maxMemory() / 8);
  private static final int WORKER_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 3, 1, 4);

  private final @Nullable History history;
  private final LoadContext context;
  private final List<LoadWorker> workers;
  private final List<PartitionConsumer> consumers = new CopyOnWriteArrayList<>();
  private final List<ChainPlan> chains;
  private final int[] consumerCountsByChain;
  private final SplittableRandom random;
  private final InitialDataLoader initialData;
  private final ArrivalScheduler arrivals;
  private final Thread arrivalThread;
  private boolean isPrepared;
  private volatile long stopNanos = Long.MAX_VALUE;

  private LoadGenerator(
      Workload workload,
      LoadShare share,
      ServiceDriver driver,
      int runId,
      @Nullable History history) {

    this.history = history;
    random = new SplittableRandom(workload.getSeed());
    int clientCount = share.countElements(workload.getTopology().getClientProcesses());
    context =
        new LoadContext(
            workload,
            share,
            new Clients(driver, clientCount),
            new Recorder(runId, history),
            random.split());
    long maxRequestBytes =
        Math.min(MAX_REQUEST_BYTES, (long) Limits.MAX_PENDING_BYTES * clientCount);
    workers =
        IntStream.range(0, WORKER_COUNT)
            .mapToObj(index -> new LoadWorker(context, index, maxRequestBytes / WORKER_COUNT))
            .toList();
    chains =
        IntStream.range(0, workload.chains().size())
            .mapToObj(index -> ChainPlan.resolveChain(context, index))
            .toList();
    initialData = new InitialDataLoader(context, workers, random.split());
    arrivals = new ArrivalScheduler(context, workers, chains, random.split());
    arrivalThread = Thread.ofPlatform().daemon().name("load-arrivals").unstarted(arrivals);
    consumerCountsByChain = new int[chains.size()];
    createMissingConsumers();
  }

  private void createMissingConsumers() {
    for (ChainPlan chain : chains) {
      ChainSpec.Consume source = chain.spec().consume();
      int partitionCount =
          source == null || !context.share.contains(0)
              ? 0
              : context
                  .clients
                  .getStreams(Operation.QUEUE_COMMIT_OFFSET, source.topic())
                  .getStreamCount();
      while (consumerCountsByChain[chain.index()] < partitionCount) {
        consumers.add(
            new PartitionConsumer(
                workers.get(consumers.size() % WORKER_COUNT),
                chain,
                consumerCountsByChain[chain.index()]++,
                random.nextLong()));
      }
    }
  }

  /**
   * Creates a generator that records a {@link History}. Throws {@link UsageException} if {@code
   * directory} lacks a service or topic that the workload uses.
   */
  public static LoadGenerator createWithHistory(Workload workload, ServiceDirectory directory) {
    return createWithHistory(workload, LoadShare.WHOLE, new StandinDriver(directory));
  }

  /** The generator closes {@code driver}. */
  public static LoadGenerator createWithHistory(
      Workload workload, LoadShare share, ServiceDriver driver) {
    int runId = createRunId();
    return new LoadGenerator(
        workload, share, driver, runId, new History(runId, driver.isExternal()));
  }

  /** Like {@link #createWithHistory}, but the generator's memory does not grow with the run. */
  public static LoadGenerator createWithoutHistory(Workload workload, ServiceDriver driver) {
    return new LoadGenerator(workload, LoadShare.WHOLE, driver, createRunId(), null);
  }

  /**
   * Not drawn from the seed: two runs of one workload on one cluster must not share their new keys.
   */
  private static int createRunId() {
    return new SecureRandom().nextInt();
  }

  /** Connects to every server, fetches the consumers' offsets and loads {@code [initial]}. */
  public void prepare() throws IOException, InterruptedException {
    try {
      CompletableFuture.allOf(
              Stream.concat(
                      Stream.of(context.clients.probeServers()),
                      consumers.stream().map(PartitionConsumer::fetchStartOffset))
                  .toArray(CompletableFuture<?>[]::new))
          .get(CONNECT_TIMEOUT.toMillis(), MILLISECONDS);
    } catch (TimeoutException e) {
      throw new IOException(
          "a service did not answer within "
              + CONNECT_TIMEOUT.toSeconds()
              + " s; check that every server is running",
          e);
    } catch (ExecutionException e) {
      throw new IOException(
          "a service refused the first request: " + requireNonNull(e.getCause()).getMessage(), e);
    }
    initialData.loadRecords();
    awaitTermination(0);
    isPrepared = true;
  }

  /** Starts the load and returns time zero. */
  public long start() {
    return start(DEFAULT_WARM_UP);
  }

  /** Acts like {@link #start()}; the report leaves out the first {@code warmUp}. */
  public long start(Duration warmUp) {
    return start(System.nanoTime(), warmUp);
  }

  /** Acts like {@link #start(Duration)}, with {@code startNanos} as time zero. */
  public long start(long startNanos, Duration warmUp) {
    if (!isPrepared || context.getStartNanos() != Long.MAX_VALUE) {
      throw new IllegalStateException("start() must be called once, after prepare()");
    }
    context.startLoad(startNanos, warmUp);
    arrivalThread.start();
    consumers.forEach(PartitionConsumer::start);
    return context.getStartNanos();
  }

  /**
   * Waits until {@code duration_s} has passed or the generator is closed; throws if it has failed.
   */
  public void awaitEnd() throws IOException, InterruptedException {
    awaitTermination(context.getEndNanos() - System.nanoTime());
  }

  /** Waits up to {@code timeout} for {@link #awaitEnd} and returns whether the load is over. */
  public boolean awaitEnd(Duration timeout) throws IOException, InterruptedException {
    awaitTermination(Math.min(timeout.toNanos(), context.getEndNanos() - System.nanoTime()));
    return context.isLoadOver();
  }

  /**
   * After the end of load, waits up to {@code timeout} for unfinished instances; returns whether
   * none is left.
   */
  public boolean drainInstances(Duration timeout) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    arrivalThread.join(timeout);
    while (context.getInstanceMemoryFraction() > 0
        && System.nanoTime() < deadlineNanos
        && !context.termination.isDone()) {
      awaitTermination(MILLISECONDS.toNanos(5));
    }
    return context.getInstanceMemoryFraction() == 0;
  }

  /** Returns the earlier of the scheduled end of load and the call of {@link #close}. */
  public long getEndNanos() {
    return Math.min(context.getEndNanos(), stopNanos);
  }

  /** Returns the history, which is final after {@link #close}. */
  public History getHistory() {
    if (history == null) {
      throw new IllegalStateException("the generator was created without a history");
    }
    return history;
  }

  /** Returns client {@code index} of the workload's {@code client_processes}, if it runs here. */
  public Optional<ClientProcess> findClientProcess(int index) {
    return context.share.contains(index)
        ? Optional.of(getClientProcesses().get(index / context.share.count()))
        : Optional.empty();
  }

  public List<ClientProcess> getClientProcesses() {
    return context.clients.getProcesses();
  }

  /**
   * Restarts the clients if any consumes, as an application must after its queue has lost offsets.
   */
  public void restartConsumers() {
    if (!consumers.isEmpty()) {
      getClientProcesses().forEach(ClientProcess::replaceIncarnation);
    }
  }

  /**
   * Publishes to and consumes from the partitions that {@code extended} adds. Throws, and changes
   * nothing, unless their servers answer for them within {@code timeout}. One thread may call it at
   * a time.
   */
  public void addPartitions(ServiceDirectory extended, Duration timeout)
      throws IOException, InterruptedException {
    try (ServiceClient probe = context.clients.createProbe(extended)) {
      for (String topic : extended.getTopics()) {
        for (int partition =
                context.clients.getStreams(Operation.QUEUE_PUBLISH, topic).getStreamCount();
            partition < extended.getTopicStreams(topic).size();
            partition++) {
          probe
              .fetchOffset(new ChainSpec.Consume(topic, "probe"), partition)
              .get(timeout.toMillis(), MILLISECONDS);
        }
      }
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException("an added partition is not served", e);
    }
    context.clients.addPartitions(extended, context.recorder::addStream);
    int startedCount = consumers.size();
    createMissingConsumers();
    for (PartitionConsumer consumer : consumers.subList(startedCount, consumers.size())) {
      consumer.setStartOffset(0);
      consumer.start();
    }
  }

  /** Returns the bytes sent by uploads that were abandoned or have not ended. */
  public long getUnfinishedUploadBytes() {
    return context.unfinishedUploadBytes.get();
  }

  public LoadCounters getCounters() {
    LoadCounters[] total = {LoadCounters.NONE};
    workers.forEach(
        worker ->
            worker.readStatistics(statistics -> total[0] = statistics.addCountersTo(total[0])));
    return total[0];
  }

  /**
   * Returns the acknowledged writes since the start of load by stream name, to find the hottest.
   */
  public Map<String, Long> getWriteCountsByStream() {
    Map<String, Long> counts = new LinkedHashMap<>();
    List<String> streams = context.clients.getStreamNames();
    workers.forEach(
        worker ->
            worker.readStatistics(
                statistics ->
                    IntStream.range(0, streams.size())
                        .forEach(
                            stream ->
                                counts.merge(
                                    streams.get(stream),
                                    statistics.getWriteCount(stream),
                                    Long::sum))));
    return counts;
  }

  /** Returns the counts of a generator with a history, which are final after {@link #close}. */
  public WriteCounts getWriteCounts() {
    List<WriteCounts> counts = new ArrayList<>();
    workers.forEach(
        worker ->
            worker.readStatistics(
                statistics ->
                    counts.add(statistics.getWriteCounts(arrivals.getScheduledUntilS()))));
    return counts.stream().reduce(WriteCounts.NONE, WriteCounts::merge);
  }

  /** Returns the report of the load so far. */
  public LoadReport getReport() {
    return getSummary().report();
  }

  public LoadSummary getSummary() {
    LoadStatistics total = new LoadStatistics(context);
    workers.forEach(worker -> worker.readStatistics(total::addAll));
    return total.createSummary(
        Math.max(0, Math.min(System.nanoTime(), getEndNanos()) - context.getStartNanos()));
  }

  /** Stops at once, without waiting for any service. Writes in flight stay unacknowledged. */
  @Override
  public synchronized void close() {
    stopNanos = Math.min(stopNanos, System.nanoTime());
    context.termination.complete(null);
    LockSupport.unpark(arrivalThread);
    workers.forEach(LoadWorker::stop);
    context.clients.close();
  }

  private void awaitTermination(long timeoutNanos) throws IOException, InterruptedException {
    try {
      context.termination.get(timeoutNanos, NANOSECONDS);
    } catch (TimeoutException _) {
      // The generator is still running.
    } catch (ExecutionException e) {
      throw new IOException("the load generator failed: " + e.getCause(), e);
    }
  }
}

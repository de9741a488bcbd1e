package io.crosscut.bench.workload.generator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.bench.workload.ChainSpec;
import io.crosscut.bench.workload.Operation;
import io.crosscut.bench.workload.client.Acknowledgement;
import io.crosscut.bench.workload.generator.ClientProcess.Incarnation;
import io.crosscut.bench.workload.history.History;
import io.crosscut.bench.workload.history.Payloads;
import io.crosscut.standinclient.QueueMessage;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Starts an instance for each message of one partition, and commits the group's offset up to the
 * last contiguous finished message, one commit at a time. After {@link #fetchStartOffset}, only its
 * worker's thread uses it.
 */
final class PartitionConsumer {

  private static final int MAX_UNFINISHED_MESSAGES = 50_000;
  private static final int MAX_UNCOMMITTED_DEPENDENCIES = 1024;
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(5);

  /** Lets one reply carry the messages of several group commits. */
  private static final long MIN_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  private static final long BACKOFF_NANOS = MILLISECONDS.toNanos(5);

  private final LoadWorker worker;
  private final LoadContext context;
  private final ChainPlan chain;
  private final ChainSpec.Consume source;
  private final int partition;
  private final int stream;
  private final int commitStream;
  private final Incarnation client;
  private final int label;
  private final long seed;
  private final Deque<Delivery> unfinished = new ArrayDeque<>();

  /** What the next commit depends on: the previous one, and the effects of the messages since. */
  private final LongArrayList uncommittedDependencies = new LongArrayList();

  private List<StepRequest> commitRequests = new ArrayList<>();
  private boolean isCommitting;
  private long fetchOffset;
  private long finishedOffset;

  /**
   * The highest offset that this consumer or a predecessor has sent; the checker needs it to rise.
   */
  private long committedOffset;

  /** One message that an instance is processing. */
  final class Delivery {
    private final QueueMessage message;
    private long @Nullable [] effects;

    private Delivery(QueueMessage message) {
      this.message = message;
    }

    /** Processes the message again, because a client that had a step of it was killed. */
    void repeatDelivery() {
      if (!client.isKilled()) {
        startInstance(this, System.nanoTime());
      }
    }

    boolean isFinished() {
      return effects != null;
    }

    /** Notes that all effects of the message precede {@code progress}. */
    void finishMessage(Progress progress) {
      effects = progress.dependencies();
      importToken(progress);
      advanceFinishedOffset();
    }

    void requestCommit(StepRequest request) {
      commitRequests.add(request);
      sendCommit();
    }
  }

  PartitionConsumer(LoadWorker worker, ChainPlan chain, int partition, long seed) {
    this.worker = worker;
    this.chain = chain;
    this.partition = partition;
    this.seed = seed;
    context = worker.context;
    source = requireNonNull(chain.spec().consume());
    StreamGroup.Member member =
        context
            .clients
            .getStreams(Operation.QUEUE_COMMIT_OFFSET, source.topic())
            .getStream(partition);
    stream = member.index();
    commitStream =
        context.clients.registerCommitStream(member, source.group(), context.recorder::addStream);
    client = context.clients.selectClient((long) chain.index() + partition);
    label =
        context.recorder.addLabel(
            chain.spec().name() + " group " + source.group(), Operation.QUEUE_COMMIT_OFFSET);
  }

  /** Continues from the offset that an earlier run committed, if any. */
  CompletableFuture<Void> fetchStartOffset() {
    return client
        .library
        .fetchOffset(source, partition)
        .thenAccept(offset -> setStartOffset(offset.orElse(0)));
  }

  void setStartOffset(long offset) {
    fetchOffset = offset;
    finishedOffset = offset;
    committedOffset = offset;
    context.recorder.addConsumerStart(
        new History.ConsumerStart(source.topic(), source.group(), partition, commitStream, offset));
  }

  void start() {
    client.runAfterKill(() -> worker.executeTask(this::startSuccessor));
    worker.executeTask(this::pollMessages);
  }

  /** Moves the partition to a running client, which knows only the committed offset. */
  private void startSuccessor() {
    PartitionConsumer successor = new PartitionConsumer(worker, chain, partition, seed);
    successor.committedOffset = committedOffset;
    worker.sendWithRetries(
        successor.createChannel(() -> worker.executeTask(successor::startSuccessor)),
        0,
        () -> successor.client.library.fetchOffset(source, partition),
        offset -> {
          successor.fetchOffset = offset.orElse(0);
          successor.start();
        });
  }

  private LoadWorker.Channel createChannel(Runnable onKilled) {
    return new LoadWorker.Channel(client, context.clients.getStreamNames().get(stream), onKilled);
  }

  private void pollMessages() {
    if (context.isLoadOver() || client.isKilled()) {
      return;
    }
    // A backlog waits in the queue, and leaves half of the memory to the scheduled chains.
    if (unfinished.size() >= MAX_UNFINISHED_MESSAGES || context.getInstanceMemoryFraction() > 0.5) {
      worker.scheduleTask(this::pollMessages, BACKOFF_NANOS);
      return;
    }
    long nextPollNanos = System.nanoTime() + MIN_POLL_INTERVAL_NANOS;
    worker.sendWithRetries(
        createChannel(() -> {}),
        0,
        () -> client.library.pollMessages(source, partition, fetchOffset, POLL_TIMEOUT),
        messages -> {
          long nanos = System.nanoTime();
          worker.executeTask(
              () -> {
                messages.forEach(message -> deliverMessage(message, nanos));
                worker.scheduleTask(this::pollMessages, nextPollNanos - System.nanoTime());
              });
        });
  }

  private void deliverMessage(QueueMessage message, long nanos) {
    fetchOffset = message.offset() + 1;
    unfinished.add(new Delivery(message));
    startInstance(unfinished.getLast(), nanos);
  }

  private void startInstance(Delivery delivery, long nanos) {
    QueueMessage message = delivery.message;
    long[] dependencies = context.recorder.findWriteDependency(message.value());
    StepResult trigger =
        new StepResult(
            new Progress(client, dependencies, nanos, false),
            List.of(
                new StepResult.KeyedRecord(
                    message.key(),
                    true,
                    Payloads.computeChecksum(message.value()),
                    Payloads.readReferencedKey(message.value()))),
            dependencies);
    new ChainInstance(
            worker,
            chain,
            message.offset(),
            new SplittableRandom(seed + message.offset()).split(),
            trigger,
            delivery)
        .start();
  }

  private void advanceFinishedOffset() {
    while (!unfinished.isEmpty() && unfinished.getFirst().isFinished()) {
      Delivery delivery = unfinished.removeFirst();
      finishedOffset = delivery.message.offset() + 1;
      addUncommittedDependencies(requireNonNull(delivery.effects));
    }
  }

  private void addUncommittedDependencies(long[] dependencies) {
    uncommittedDependencies.addElements(uncommittedDependencies.size(), dependencies);
    if (uncommittedDependencies.size() > MAX_UNCOMMITTED_DEPENDENCIES) {
      recordStep(0);
    }
  }

  /** Replaces the uncommitted dependencies with one step that has them as its predecessors. */
  private Recorder.RecordedStep recordStep(int writeCount) {
    Recorder.RecordedStep step =
        context.recorder.addStep(label, writeCount, uncommittedDependencies.toLongArray());
    uncommittedDependencies.clear();
    uncommittedDependencies.addElements(0, step.dependencies());
    return step;
  }

  /**
   * Serves all waiting commit steps with one commit, or with none if the offset has not advanced.
   */
  private void sendCommit() {
    if (isCommitting || commitRequests.isEmpty()) {
      return;
    }
    List<StepRequest> requests = commitRequests;
    commitRequests = new ArrayList<>();
    long offset = finishedOffset;
    if (offset <= committedOffset || client.isKilled()) {
      skipCommits(requests);
      return;
    }
    for (StepRequest request : requests) {
      importToken(request.input());
      addUncommittedDependencies(request.input().dependencies());
    }
    isCommitting = true;
    committedOffset = offset;
    Recorder.RecordedStep step = recordStep(1);
    context.recorder.describeWrite(step.firstWrite(), commitStream, source.group(), 0, offset);
    worker.sendWithRetries(
        createChannel(
            () ->
                worker.executeTask(
                    () -> {
                      isCommitting = false;
                      skipCommits(requests);
                      sendCommit();
                    })),
        0,
        () -> client.library.commitOffset(source, partition, offset),
        reply -> {
          long nanos = System.nanoTime();
          worker.updateRecords(
              statistics -> {
                context.recorder.acknowledgeWrite(
                    step.firstWrite(),
                    new Acknowledgement(reply.position(), reply.maxPosition(), offset),
                    nanos);
                statistics.addAcknowledged(
                    Operation.QUEUE_COMMIT_OFFSET,
                    stream,
                    0,
                    requests.getFirst().input().nanos(),
                    nanos);
              });
          worker.executeTask(
              () -> {
                isCommitting = false;
                StepResult result =
                    StepResult.createEmpty(new Progress(client, step.dependencies(), nanos, false));
                requests.forEach(request -> request.onFinished().accept(result));
                sendCommit();
              });
        });
  }

  private void importToken(Progress progress) {
    if (!progress.client().equals(client)) {
      client.importToken(progress.client());
    }
  }

  private void skipCommits(List<StepRequest> requests) {
    requests.forEach(
        request ->
            worker.executeTask(
                () -> request.onFinished().accept(StepResult.createEmpty(request.input()))));
  }
}

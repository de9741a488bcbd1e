package io.crosscut.standinclient;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.crosscut.client.CausalContext;
import io.crosscut.client.HybridTimestamp;
import io.crosscut.client.WriteProof;
import io.crosscut.client.net.AddressSelector;
import io.crosscut.client.net.ClientThreads;
import io.crosscut.standinclient.SentRequests.SentRequest;
import io.crosscut.standinclient.StandinException.Code;
import io.crosscut.standinclient.wire.FrameChannel;
import io.crosscut.standinclient.wire.FrameReader;
import io.crosscut.standinclient.wire.FrameSocket;
import io.crosscut.standinclient.wire.FrameWriter;
import io.crosscut.standinclient.wire.Handshake;
import io.crosscut.standinclient.wire.ImportCheck;
import io.crosscut.standinclient.wire.ImportVerdict;
import io.crosscut.standinclient.wire.Limits;
import io.crosscut.standinclient.wire.Operation;
import io.crosscut.standinclient.wire.ProofFrame;
import io.crosscut.standinclient.wire.Reply;
import io.crosscut.standinclient.wire.Request;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One client's pipelined requests to one server. It connects on first use, and after a reconnect
 * resends every unanswered request with its original sequence number, in the original order.
 *
 * <p>Requests to a stream are deferred until the server has opened it. Retrying each refused
 * request separately would reorder writes. A server that lost its disk closes its streams again.
 *
 * <p>A write that an earlier connection carried may have been applied. It fails with an unknown
 * outcome unless the refusal proves the opposite, because the address can lead to another server.
 */
final class ServerSession implements Closeable {
  private static final int CONNECT_TIMEOUT_MS = 2_000;
  private static final int READ_TIMEOUT_MS = Limits.MAX_POLL_TIMEOUT_MS + 2_000;
  private static final int RECONNECT_DELAY_MS = 25;
  private static final int TICK_MS = 250;

  /** A silent server gets at least this long, which is four of its heartbeat intervals. */
  private static final int MIN_SILENCE_MS = 1_000;

  private static final SecureRandom SESSION_IDS = new SecureRandom();

  private final AtomicLong callCount = new AtomicLong();
  private final StreamTable streams;
  private final InetSocketAddress address;
  private final AddressSelector addressSelector;
  private final long sessionId = SESSION_IDS.nextLong() | 1;
  private final CausalContext context;
  private final ImportReplacer importReplacer;
  private final DependencySender dependencySender;
  private final SharedLoops.Selector loopSelector;
  private final Duration outageTimeout;

  // Guarded by this.
  private final SentRequests sentRequests = new SentRequests();
  private final Map<String, List<PendingRequest<?>>> deferredRequests = new HashMap<>();
  private int deferredCount;
  private long deferredBytes;

  private @Nullable FrameChannel connection;

  /** The content of the last {@link ImportCheck} on {@link #connection}. */
  private List<HybridTimestamp> sentImports = List.of();

  private boolean isThreadRunning;
  private boolean isClosed;

  /**
   * When the server last made progress on the application's requests, or the oldest pending one was
   * made.
   */
  private volatile long lastContactNanos;

  /** Guarded by this. */
  private boolean isTimeoutExtended;

  /**
   * The last sequence that an earlier connection may have carried. The session's thread writes it
   * under the lock.
   */
  private long lastSentSequence;

  /** For the {@link Handshake}. Used by the session's thread only. */
  private long sentAfterPosition;

  /** Guarded by this. */
  private long replyCount;

  /** The name in the server's last proof. */
  private volatile @Nullable String source;

  ServerSession(
      StreamTable streams,
      InetSocketAddress address,
      CausalContext context,
      ImportReplacer importReplacer,
      Duration outageTimeout,
      SharedLoops.Selector loopSelector) {
    this.loopSelector = loopSelector;
    this.streams = streams;
    this.address = address;
    addressSelector = new AddressSelector(address.getHostString());
    this.context = context;
    this.importReplacer = importReplacer;
    this.outageTimeout = outageTimeout;
    dependencySender = new DependencySender(context);
  }

  /** Sends a request whose reply {@code scope} observes. */
  <T> CompletableFuture<T> sendRequest(
      CausalContext scope,
      Operation operation,
      String stream,
      Consumer<FrameWriter> argumentWriter,
      Function<FrameReader, T> decoder) {
    FrameWriter writer = Request.startFrame(operation, scope.getTimestamp(), stream);
    argumentWriter.accept(writer);
    PendingRequest<T> request =
        new PendingRequest<>(
            callCount.getAndIncrement(),
            operation,
            stream,
            scope,
            writer.toFrame(),
            decoder,
            new CompletableFuture<>());
    try {
      acceptRequest(stream, request);
    } catch (StandinException refusal) {
      request.result().completeExceptionally(refusal);
    }
    return request.result();
  }

  /** Returns null until the server has sent a proof. */
  @Nullable String findSource() {
    return source;
  }

  /** Returns those of {@code proofs} that the server's log contains. Needs no open stream. */
  CompletableFuture<Set<WriteProof>> checkProofs(CausalContext scope, List<WriteProof> proofs) {
    FrameWriter writer =
        Request.startFrame(Operation.OPEN_STREAM, HybridTimestamp.ZERO, ProofFrame.CHECK_STREAM);
    ProofFrame.writeCheckedProofs(writer, proofs);
    CompletableFuture<Set<WriteProof>> result = new CompletableFuture<>();
    enqueueRequest(
        new PendingRequest<>(
            0,
            Operation.OPEN_STREAM,
            ProofFrame.CHECK_STREAM,
            scope,
            writer.toFrame(),
            reply -> {
              Set<WriteProof> contained = new HashSet<>();
              for (WriteProof proof : proofs) {
                if (reply.readBoolean()) {
                  contained.add(proof);
                }
              }
              return contained;
            },
            result));
    return result;
  }

  /** Needs no open stream. */
  CompletableFuture<ImportVerdict> verifyImports(List<HybridTimestamp> imports) {
    FrameWriter writer =
        Request.startFrame(Operation.VERIFY_IMPORTS, HybridTimestamp.ZERO, ImportCheck.STREAM);
    writer.writeList(imports, writer::writeTimestamp);
    CompletableFuture<ImportVerdict> result = new CompletableFuture<>();
    enqueueRequest(
        new PendingRequest<>(
            0,
            Operation.VERIFY_IMPORTS,
            ImportCheck.STREAM,
            context,
            writer.toFrame(),
            ImportVerdict::readFrom,
            result));
    return result;
  }

  private synchronized void acceptRequest(String stream, PendingRequest<?> request) {
    if (isClosed) {
      throw createClosedError();
    }
    // The request that opens a stream with deferred requests does not count.
    int pendingCount = sentRequests.countRequests() + deferredCount - deferredRequests.size();
    long byteCount = sentRequests.getByteCount() + deferredBytes;
    if (pendingCount >= Limits.MAX_PENDING_REQUESTS || byteCount >= Limits.MAX_PENDING_BYTES) {
      throw new StandinException(
          Code.OVERLOADED,
          pendingCount
              + " requests of "
              + byteCount
              + " bytes to "
              + address
              + " are unanswered; wait for replies before sending more");
    }
    if (streams.isOpen(stream) && !deferredRequests.containsKey(stream)) {
      enqueueRequest(request);
    } else {
      deferRequest(stream, request);
    }
  }

  private synchronized void deferRequest(String stream, PendingRequest<?> request) {
    List<PendingRequest<?>> deferred =
        deferredRequests.computeIfAbsent(stream, key -> new ArrayList<>());
    deferred.add(request);
    deferredCount++;
    deferredBytes += request.frame().limit();
    if (deferred.size() == 1) {
      openStream(stream, RunningClock.PROCESS.readNanos());
    }
  }

  private void openStream(String stream, long startedAtNanos) {
    ByteBuffer frame =
        Request.startFrame(Operation.OPEN_STREAM, context.getTimestamp(), stream)
            .writeInt(streams.getDirectory().getHashedCount(stream))
            .toFrame();
    CompletableFuture<FrameReader> result = new CompletableFuture<>();
    CompletableFuture<?> unused =
        result.whenComplete((reply, failure) -> finishOpening(stream, startedAtNanos, failure));
    enqueueRequest(
        new PendingRequest<>(
            0, Operation.OPEN_STREAM, stream, context, frame, Function.identity(), result));
  }

  private void finishOpening(String stream, long startedAtNanos, @Nullable Throwable failure) {
    if (failure == null) {
      streams.recordOpen(stream);
      List<PendingRequest<?>> refused = new ArrayList<>();
      synchronized (this) {
        for (PendingRequest<?> request : removeDeferredRequests(stream)) {
          if (!enqueueUnlessClosed(request)) {
            refused.add(request);
          }
        }
      }
      refused.forEach(request -> request.result().completeExceptionally(createClosedError()));
    } else if (failure instanceof StandinException refusal
        && streams.isTemporaryRefusal(stream, refusal)
        && !hasTimedOut(startedAtNanos)) {
      ClientThreads.scheduleTask(
          RECONNECT_DELAY_MS, MILLISECONDS, () -> openStream(stream, startedAtNanos));
    } else {
      removeDeferredRequests(stream)
          .forEach(request -> request.result().completeExceptionally(failure));
    }
  }

  private synchronized List<PendingRequest<?>> removeDeferredRequests(String stream) {
    List<PendingRequest<?>> deferred =
        requireNonNullElse(deferredRequests.remove(stream), List.of());
    deferredCount -= deferred.size();
    deferred.forEach(request -> deferredBytes -= request.frame().limit());
    return deferred.stream().sorted(Comparator.comparingLong(PendingRequest::callIndex)).toList();
  }

  private boolean hasTimedOut(long startedAtNanos) {
    return Duration.ofNanos(RunningClock.PROCESS.readNanos() - startedAtNanos)
            .compareTo(outageTimeout)
        > 0;
  }

  /** Fails the request without the lock, because that runs the application's callbacks. */
  private void enqueueRequest(PendingRequest<?> request) {
    if (!enqueueUnlessClosed(request)) {
      request.result().completeExceptionally(createClosedError());
    }
  }

  private synchronized boolean enqueueUnlessClosed(PendingRequest<?> request) {
    if (isClosed) {
      return false;
    }
    if (sentRequests.countRequests() == 0) {
      restartTimeout();
    }
    sentRequests.add(request);
    if (connection != null) {
      sendChangedImports(connection);
      sendRequestFrame(connection, request);
    } else if (!isThreadRunning) {
      Thread thread = new Thread(this::runConnections, "standin-client-" + address);
      thread.setDaemon(true);
      thread.start();
      // Last, so that the next request repeats a start that has failed.
      isThreadRunning = true;
    }
    return true;
  }

  private void sendRequestFrame(FrameChannel channel, PendingRequest<?> request) {
    if (request.operation().getKind() == Operation.Kind.WRITE) {
      dependencySender.sendChangedProofs(channel);
    }
    channel.sendFrame(request.frame());
  }

  private void sendChangedImports(FrameChannel channel) {
    List<HybridTimestamp> imports = context.listScopeImports();
    if (!imports.equals(sentImports)) {
      channel.sendFrame(ImportCheck.encodeRequest(imports));
    }
    sentImports = imports;
  }

  synchronized boolean isConnected() {
    return connection != null;
  }

  private void runConnections() {
    while (true) {
      try {
        connectWhilePending();
        return;
      } catch (OutOfMemoryError heapFull) {
        // No other thread would serve this session after the application has freed its heap.
        LockSupport.parkNanos(MILLISECONDS.toNanos(RECONNECT_DELAY_MS));
      }
    }
  }

  private void connectWhilePending() {
    while (continueIfPending()) {
      try (SocketChannel socket = SocketChannel.open()) {
        ReplyObserver observer = new ReplyObserver();
        connectSocket(socket.socket(), observer.getConnectionId());
        try (FrameChannel channel = new FrameChannel(loopSelector.selectLoop(), socket)) {
          serveConnection(channel, observer);
        }
      } catch (StandinException refusedHandshake) {
        failPendingRequests(refusedHandshake);
      } catch (IOException | IllegalArgumentException connectionFailure) {
        awaitNextAttempt(connectionFailure);
      }
    }
  }

  /** Resends the unanswered requests, and returns when the connection or the session has ended. */
  private void serveConnection(FrameChannel channel, ReplyObserver observer) throws IOException {
    failWritesBehindDeferredRequests();
    long lastResentSequence;
    synchronized (this) {
      if (isClosed) {
        return;
      }
      connection = channel;
      lastResentSequence = lastSentSequence;
      sentImports = List.of();
      sendChangedImports(channel);
      dependencySender.clearSentProofs();
      sentRequests.listRequests().forEach(sent -> sendRequestFrame(channel, sent.request()));
    }
    try {
      awaitEnd(
          channel,
          channel.receiveFrames(
              frame -> {
                Reply reply = observer.decodeFrame(frame);
                if (reply.sequence() == ProofFrame.SEQUENCE) {
                  source = observer.observeProof(reply);
                  return true;
                }
                if (reply.sequence() == Reply.HEARTBEAT_SEQUENCE) {
                  recordHeartbeat();
                  return true;
                }
                if (reply.sequence() == ImportCheck.SEQUENCE) {
                  if (reply.failure() == null) {
                    context.resolveScopeImports(
                        ImportCheck.readImports(reply.fields()), reply.fields().readTimestamp());
                  }
                  return true;
                }
                SentRequest sent = removeRequest(channel, reply.sequence());
                if (sent != null) {
                  try {
                    observer.observeReply(reply, sent.request().scope());
                    handleReply(sent.request(), sent.isWriteAtOrBefore(lastResentSequence), reply);
                  } catch (OutOfMemoryError e) {
                    // The request is no longer resent.
                    failWithUnknownOutcome(
                        sent.request(), "replied while this process had no free heap");
                    throw e;
                  }
                }
                return true;
              }));
    } finally {
      synchronized (this) {
        connection = null;
        lastSentSequence = sentRequests.getLastSequence();
      }
    }
  }

  /**
   * A write that was in flight when the server closed its stream must not be resent, because it
   * would overtake the deferred writes.
   */
  private void failWritesBehindDeferredRequests() {
    List<SentRequest> writes;
    synchronized (this) {
      writes =
          sentRequests.removeWrites(
              write -> deferredRequests.containsKey(write.request().stream()));
    }
    for (SentRequest write : writes) {
      failWithUnknownOutcome(write.request(), "has closed stream " + write.request().stream());
    }
  }

  private void failWithUnknownOutcome(PendingRequest<?> write, String serverResponse) {
    write
        .result()
        .completeExceptionally(
            new StandinException(
                Code.UNAVAILABLE,
                "the connection broke before the reply, so the write may have been applied; read"
                    + " whether it was before repeating it. The server at "
                    + address
                    + " "
                    + serverResponse));
  }

  private void failResentWrite(PendingRequest<?> write, StandinException refusal) {
    if (refusal.isOutcomeUnknown() || refusal.getCode().coversEarlierAttempts()) {
      write.result().completeExceptionally(refusal);
    } else {
      failWithUnknownOutcome(
          write, "now answers " + refusal.getCode() + ": " + refusal.getMessage());
    }
  }

  private void handleReply(PendingRequest<?> request, boolean isResentWrite, Reply reply) {
    Reply.TokenRefusal refusal = reply.readTokenRefusal();
    if (refusal == null) {
      finishRequest(request, isResentWrite, reply);
    } else {
      Reply forged =
          new Reply(
              reply.sequence(),
              reply.clock(),
              requireNonNull(reply.failure()).withForgedToken(),
              reply.fields());
      // The write fails after the replacement, so that its repetition has the new timestamp.
      CompletableFuture<?> unused =
          importReplacer
              .replaceImports(refusal)
              .whenComplete((result, failure) -> finishRequest(request, isResentWrite, forged));
    }
  }

  private void finishRequest(PendingRequest<?> request, boolean isResentWrite, Reply reply) {
    StandinException failure = reply.failure();
    if (failure != null && isResentWrite) {
      failResentWrite(request, failure);
    } else if (failure != null
        && failure.getCode() == Code.NOT_ADMITTED
        && request.operation() != Operation.OPEN_STREAM) {
      deferRequest(request.stream(), request);
    } else {
      request.complete(reply);
    }
  }

  /**
   * Keeps an idle connection open. Ends one on which requests get no reply for the outage timeout,
   * or for {@link #READ_TIMEOUT_MS}, because a new connection may work.
   */
  private void awaitEnd(FrameChannel channel, Future<Void> reception) throws IOException {
    OptionalLong previousCount = OptionalLong.empty();
    boolean wasSilent = false;
    for (long tickCount = 1; ; tickCount++) {
      long previousBytes = channel.getReceivedBytes();

      try {
        reception.get(TICK_MS, MILLISECONDS);
        return;
      } catch (ExecutionException | InterruptedException e) {
        extendTimeoutOnce();
        throw new IOException(e.getMessage(), e);
      } catch (TimeoutException e) {

        if (channel.hasPartialFrame() && channel.getReceivedBytes() > previousBytes) {
          recordHeartbeat();
        }
        // Twice, because after a pause of this process the replies may not have been read yet.
        boolean isSilent = isServerSilent();
        if (isSilent && wasSilent) {
          throw new IOException("no reply", e);
        }
        wasSilent = isSilent;
        if (tickCount % (READ_TIMEOUT_MS / TICK_MS) == 0) {
          OptionalLong count = findReplyCountIfPending();
          if (count.isPresent() && count.equals(previousCount)) {
            throw new IOException("no reply within " + READ_TIMEOUT_MS + " ms", e);
          }
          previousCount = count;
        }
      }
    }
  }

  private synchronized void restartTimeout() {
    lastContactNanos = RunningClock.PROCESS.readNanos();
    isTimeoutExtended = false;
  }

  /**
   * The server may have closed one connection because this process was paused. One that closes
   * every connection without a reply is unavailable.
   */
  private synchronized void extendTimeoutOnce() {
    if (!isTimeoutExtended) {
      restartTimeout();
      isTimeoutExtended = true;
    }
  }

  private synchronized void recordHeartbeat() {
    replyCount++;
    restartTimeout();
  }

  private synchronized boolean isServerSilent() {
    return sentRequests.countRequests() > 0
        && getSilenceMs() > Math.max(MIN_SILENCE_MS, MILLISECONDS.convert(outageTimeout));
  }

  private long getSilenceMs() {
    return NANOSECONDS.toMillis(RunningClock.PROCESS.readNanos() - lastContactNanos);
  }

  /** Shortens {@code timeoutMs} to the rest of the outage timeout. */
  private int limitTimeout(int timeoutMs) {
    return (int)
        Math.min(
            timeoutMs,
            Math.max(MIN_SILENCE_MS, MILLISECONDS.convert(outageTimeout) - getSilenceMs()));
  }

  private InetAddress resolveAddress() throws IOException {
    try {
      return addressSelector.resolveHost().get(limitTimeout(READ_TIMEOUT_MS), MILLISECONDS);
    } catch (ExecutionException | InterruptedException | TimeoutException e) {
      throw new IOException("cannot resolve '" + address.getHostString() + "'", e);
    }
  }

  private synchronized OptionalLong findReplyCountIfPending() {
    return sentRequests.getByteCount() > 0 ? OptionalLong.of(replyCount) : OptionalLong.empty();
  }

  private void connectSocket(Socket socket, long connectionId) throws IOException {
    InetAddress host = resolveAddress();
    try {
      socket.connect(
          new InetSocketAddress(host, address.getPort()), limitTimeout(CONNECT_TIMEOUT_MS));
      completeHandshake(socket, connectionId);
    } catch (IOException | RuntimeException e) {
      addressSelector.recordFailure(host);
      throw e;
    }
  }

  private void completeHandshake(Socket socket, long connectionId) throws IOException {
    socket.setSoTimeout(limitTimeout(READ_TIMEOUT_MS));
    ServiceDirectory directory = streams.getDirectory();
    long logPosition =
        new Handshake(
                directory.getClusterId(),
                directory.getTimeline(),
                sessionId,
                lastSentSequence,
                sentAfterPosition,
                connectionId)
            .performOn(new FrameSocket(socket));
    if (!hasWriteToResend()) {
      sentAfterPosition = logPosition;
    }
  }

  private synchronized boolean hasWriteToResend() {
    return sentRequests.hasWriteAtOrBefore(lastSentSequence);
  }

  private void awaitNextAttempt(Exception failure) {
    if (hasTimedOut(lastContactNanos)) {
      failPendingRequests(
          new StandinException(
              Code.UNAVAILABLE,
              "the server at "
                  + address
                  + " was unreachable for "
                  + outageTimeout.toMillis()
                  + " ms ("
                  + failure
                  + "); check that it is running"));
      restartTimeout();
    }
    cancelCheck();
    LockSupport.parkNanos(MILLISECONDS.toNanos(RECONNECT_DELAY_MS));
  }

  /** An idle client then reconnects only for its next check, and not at every reconnect delay. */
  private synchronized void cancelCheck() {
    SentRequest check = sentRequests.removeCheck();
    if (check != null) {
      check.request().result().cancel(false);
    }
  }

  /** Returns false, and lets the next request start a new thread, if nothing is pending. */
  private synchronized boolean continueIfPending() {
    isThreadRunning = !sentRequests.isEmpty();
    return isThreadRunning;
  }

  /**
   * Ignores a late reply on an earlier {@code channel}, because its request may have been resent.
   */
  private synchronized @Nullable SentRequest removeRequest(FrameChannel channel, long sequence) {
    if (!channel.equals(connection)) {
      return null;
    }
    replyCount++;
    SentRequest sent = sentRequests.remove(sequence);
    // A server whose disk hangs still checks proofs.
    if (sent != null && !sent.request().stream().equals(ProofFrame.CHECK_STREAM)) {
      restartTimeout();
    }
    return sent;
  }

  private void failPendingRequests(StandinException failure) {
    List<SentRequest> requests;
    long lastResentSequence;
    synchronized (this) {
      lastResentSequence = lastSentSequence;
      requests = sentRequests.listRequests();
      sentRequests.clear();
    }
    for (SentRequest sent : requests) {
      if (sent.isWriteAtOrBefore(lastResentSequence)) {
        failResentWrite(sent.request(), failure);
      } else {
        sent.request().result().completeExceptionally(failure);
      }
    }
  }

  static StandinException createClosedError() {
    return new StandinException(Code.CLOSED, "the client is closed");
  }

  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
      if (connection != null) {
        connection.close();
      }
    }
    failPendingRequests(createClosedError());
  }
}

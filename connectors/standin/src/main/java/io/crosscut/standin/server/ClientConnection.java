package io.crosscut.standin.server;

import static java.util.Objects.requireNonNull;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.client.WriteProof;
import io.crosscut.connector.source.DependencySet;
import io.crosscut.standin.service.ObjectService;
import io.crosscut.standin.service.Service;
import io.crosscut.standin.service.UploadReceiver;
import io.crosscut.standinclient.StandinException;
import io.crosscut.standinclient.wire.DependencyFrame;
import io.crosscut.standinclient.wire.FrameChannel;
import io.crosscut.standinclient.wire.FrameLoop;
import io.crosscut.standinclient.wire.FrameReader;
import io.crosscut.standinclient.wire.FrameWriter;
import io.crosscut.standinclient.wire.Handshake;
import io.crosscut.standinclient.wire.ImportCheck;
import io.crosscut.standinclient.wire.ImportVerdict;
import io.crosscut.standinclient.wire.Operation;
import io.crosscut.standinclient.wire.ProofFrame;
import io.crosscut.standinclient.wire.Reply;
import io.crosscut.standinclient.wire.Request;
import io.crosscut.standinclient.wire.StreamChecksum;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection. The server's {@link FrameLoop} queues its writes and schedules its
 * reads. Its own thread does what blocks: uploads and back pressure.
 */
final class ClientConnection {

  /** A client that does not read its replies is not served beyond this. */
  private static final int MAX_UNSENT_BYTES = 8 << 20;

  /** Beyond this, each further reply has the total of all connections checked. */
  private static final int BACKLOG_BYTES = 64 << 10;

  private final ServerContext server;
  private final FrameChannel socket;
  private final Handshake handshake;
  private final Runnable backlogListener;
  private final ReadScheduler reads;
  private final RequestReceiver receiver;

  /**
   * The streams that refused a write for lack of admission. They stay closed until the client opens
   * them, so that the requests in flight do not overtake the refused one.
   */
  private final Set<String> closedStreams = new HashSet<>();

  /** The dependencies that have arrived since the last submitted write. */
  private final DependencySet dependencies = new DependencySet();

  private @Nullable Request pendingUpload;

  /** Covers the authentic timestamps of each {@link ImportCheck}, and precedes later writes. */
  private HybridTimestamp verifiedImport = HybridTimestamp.ZERO;

  /** The content of the last {@link ImportCheck}, until {@link #verifiedImport} covers it. */
  private List<HybridTimestamp> pendingImports = List.of();

  /** The position of the last {@link ProofFrame}; -1 before the first. Guarded by this. */
  private long provenPosition = -1;

  /** Guarded by this. */
  private final StreamChecksum checksum = new StreamChecksum();

  ClientConnection(
      ServerContext server,
      FrameChannel socket,
      Handshake handshake,
      RequestMemory requestMemory,
      WaitingReads waitingReads,
      Runnable backlogListener) {
    this.backlogListener = backlogListener;
    this.server = server;
    this.socket = socket;
    this.handshake = handshake;
    reads = new ReadScheduler(waitingReads, this::executeRead);
    receiver = new RequestReceiver(socket, requestMemory, reads::hasWaiters, this::sendHeartbeat);
  }

  /** Serves requests until the connection fails, then waits for its reads to stop. */
  void serveRequests() throws IOException, ExecutionException, InterruptedException {
    try (UploadReceiver uploads =
            server.service() instanceof ObjectService objects
                ? objects.createUploadReceiver()
                : null;
        reads;
        receiver) {
      try {
        FrameWriter acceptance = Handshake.startAcceptance(server.log().getCheckpoint().position());
        socket.queueFrame(Reply.finishFrame(acceptance, server.log().readClock()));
        socket.flushFrames();
        while (true) {
          awaitCapacity();
          receiver.receiveFrames(frame -> acceptRequest(Request.decode(frame)));
          if (pendingUpload != null) {
            dispatchRequest(pendingUpload, uploads);
            pendingUpload = null;
          }
        }
      } finally {
        socket.close();
      }
    }
  }

  /** Returns false if the connection's thread must continue. */
  private boolean acceptRequest(Request request) {
    if (request.operation().getKind() == Operation.Kind.UPLOAD) {
      pendingUpload = request;
      return false;
    }
    dispatchRequest(request, null);
    return socket.getUnwrittenBytes() <= MAX_UNSENT_BYTES
        && reads.hasCapacity()
        && server.commitThread().hasCapacity();
  }

  private void awaitCapacity() throws InterruptedException {
    server.commitThread().awaitCapacity();
    // Before the waits that depend on this client.
    receiver.releaseMemory();
    socket.awaitBacklogAtMost(MAX_UNSENT_BYTES);
    reads.awaitCapacity();
  }

  private void dispatchRequest(Request request, @Nullable UploadReceiver uploads) {
    try {
      if (request.operation() == Operation.OPEN_STREAM
          && request.stream().equals(ProofFrame.CHECK_STREAM)) {
        reads.submitRead(request, reply -> checkProofs(request.arguments(), reply));
        return;
      }
      if (request.operation() == Operation.OPEN_STREAM
          && request.stream().equals(ImportCheck.STREAM)) {
        checkImports(ImportCheck.readImports(request.arguments()));
        return;
      }
      if (request.operation() == Operation.OPEN_STREAM
          && request.stream().equals(DependencyFrame.STREAM)) {
        dependencies.addDependencies(
            server.evidence().verifyDependencies(DependencyFrame.readProofs(request.arguments())));
        if (DependencyFrame.readUntrackedMark(request.arguments())) {
          dependencies.markIncomplete();
        }
        return;
      }
      if (request.operation() == Operation.VERIFY_IMPORTS) {
        ImportVerdict verdict = createVerdict(ImportCheck.readImportsToVerify(request.arguments()));
        sendReplies(List.of(verdict.writeTo(Reply.startSuccess(request.sequence()))));
        return;
      }
      Integer streamIndex = server.streamIndexes().get(request.stream());
      if (streamIndex == null && !server.hashedCountsByStream().containsKey(request.stream())) {
        throw new IllegalArgumentException(
            "this server does not host stream '"
                + request.stream()
                + "'; update the client's configuration");
      }
      if (request.operation() == Operation.OPEN_STREAM) {
        closedStreams.remove(request.stream());
      }
      if (streamIndex == null
          || streamIndex >= server.log().getServedStreamCount()
          || closedStreams.contains(request.stream())) {
        if (request.operation().getKind() == Operation.Kind.WRITE) {
          closedStreams.add(request.stream());
        }
        throw new StandinException(
            StandinException.Code.NOT_ADMITTED,
            "stream "
                + request.stream()
                + (server.log().getServedStreamCount() > 0
                    ? " is new and not in the backup's topology yet; retry, and check that its"
                        + " agent and the coordinators are running"
                    : " has an empty data_directory, which waits for its agent, the coordinators"
                        + " and two standbys; if 'crosscut status' shows its source as diverged,"
                        + " restart it with its own disk, fail over, or accept the loss with"
                        + " 'crosscut reseed'")
                + "; the server's configuration must have the streams of 'crosscut topology show'");
      }
      if (request.operation().getKind() == Operation.Kind.WRITE && !pendingImports.isEmpty()) {
        var _ = verifyPendingImports();
      }
      // Only a write adopts the epoch of its token.
      if (request.operation().getKind() == Operation.Kind.WRITE
          && !server.log().verifyToken(request.token())) {
        sendReplies(List.of(Reply.startTokenRefusal(request, server.sourceNames().get())));
        return;
      }
      switch (request.operation().getKind()) {
        case CONTROL -> openStream(request);
        case WRITE ->
            server
                .commitThread()
                .submitWrite(
                    this,
                    streamIndex,
                    request.raiseToken(verifiedImport),
                    dependencies.takeDependencies());
        case READ -> reads.submitRead(request, server.service().prepareRead(streamIndex, request));
        case UPLOAD -> {
          if (uploads == null) {
            throw Service.createUnsupportedError(request);
          }
          FrameWriter reply = Reply.startSuccess(request.sequence());
          uploads.executeRequest(request, reply);
          sendReplies(List.of(reply));
        }
      }
    } catch (IOException | StandinException | IllegalArgumentException e) {
      sendReplies(List.of(startFailure(request.sequence(), e)));
    }
  }

  private void openStream(Request request) {
    int hashedCount = request.arguments().readInt();
    int expectedCount = requireNonNull(server.hashedCountsByStream().get(request.stream()));
    if (hashedCount != expectedCount) {
      throw new IllegalArgumentException(
          "the server of "
              + request.stream()
              + " hashes keys over "
              + expectedCount
              + " streams, but the client over "
              + hashedCount
              + "; give both the same configuration");
    }
    sendReplies(List.of(Reply.startSuccess(request.sequence())));
  }

  private void checkImports(List<HybridTimestamp> imports) {
    pendingImports = imports;
    if (canVerifyImports(imports)) {
      sendReplies(List.of(ImportCheck.startReply(imports, verifyPendingImports())));
    }
  }

  private ImportVerdict createVerdict(List<HybridTimestamp> imports) {
    boolean canVerify = canVerifyImports(imports);
    return new ImportVerdict(
        canVerify ? coverImports(imports) : server.log().readClock(),
        canVerify,
        server.sourceNames().get());
  }

  /**
   * An epoch that this service cannot verify gets no verdict, because the client would put an
   * approved epoch into the requests of all scopes.
   */
  private boolean canVerifyImports(List<HybridTimestamp> imports) {
    long reachedEpoch = server.log().readClock().epoch();
    return server.log().isKeyEnforced()
        || imports.stream().allMatch(timestamp -> timestamp.epoch() <= reachedEpoch);
  }

  /** Returns a timestamp that covers the accepted imports, and orders later writes after it. */
  private HybridTimestamp verifyPendingImports() {
    HybridTimestamp verified = coverImports(pendingImports);
    pendingImports = List.of();
    if (verified.epoch() >= verifiedImport.epoch()) {
      verifiedImport = verified;
    }
    return verified;
  }

  /** Returns a timestamp with at least the epoch of each accepted import. */
  private HybridTimestamp coverImports(List<HybridTimestamp> imports) {
    HybridTimestamp accepted =
        imports.stream()
            .filter(server.log()::verifyToken)
            .reduce(HybridTimestamp.ZERO, HybridTimestamp::max);
    // The MAC of an epoch that the service has reached was not verified, so the clock replaces it.
    HybridTimestamp clock = server.log().readClock();
    return accepted.epoch() > clock.epoch() ? accepted : clock;
  }

  private void checkProofs(FrameReader arguments, FrameWriter reply) throws IOException {
    server
        .evidence()
        .checkProofs(ProofFrame.readCheckedProofs(arguments))
        .forEach(reply::writeBoolean);
  }

  private void executeRead(long sequence, Service.Read read) {
    try {
      socket.awaitBacklogAtMost(MAX_UNSENT_BYTES);
      if (!isClosed()) {
        FrameWriter reply = Reply.startSuccess(sequence);
        read.writeReply(reply);
        sendReplies(List.of(reply));
      }
    } catch (IOException | RuntimeException | InterruptedException e) {
      sendReplies(List.of(startFailure(sequence, e)));
    }
  }

  private void sendHeartbeat() {
    if (handshake.requestsProofs() && socket.getUnwrittenBytes() == 0) {
      sendReplies(List.of(Reply.startSuccess(Reply.HEARTBEAT_SEQUENCE)));
    }
  }

  /**
   * Every reply passes through here, so each follows a proof and carries a clock that were read
   * after its data (rules 4 and 19).
   */
  void sendReplies(List<FrameWriter> replies) {
    queueReplies(replies);
    socket.flushFrames();
    if (socket.getUnwrittenBytes() > BACKLOG_BYTES) {
      backlogListener.run();
    }
  }

  /** The lock keeps each reply behind its proof, and all frames in the order of their checksums. */
  private synchronized void queueReplies(List<FrameWriter> replies) {
    WriteProof proof = server.log().readProof();
    if (handshake.requestsProofs() && proof.position() != provenPosition) {
      queueReply(
          ProofFrame.startFrame(server.evidence().signProof(proof, handshake.connectionId())),
          HybridTimestamp.ZERO);
      provenPosition = proof.position();
    }
    HybridTimestamp clock = server.log().readClock();
    replies.forEach(reply -> queueReply(reply, clock));
  }

  private void queueReply(FrameWriter reply, HybridTimestamp clock) {
    ByteBuffer frame = Reply.finishFrame(reply, clock);
    socket.queueFrame(handshake.requestsProofs() ? checksum.appendTo(reply).toFrame() : frame);
  }

  static FrameWriter startFailure(long sequence, Exception cause) {
    return Reply.startFailure(sequence, toFailure(cause));
  }

  static StandinException toFailure(Exception cause) {
    return switch (cause) {
      case StandinException failure -> failure;
      case IllegalArgumentException _ ->
          new StandinException(
              StandinException.Code.INVALID_REQUEST, String.valueOf(cause.getMessage()));
      default -> new StandinException(StandinException.Code.STORAGE_FAILURE, cause.toString());
    };
  }

  /** Includes the reads that cannot run until the client takes its replies. */
  long getUnsentBytes() {
    return isClosed() ? 0 : socket.getUnwrittenBytes() + reads.getRunnableBytes();
  }

  boolean isClientActive() {
    return receiver.isClientActive();
  }

  Handshake getHandshake() {
    return handshake;
  }

  boolean isClosed() {
    return socket.isClosed();
  }

  void close() {
    socket.close();
  }
}

package io.crosscut.standinclient;

import io.crosscut.client.CausalContext;
import io.crosscut.standinclient.wire.FrameReader;
import io.crosscut.standinclient.wire.Operation;
import io.crosscut.standinclient.wire.Reply;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A request of a {@link ServerSession} whose reply {@code scope} observes.
 *
 * @param proofVersion {@link CausalContext#getProofVersion} at the call
 */
record PendingRequest<T>(
    long callIndex,
    Operation operation,
    String stream,
    CausalContext scope,
    long proofVersion,
    ByteBuffer frame,
    Function<FrameReader, T> decoder,
    CompletableFuture<T> result) {
  PendingRequest(
      long callIndex,
      Operation operation,
      String stream,
      CausalContext scope,
      ByteBuffer frame,
      Function<FrameReader, T> decoder,
      CompletableFuture<T> result) {
    this(callIndex, operation, stream, scope, scope.getProofVersion(), frame, decoder, result);
  }

  void complete(Reply reply) {
    try {
      if (reply.failure() == null) {
        // A write that appends no record replies with position 0, and logs no dependency.
        if (operation.getKind() == Operation.Kind.WRITE && reply.fields().peekLong() > 0) {
          scope.confirmDependencies(proofVersion);
        }
        result.complete(decoder.apply(reply.fields()));
      } else {
        result.completeExceptionally(reply.failure());
      }
    } catch (IllegalArgumentException malformedReply) {
      result.completeExceptionally(malformedReply);
    }
  }
}

package io.crosscut.standinclient;

import io.crosscut.client.CausalContext;
import io.crosscut.standinclient.wire.FrameReader;
import io.crosscut.standinclient.wire.Operation;
import io.crosscut.standinclient.wire.Reply;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A request of a {@link ServerSession} whose reply {@code scope} observes. */
record PendingRequest<T>(
    long callIndex,
    Operation operation,
    String stream,
    CausalContext scope,
    ByteBuffer frame,
    Function<FrameReader, T> decoder,
    CompletableFuture<T> result) {
  void complete(Reply reply) {
    try {
      if (reply.failure() == null) {
        result.complete(decoder.apply(reply.fields()));
      } else {
        result.completeExceptionally(reply.failure());
      }
    } catch (IllegalArgumentException malformedReply) {
      result.completeExceptionally(malformedReply);
    }
  }
}

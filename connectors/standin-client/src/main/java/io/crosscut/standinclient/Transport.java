package io.crosscut.standinclient;

import io.crosscut.client.CausalContext;
import io.crosscut.standinclient.wire.FrameReader;
import io.crosscut.standinclient.wire.FrameWriter;
import io.crosscut.standinclient.wire.Operation;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Sends the requests of one client or scope, whose replies {@code context} observes. */
record Transport(SessionPool sessions, CausalContext context) {
  ServiceDirectory getDirectory() {
    return sessions.getDirectory();
  }

  <T> CompletableFuture<T> sendRequest(
      Operation operation,
      String stream,
      Consumer<FrameWriter> argumentWriter,
      Function<FrameReader, T> decoder) {
    return sessions
        .getSession(stream)
        .sendRequest(context, operation, stream, argumentWriter, decoder);
  }

  CompletableFuture<WriteResult> sendWrite(
      Operation operation, String stream, Consumer<FrameWriter> argumentWriter) {
    return sendRequest(
        operation, stream, argumentWriter, reply -> new WriteResult(stream, reply.readLong()));
  }
}

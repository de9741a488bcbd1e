package io.crosscut.standinclient;

import io.crosscut.standinclient.wire.FrameLoop;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The threads that serve the connections of all clients in this process. They start on first use.
 */
final class SharedLoops {
  private static final int LOOP_COUNT =
      Math.max(1, Math.min(4, Runtime.getRuntime().availableProcessors() / 4));
  private static final Queue<FrameLoop> LOOPS = new ArrayDeque<>();

  private static @Nullable FrameLoop verificationLoop;

  /** Chooses the loop of a new connection. */
  @FunctionalInterface
  interface Selector {
    FrameLoop selectLoop() throws IOException;
  }

  private SharedLoops() {}

  /** Returns the loop of {@link ServiceImportVerifier}, which runs no application's callback. */
  static synchronized FrameLoop getVerificationLoop() throws IOException {
    if (verificationLoop == null) {
      verificationLoop = new FrameLoop("standin-client-imports");
    }
    return verificationLoop;
  }

  /** Returns the loops round robin. */
  static synchronized FrameLoop selectLoop() throws IOException {
    FrameLoop loop =
        LOOPS.size() < LOOP_COUNT
            ? new FrameLoop("standin-client-io-" + LOOPS.size())
            : LOOPS.remove();
    LOOPS.add(loop);
    return loop;
  }
}

package io.crosscut.standinclient;

import io.crosscut.standinclient.wire.FrameLoop;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The threads that serve the connections of all clients in this process. They start on first use.
 */
final class SharedLoops {
  private static final int LOOP_COUNT =
      Math.max(1, Math.min(4, Runtime.getRuntime().availableProcessors() / 4));
  private static final Queue<FrameLoop> LOOPS = new ArrayDeque<>();

  private SharedLoops() {}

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

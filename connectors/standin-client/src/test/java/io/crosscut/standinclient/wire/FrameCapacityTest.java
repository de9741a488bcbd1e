package io.crosscut.standinclient.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import org.junit.jupiter.api.Test;

final class FrameCapacityTest {
  /** A server limits its unsent replies by {@link FrameChannel#getUnwrittenBytes}. */
  @Test
  void unwrittenBytesBoundTheHeapOfQueuedFrames() throws IOException {
    ByteBuffer frame =
        Reply.startSuccess(1)
            .writeValue(new byte[530_000])
            .writeBoolean(false)
            .writeLong(0)
            .writeLong(1)
            .toFrame();
    try (FrameLoop loop = new FrameLoop("test-loop");
        FrameChannel channel = new FrameChannel(loop, SocketChannel.open())) {
      channel.queueFrame(frame);

      assertThat((long) frame.capacity())
          .as("heap bytes of a queued frame")
          .isLessThan(channel.getUnwrittenBytes() * 5 / 4);
    }
  }
}

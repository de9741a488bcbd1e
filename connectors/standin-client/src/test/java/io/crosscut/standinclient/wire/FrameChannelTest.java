package io.crosscut.standinclient.wire;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FrameChannelTest {
  private FrameLoop loop;
  private FrameChannel channel;
  private FrameSocket peer;

  @BeforeEach
  void connectPeer() throws IOException {
    loop = new FrameLoop("test-io");
    openChannel();
  }

  private void openChannel() throws IOException {
    try (ServerSocketChannel listener =
        ServerSocketChannel.open()
            .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      channel = new FrameChannel(loop, SocketChannel.open(listener.getLocalAddress()));
      peer = new FrameSocket(listener.accept().socket());
    }
  }

  @AfterEach
  void closeSockets() throws IOException {
    peer.close();
    channel.close();
    loop.close();
  }

  @Test
  void framesBeyondTheSocketBufferArriveInOrderOnceThePeerReads() throws Exception {
    for (int index = 0; index < 400; index++) {
      channel.sendFrame(createFrame(index, index * 400));
    }
    assertThat(channel.getUnwrittenBytes()).isPositive();

    for (int index = 0; index < 400; index++) {
      FrameReader frame = peer.readFrame();
      assertThat(frame.readInt()).isEqualTo(index);
      assertThat(frame.readValue()).hasSize(index * 400);
    }
    channel.awaitBacklogAtMost(0);
  }

  @Test
  void handlerThatDeclinesGetsNoFrameUntilTheNextCall() throws Exception {
    List<Integer> indexes = new CopyOnWriteArrayList<>();
    FrameChannel.Handler handler = frame -> indexes.add(frame.readInt()) && indexes.size() != 2;
    Future<Void> reception = channel.receiveFrames(handler);
    peer.sendFrames(List.of(createFrame(0, 0), createFrame(1, 0), createFrame(2, 0)));
    reception.get(30, SECONDS);
    assertThat(indexes).containsExactly(0, 1);

    peer.close();
    assertThatThrownBy(() -> channel.receiveFrames(handler).get(30, SECONDS))
        .hasCauseInstanceOf(EOFException.class);
    assertThat(indexes).containsExactly(0, 1, 2);
    assertThat(channel.isClosed()).isTrue();
  }

  @Test
  void oversizedFrameClosesTheChannel() throws Exception {
    Future<Void> reception = channel.receiveFrames(frame -> true);
    peer.sendFrames(
        List.of(ByteBuffer.allocate(Integer.BYTES).putInt(0, Limits.MAX_FRAME_BYTES + 1)));
    assertThatThrownBy(() -> reception.get(30, SECONDS)).hasMessageContaining("frame length");
  }

  @Test
  void fullHeapClosesOneChannelAndKeepsTheLoop() throws Exception {
    Future<Void> failed =
        channel.receiveFrames(
            frame -> {
              throw new OutOfMemoryError("injected");
            });
    peer.sendFrames(List.of(createFrame(0, 0)));
    assertThatThrownBy(() -> failed.get(30, SECONDS)).hasCauseInstanceOf(OutOfMemoryError.class);

    peer.close();
    openChannel();
    Future<Void> reception = channel.receiveFrames(frame -> frame.readInt() != 1);
    peer.sendFrames(List.of(createFrame(1, 0)));
    assertThat(reception).succeedsWithin(30, SECONDS);
  }

  private static ByteBuffer createFrame(int index, int valueBytes) {
    return new FrameWriter().writeInt(index).writeValue(new byte[valueBytes]).toFrame();
  }
}

package io.crosscut.protocol.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.crosscut.platform.TcpState;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(30)
final class TcpInfoTest {
  private static final int BYTE_COUNT = 32 << 20;

  @Test
  void decodesTheStateOfABlockedAndThenDrainedSocket() throws Exception {
    EventLoopGroup group = NettyTransport.createEventLoopGroup("test", 1);
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Channel channel =
          new Bootstrap()
              .group(group)
              .channel(NettyTransport.getSocketChannelClass())
              .handler(new ChannelInboundHandlerAdapter())
              .connect(server.getLocalSocketAddress())
              .sync()
              .channel();
      assumeTrue(TcpInfo.readState(channel).isPresent(), "this platform has no TCP_INFO");
      assertThat(TcpInfo.trySetCongestionControl(channel, "reno")).isTrue();
      assertThat(TcpInfo.trySetCongestionControl(channel, "absent")).isFalse();
      var write = channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[BYTE_COUNT]));
      while (TcpInfo.readState(channel).orElseThrow().unsentBytes() == 0) {
        Thread.sleep(1);
      }
      try (Socket accepted = server.accept()) {
        accepted.getInputStream().skipNBytes(BYTE_COUNT);
        write.sync();
        while (TcpInfo.readState(channel).orElseThrow().inFlightBytes() > 0) {
          Thread.sleep(1);
        }
        TcpState state = TcpInfo.readState(channel).orElseThrow();
        // The SYN counts as one byte.
        assertThat(state.acknowledgedBytes()).isEqualTo(BYTE_COUNT + 1);
        assertThat(state.unsentBytes()).isZero();
        assertThat(state.roundTripNanos()).isBetween(1L, SECONDS.toNanos(1));
      }
      channel.close().sync();
      assertThat(TcpInfo.readState(channel)).isEmpty();
      // The kernel gives a new socket the lowest free descriptor, which the closed one had.
      try (Socket _ = new Socket(server.getInetAddress(), server.getLocalPort());
          Socket _ = new Socket(server.getInetAddress(), server.getLocalPort())) {
        assertThat(TcpInfo.readState(channel)).isEmpty();
        assertThat(TcpInfo.trySetCongestionControl(channel, "reno")).isFalse();
      }
    } finally {
      group.shutdownGracefully(0, 1, SECONDS).sync();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "4000000, 1000000, 1e8, 2",
    "60000, 0, 1e8, 240",
    "1000000, 1000000, 1e8, 16",
    "4000000, 0, 1e6, 200"
  })
  void estimatesTheDelayFromTheWindowAndThePacingRate(
      long windowBytes, long inFlightBytes, double pacingBytesPerSecond, long expectedDelayMs) {
    TcpState state =
        new TcpState(
            windowBytes, inFlightBytes, 0, 1, pacingBytesPerSecond, MILLISECONDS.toNanos(80));
    assertThat(Math.round(state.estimateSendDelayNanos(200_000) / 1e6)).isEqualTo(expectedDelayMs);
  }
}

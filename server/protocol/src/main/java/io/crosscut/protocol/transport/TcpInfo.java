package io.crosscut.protocol.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.crosscut.platform.TcpState;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;

/**
 * Reads Linux's {@code struct tcp_info}, of which Netty decodes only the oldest fields, and selects
 * the congestion control.
 */
final class TcpInfo {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;
  private static final int TCP_CONGESTION = 13;
  private static final int SND_MSS_OFFSET = 16;
  private static final int UNACKED_OFFSET = 24;
  private static final int MIN_RTT_OFFSET = 148;
  private static final int SND_CWND_OFFSET = 80;
  private static final int PACING_RATE_OFFSET = 104;
  private static final int BYTES_ACKED_OFFSET = 120;
  private static final int NOTSENT_BYTES_OFFSET = 144;
  private static final int SND_WND_OFFSET = 228;
  private static final RawUnixChannelOption OPTION =
      new RawUnixChannelOption("TCP_INFO", IPPROTO_TCP, TCP_INFO, SND_WND_OFFSET + Integer.BYTES);

  private TcpInfo() {}

  /**
   * Returns false if the kernel lacks the congestion control {@code name}, or does not allow it.
   * Call it on the thread of {@code channel}, which alone closes its descriptor.
   */
  static boolean trySetCongestionControl(Channel channel, String name) {
    byte[] bytes = name.getBytes(UTF_8);
    try {
      return channel.isOpen()
          && channel
              .config()
              .setOption(
                  new RawUnixChannelOption(
                      "TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, bytes.length),
                  ByteBuffer.wrap(bytes));
    } catch (ChannelException refused) {
      return false;
    }
  }

  /** Empty if {@code channel} is closed, does not use epoll, or its kernel lacks the fields. */
  static Optional<TcpState> readState(Channel channel) {
    try {
      return Optional.ofNullable(channel.config().getOption(OPTION))
          // Netty marks a channel as closed before it frees the descriptor, which it goes on using.
          // If it is still open after the call, no other socket can have had that descriptor.
          .filter(_ -> channel.isOpen())
          .map(info -> info.order(ByteOrder.nativeOrder()))
          .filter(info -> info.getLong(BYTES_ACKED_OFFSET) > 0)
          .map(TcpInfo::decodeState);
    } catch (ChannelException closed) {
      return Optional.empty();
    }
  }

  private static TcpState decodeState(ByteBuffer info) {
    long segmentBytes = info.getInt(SND_MSS_OFFSET);
    long windowBytes =
        Math.min(segmentBytes * info.getInt(SND_CWND_OFFSET), info.getInt(SND_WND_OFFSET));
    long pacingRate = info.getLong(PACING_RATE_OFFSET);
    return new TcpState(
        Math.max(windowBytes, segmentBytes),
        segmentBytes * info.getInt(UNACKED_OFFSET),
        info.getInt(NOTSENT_BYTES_OFFSET),
        info.getLong(BYTES_ACKED_OFFSET),
        pacingRate > 0 ? (double) pacingRate : Double.POSITIVE_INFINITY,
        MICROSECONDS.toNanos(info.getInt(MIN_RTT_OFFSET)));
  }
}

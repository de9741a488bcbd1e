package io.crosscut.standby.wait;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpContent;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Bounds the request bodies of all connections of one event loop. A body counts until its response
 * is sent. Beyond the limit the oldest request's connection is closed, and its caller repeats it.
 */
@ChannelHandler.Sharable
final class RequestBudget extends ChannelDuplexHandler {
  static final long MAX_BYTES = 16 << 20;

  private final SequencedMap<Channel, Long> bytesByChannel = new LinkedHashMap<>();
  private long totalBytes;

  @Override
  public void channelRead(ChannelHandlerContext context, Object part) {
    if (part instanceof HttpContent body && context.channel().isOpen()) {
      long byteCount = body.content().readableBytes();
      bytesByChannel.merge(context.channel(), byteCount, Long::sum);
      totalBytes += byteCount;
    }
    context.fireChannelRead(part);
    while (totalBytes > MAX_BYTES) {
      Channel oldest = bytesByChannel.firstEntry().getKey();
      releaseBytes(oldest);
      var _ = oldest.close();
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object response, ChannelPromise promise) {
    var _ = context.write(response, promise).addListener(_ -> releaseBytes(context.channel()));
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    releaseBytes(context.channel());
    context.fireChannelInactive();
  }

  private void releaseBytes(Channel channel) {
    Long byteCount = bytesByChannel.remove(channel);
    totalBytes -= byteCount == null ? 0 : byteCount;
  }
}

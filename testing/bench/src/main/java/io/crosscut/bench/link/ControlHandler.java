package io.crosscut.bench.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.platform.UsageException;
import io.crosscut.platform.codec.Json;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LineBasedFrameDecoder;
import java.util.Map;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/**
 * The control protocol: each line is a {@link LinkRequest} in JSON, and is answered by a line with
 * a {@link LinkStatus} or with {@code {"error": "..."}}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class ControlHandler extends SimpleChannelInboundHandler<ByteBuf> {
  static final String ERROR_KEY = "error";

  private static final int MAX_LINE_BYTES = 4096;
  private static final ObjectReader REQUEST_READER =
      Json.MAPPER
          .readerFor(LinkRequest.class)
          .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private final Function<LinkRequest, LinkStatus> emulator;

  private ControlHandler(Function<LinkRequest, LinkStatus> emulator) {
    this.emulator = emulator;
  }

  static void attachTo(Channel channel, Function<LinkRequest, LinkStatus> emulator) {
    channel
        .pipeline()
        .addLast(
            new LineBasedFrameDecoder(MAX_LINE_BYTES, true, true), new ControlHandler(emulator));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf line) {
    Object reply;
    try {
      reply = emulator.apply(REQUEST_READER.readValue(line.toString(UTF_8)));
    } catch (JacksonException e) {
      reply = Map.of(ERROR_KEY, "invalid request: " + e.getOriginalMessage());
    } catch (UsageException e) {
      reply = Map.of(ERROR_KEY, String.valueOf(e.getMessage()));
    }
    context.writeAndFlush(
        ByteBufUtil.writeUtf8(context.alloc(), Json.MAPPER.writeValueAsString(reply) + "\n"));
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(context.channel().isWritable());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}

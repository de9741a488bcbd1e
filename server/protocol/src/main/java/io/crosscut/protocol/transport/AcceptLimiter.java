package io.crosscut.protocol.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.Optional;

/** Applies a {@link ConnectionBudget} in the pipeline of a listening socket. */
@SuppressWarnings("FutureReturnValueIgnored") // addListener returns its receiver.
final class AcceptLimiter extends ChannelInboundHandlerAdapter {
  private final ConnectionBudget<Channel> budget;

  AcceptLimiter(ConnectionBudget<Channel> budget) {
    this.budget = budget;
  }

  /** Exempts an accepted {@code channel} from replacement. */
  static void markIdentified(Channel channel) {
    AcceptLimiter limiter = channel.parent().pipeline().get(AcceptLimiter.class);
    if (limiter != null) {
      limiter.budget.markIdentified(channel);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel channel = (Channel) accepted;
    channel.pipeline().addLast(new FirstReadHandler());
    Optional<Channel> replaced = budget.addConnection(channel);
    context.fireChannelRead(channel);
    replaced.ifPresent(AcceptLimiter::closeChannel);
    channel
        .closeFuture()
        .addListener(
            _ -> {
              budget.removeConnection(channel);
              if (context.channel().isOpen()) {
                context.executor().execute(() -> updateAccepting(context));
              }
            });
    updateAccepting(context);
  }

  /** The task follows the registration, which adds the channel's handlers. */
  private static void closeChannel(Channel channel) {
    channel.eventLoop().execute(() -> NettyTransport.closeSocket(channel));
  }

  private void updateAccepting(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(!budget.isExceeded());
  }

  private final class FirstReadHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      budget.markActive(context.channel());
      context.pipeline().remove(this);
      context.fireChannelRead(bytes);
    }
  }
}

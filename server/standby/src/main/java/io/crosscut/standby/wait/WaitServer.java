package io.crosscut.standby.wait;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.wait.TokenWaiter;
import io.crosscut.client.CausalToken;
import io.crosscut.client.wait.WaitResult;
import io.crosscut.platform.Address;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.tls.Credentials;
import io.crosscut.protocol.transport.ConnectionBudget;
import io.crosscut.protocol.transport.NettyTransport;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A standby's HTTPS endpoint at its {@code wait_address}. It presents the standby's certificate,
 * because a forged answer could release a payout. Callers need none: they learn only whether the
 * writes of their tokens are saved.
 */
public final class WaitServer {

  private static final int MAX_CONNECTION_COUNT = 2048;
  private static final int IDLE_TIMEOUT_S = 300;
  private static final int MAX_REQUEST_LINE_BYTES = CausalToken.MAX_ENCODED_LENGTH + 256;

  private final EventLoopGroup loop = NettyTransport.createEventLoopGroup("wait-server", 1);
  private final RequestBudget requestBudget = new RequestBudget();
  private final String name;

  /** Created for the first caller, so that an unused endpoint connects to no peer. */
  private @Nullable TokenWaiter waiter;

  private ClusterConfig config;
  private Credentials credentials;

  private WaitServer(ClusterConfig config, String name, Address address) {
    this.config = config;
    this.name = name;
    credentials = Credentials.loadNode(config, name);
    ChannelFuture binding =
        NettyTransport.bindServer(
                NettyTransport.createServer(
                    loop,
                    address,
                    Math.min(MAX_CONNECTION_COUNT, ConnectionBudget.readFileLimit() / 8)),
                address,
                this::acceptConnection)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new UsageException(
          "cannot listen on wait_address "
              + address
              + " ("
              + binding.cause()
              + "); free that address or change it");
    }
    // Also without callers, so that a rotated key is loaded before its file can become invalid.
    var _ = loop.scheduleWithFixedDelay(this::reloadCredentials, 1, 1, SECONDS);
  }

  /**
   * Serves the {@code wait_address} of the standby {@code name}, if any, until the process ends.
   *
   * @return the receiver of edited configurations, which can add replica groups
   */
  public static Consumer<ClusterConfig> startIfConfigured(ClusterConfig config, String name) {
    Address address = config.getStandby(name).waitAddress();
    return address == null ? _ -> {} : new WaitServer(config, name, address)::updateConfig;
  }

  private void updateConfig(ClusterConfig edited) {
    loop.execute(
        () -> {
          config = edited;
          if (waiter != null) {
            waiter.updateConfig(edited);
          }
        });
  }

  private void reloadCredentials() {
    credentials = credentials.reloadValidFiles();
  }

  private void acceptConnection(Channel channel) {
    reloadCredentials();
    if (waiter == null) {
      waiter =
          new TokenWaiter(
              CatalogClient.connectAsStandby(config, name, credentials), config.clusterId());
    }
    SslHandler tls = credentials.createHandler(channel.alloc(), false);
    tls.engine().setNeedClientAuth(false);
    channel
        .pipeline()
        .addLast(
            tls,
            new HttpServerCodec(
                new HttpDecoderConfig().setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)),
            requestBudget,
            new HttpObjectAggregator(WaitResult.MAX_BATCH_BYTES),
            new ReadTimeoutHandler(IDLE_TIMEOUT_S),
            new WaitRequestHandler(waiter));
  }
}

package io.crosscut.protocol.epoch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Message;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.CoordinatorConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.message.EpochProtocol.OpenRelay;
import io.crosscut.protocol.message.EpochProtocol.RelayedMessage;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.TopologyProtocol.ChangeTopology;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.session.Endpoint;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An agent's connection to one coordinator. While that is down and no epoch arrives, the catalog
 * standbys are tried in turn as a relay. See journal/kb82-relayed-subscription.md.
 */
final class CoordinatorLink {
  private static final long CONNECT_TIMEOUT_NANOS = MILLISECONDS.toNanos(250);
  private static final long RELAY_IDLE_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** Each new dialer logs its refusal, and the standbys refuse an ended timeline for ever. */
  private static final long REFUSED_RELAY_TIMEOUT_NANOS = SECONDS.toNanos(60);

  private final Platform platform;
  private final ClusterConfig config;
  private final Hello hello;
  private final String coordinator;
  private final Function<Consumer<Message>, Dialer.Listener> listenerFactory;
  private final Dialer dialer;
  private @Nullable Relay relay;
  private int nextStandbyIndex;
  private long disconnectedAtNanos;

  /**
   * Starts to connect.
   *
   * @param listenerFactory creates the listener of a direct or relayed connection from its sender
   */
  CoordinatorLink(
      Platform platform,
      ClusterConfig config,
      Hello hello,
      CoordinatorConfig coordinator,
      Function<Consumer<Message>, Dialer.Listener> listenerFactory) {
    this.platform = platform;
    this.config = config;
    this.hello = hello;
    this.coordinator = coordinator.name();
    this.listenerFactory = listenerFactory;
    disconnectedAtNanos = platform.clock().getMonotonicNanos();
    dialer =
        new Dialer(
            platform,
            Endpoint.ofCoordinator(coordinator.name(), coordinator.address()),
            hello,
            listenerFactory.apply(this::sendDirectly));
  }

  void sendMessage(Message message) {
    sendDirectly(message);
    if (relay != null && !(message instanceof ChangeTopology)) {
      relay.sendMessage(message);
    }
  }

  /**
   * Opens, replaces or closes the relay. Call it periodically.
   *
   * @param isStalled whether the next epoch is overdue from all coordinators
   */
  void updateRelay(boolean isStalled) {
    long nowNanos = platform.clock().getMonotonicNanos();
    if (dialer.isConnected() || dialer.getRefusal().isPresent()) {
      disconnectedAtNanos = nowNanos;
      closeRelay();
      return;
    }
    if (relay != null && relay.isIdle(nowNanos)) {
      closeRelay();
    }
    if (relay == null && isStalled && nowNanos - disconnectedAtNanos > CONNECT_TIMEOUT_NANOS) {
      List<StandbyConfig> standbys = config.listStandbys(ClusterConfig.CATALOG_GROUP);
      relay = new Relay(standbys.get(nextStandbyIndex));
      nextStandbyIndex = (nextStandbyIndex + 1) % standbys.size();
    }
  }

  /** Discards the messages in flight. No listener receives a further event. */
  void close() {
    dialer.close();
    closeRelay();
  }

  private void sendDirectly(Message message) {
    dialer.send(message);
  }

  private void closeRelay() {
    if (relay != null) {
      relay.standby.close();
      relay = null;
    }
  }

  private final class Relay implements Dialer.Listener {
    private final Dialer standby;
    private final Dialer.Listener listener = listenerFactory.apply(this::sendMessage);
    private long receivedAtNanos = platform.clock().getMonotonicNanos();

    Relay(StandbyConfig node) {
      standby =
          new Dialer(
              platform, Endpoint.ofStandby(node.name(), node.getAddressFromPrimary()), hello, this);
    }

    void sendMessage(Message message) {
      standby.send(RelayedMessage.wrapMessage(0, message));
    }

    /** A saturated link delays the subscription and its answer by its queue. */
    boolean isIdle(long nowNanos) {
      return nowNanos - receivedAtNanos
          > (standby.getRefusal().isPresent()
              ? REFUSED_RELAY_TIMEOUT_NANOS
              : RELAY_IDLE_TIMEOUT_NANOS
                  + config.getEpochInterval().toNanos()
                  + 4 * standby.getRoundTripNanos());
    }

    @Override
    public void onConnected() {
      standby.send(new OpenRelay(0, coordinator));
      listener.onConnected();
    }

    @Override
    public void onMessage(Message message) {
      if (message instanceof RelayedMessage relayed) {
        receivedAtNanos = platform.clock().getMonotonicNanos();
        relayed
            .decodeContent()
            .ifPresentOrElse(listener::onMessage, CoordinatorLink.this::closeRelay);
      }
    }
  }
}

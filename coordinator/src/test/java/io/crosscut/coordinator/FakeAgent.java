package io.crosscut.coordinator;

import io.crosscut.core.config.ClusterConfig;
import io.crosscut.core.config.NodeConfig;
import io.crosscut.core.config.Role;
import io.crosscut.core.net.Dialer;
import io.crosscut.core.net.Endpoint;
import io.crosscut.core.platform.Platform;
import io.crosscut.core.protocol.EpochProtocol.EpochsOpened;
import io.crosscut.core.protocol.EpochProtocol.SubscribeEpochs;
import io.crosscut.core.protocol.EpochRecord;
import io.crosscut.core.protocol.Message;
import io.crosscut.core.protocol.SessionProtocol.Hello;
import java.util.function.Consumer;

/** Subscribes to all coordinators, and passes every record that it receives to a listener. */
final class FakeAgent {
  private long highestEpoch;

  long getHighestEpoch() {
    return highestEpoch;
  }

  void start(Platform platform, ClusterConfig config, String name, Consumer<EpochRecord> listener) {
    for (NodeConfig.CoordinatorConfig coordinator : config.coordinators()) {
      new Subscriber(
          platform,
          Endpoint.ofCoordinator(coordinator.name(), coordinator.address()),
          Hello.create(config, Role.AGENT, name),
          listener);
    }
  }

  private final class Subscriber implements Dialer.Listener {
    private final Dialer dialer;
    private final Consumer<EpochRecord> listener;

    Subscriber(
        Platform platform, Endpoint coordinator, Hello hello, Consumer<EpochRecord> listener) {
      this.listener = listener;
      dialer = new Dialer(platform, coordinator, hello, this);
    }

    @Override
    public void onConnected() {
      dialer.send(new SubscribeEpochs(highestEpoch + 1, highestEpoch));
    }

    @Override
    public void onMessage(Message message) {
      for (EpochRecord record : ((EpochsOpened) message).records()) {
        listener.accept(record);
        highestEpoch = Math.max(highestEpoch, record.epoch());
      }
    }
  }
}

package io.crosscut.coordinator;

import io.crosscut.connector.source.EpochKey;
import io.crosscut.platform.Address;
import io.crosscut.platform.Connection;
import io.crosscut.platform.ConnectionHandler;
import io.crosscut.platform.ForwardingConnectionHandler;
import io.crosscut.platform.Message;
import io.crosscut.platform.Network;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.epoch.EpochFeed;
import io.crosscut.protocol.message.EpochProtocol.EpochsOpened;
import io.crosscut.protocol.message.EpochRecord;
import io.crosscut.protocol.topology.Topology;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Runs the production subscription, and passes every record that arrives from any coordinator to a
 * listener, including duplicates.
 */
final class FakeAgent implements EpochFeed.Listener {
  EpochFeed feed;
  Topology topology = Topology.NONE;
  long sourceEpoch;
  EpochKey epochKey;
  boolean isServiceUpgraded = true;

  private long highestEpoch;

  long getHighestEpoch() {
    return highestEpoch;
  }

  void start(Platform platform, ClusterConfig config, String name, Consumer<EpochRecord> listener) {
    Network network =
        new Network() {
          @Override
          public void listen(Address address, ConnectionHandler handler) {
            throw new AssertionError("an agent does not listen");
          }

          @Override
          public void connect(Address address, ConnectionHandler handler) {
            platform.network().connect(address, new RecordObserver(handler, listener));
          }
        };
    feed =
        new EpochFeed(
            new Platform(
                platform.clock(), platform.loop(), network, platform.disk(), platform.random()),
            config,
            config.getAgent(name),
            Math.max(0, highestEpoch - 1),
            this);
  }

  @Override
  public void readSourceEpoch(LongConsumer callback) {
    callback.accept(Math.max(sourceEpoch, highestEpoch));
  }

  @Override
  public void installKey(EpochKey key, Consumer<Boolean> callback) {
    epochKey = key;
    callback.accept(isServiceUpgraded);
  }

  @Override
  public void onTopology(Topology newTopology) {
    topology = newTopology;
  }

  @Override
  public void onRecords(List<EpochRecord> records) {
    if (records.getLast().topologyEpoch() > topology.epoch()) {
      throw new AssertionError(records.getLast() + " precedes its topology");
    }
  }

  private final class RecordObserver extends ForwardingConnectionHandler {
    private final Consumer<EpochRecord> listener;

    RecordObserver(ConnectionHandler delegate, Consumer<EpochRecord> listener) {
      super(delegate);
      this.listener = listener;
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      if (message instanceof EpochsOpened(List<EpochRecord> records)) {
        for (EpochRecord record : records) {
          listener.accept(record);
          highestEpoch = Math.max(highestEpoch, record.epoch());
        }
      }
      super.onMessage(connection, message);
    }
  }
}

package io.crosscut.coordinator;

import io.crosscut.platform.Connection;
import io.crosscut.platform.Message;
import io.crosscut.protocol.message.TopologyProtocol.ChangeTopology;
import io.crosscut.protocol.message.TopologyProtocol.TopologyUpdate;
import io.crosscut.protocol.session.Acceptor;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.protocol.topology.TopologyChange.RequestReseed;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Shows operators the leader's topology, and receives their changes. A deposed leader's topology
 * may be outdated, so an operator receives none until an epoch commits that was proposed after it
 * connected.
 */
final class OperatorSessions {
  /**
   * The first commit can be of an earlier proposal. The next epoch is proposed after that commit.
   */
  private static final int CONFIRMING_COMMIT_COUNT = 2;

  private static final class SessionState {
    long commitCount;
    Topology sentTopology = Topology.NONE;
  }

  private final BiConsumer<TopologyChange, Connection> changeListener;
  private final Map<Connection, SessionState> sessions = new LinkedHashMap<>();
  private long lastEpoch;

  OperatorSessions(BiConsumer<TopologyChange, Connection> changeListener) {
    this.changeListener = changeListener;
  }

  /** Sets what operators see. A follower may lag, so it passes {@link Topology#NONE}. */
  void publishTopology(Topology committed, long committedEpoch) {
    boolean hasNewEpoch = committedEpoch != lastEpoch;
    lastEpoch = committedEpoch;
    if (!hasNewEpoch || committed.equals(Topology.NONE)) {
      return;
    }
    sessions.forEach(
        (connection, session) -> {
          session.commitCount++;
          if (session.commitCount >= CONFIRMING_COMMIT_COUNT
              && !committed.equals(session.sentTopology)) {
            session.sentTopology = committed;
            connection.send(new TopologyUpdate(committed));
          }
        });
  }

  Acceptor.Session openSession(Connection connection) {
    sessions.put(connection, new SessionState());
    return new Acceptor.Session() {
      @Override
      public void onMessage(Message message) {
        if (message instanceof ChangeTopology(TopologyChange change)
            && (change instanceof DefineSources || change instanceof RequestReseed)) {
          changeListener.accept(change, connection);
        }
      }

      @Override
      public void onClose() {
        sessions.remove(connection);
      }
    };
  }
}

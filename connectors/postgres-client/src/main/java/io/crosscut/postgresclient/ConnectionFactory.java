package io.crosscut.postgresclient;

import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.externalclient.StreamIds;
import io.crosscut.externalclient.WriteDestination;
import io.crosscut.postgresclient.WalIdentity.PrecedingCommit;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.postgresql.core.BaseConnection;

/** Wraps connections, and asks each physical connection only once for its server's identity. */
final class ConnectionFactory {
  private record Server(WalIdentity identity, WriteDestination destination, Lock lock) {}

  private final Supplier<DependencyContext> contexts;
  private final Map<BaseConnection, Server> servers =
      Collections.synchronizedMap(new WeakHashMap<>());

  ConnectionFactory(Supplier<DependencyContext> contexts) {
    this.contexts = contexts;
  }

  /** Closes {@code connection} if it fails. */
  Connection wrapConnection(Connection connection) throws SQLException {
    try {
      return new ConnectionProxy(connection, createTracker(connection)).getProxy();
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  TransactionTracker createTracker(Connection connection) throws SQLException {
    BaseConnection physicalConnection = connection.unwrap(BaseConnection.class);
    DriverSession session = new DriverSession(physicalConnection);
    Server server = servers.get(physicalConnection);
    if (server == null) {
      server = identifyServer(session);
      servers.put(physicalConnection, server);
    }
    return new TransactionTracker(
        session, server.identity, server.destination, server.lock, contexts);
  }

  /** Clones share a stream id, and only some may be backed up, so a destination is one run. */
  private static Server identifyServer(DriverSession session) throws SQLException {
    DriverSession.Reply reply = session.execute(WalIdentity.QUERY, WalIdentity.POSITION_QUERY);
    reply.requireSuccess();
    WalIdentity identity = WalIdentity.parseRow(reply.getFirstRow());
    long streamId = identity.streamId();
    long runId = getRunId(identity.parsePosition(reply.getLastRow(), PrecedingCommit.NONE));
    return new Server(
        identity,
        new WriteDestination(
            StreamIds.computeStreamId(
                "postgres-run", Long.toString(streamId), Long.toString(runId)),
            dependency ->
                dependency instanceof PositionDependency position
                    && position.streamId() == streamId
                    && getRunId(position) == runId),
        new ReentrantLock());
  }

  private static long getRunId(PositionDependency position) {
    return WalHistory.decodeHistory(position.history()).runId();
  }
}

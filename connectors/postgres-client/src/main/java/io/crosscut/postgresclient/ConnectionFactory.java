package io.crosscut.postgresclient;

import io.crosscut.externalclient.DependencyContext;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Supplier;
import org.postgresql.core.BaseConnection;

/** Wraps connections, and asks each physical connection only once for its server's identity. */
final class ConnectionFactory {
  private final Supplier<DependencyContext> contexts;
  private final Map<BaseConnection, WalIdentity> identities =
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
    WalIdentity identity = identities.get(physicalConnection);
    if (identity == null) {
      identity = WalIdentity.parseRow(session.execute(WalIdentity.QUERY).getLastRow());
      identities.put(physicalConnection, identity);
    }
    return new TransactionTracker(session, identity, contexts);
  }
}

package io.crosscut.postgresclient;

import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.PGNotification;
import org.postgresql.core.BaseConnection;

/**
 * Tracks {@link PGConnection}. Applications also cast it to the driver's wider interface, whose own
 * methods lead to replies that the wrapper does not see.
 */
final class DriverConnectionProxy extends JdbcProxy<BaseConnection> {
  /** The methods of {@link PGConnection} that reveal no data and return no way to the server. */
  static final Set<String> LOCAL_METHOD_NAMES =
      Set.of(
          "addDataType",
          "cancelQuery",
          "createArrayOf",
          "escapeIdentifier",
          "escapeLiteral",
          "getAdaptiveFetch",
          "getAutosave",
          "getBackendPID",
          "getDefaultFetchSize",
          "getParameterStatus",
          "getParameterStatuses",
          "getPreferQueryMode",
          "getPrepareThreshold",
          "getQueryTimeout",
          "hashCode",
          "setAdaptiveFetch",
          "setAutosave",
          "setDefaultFetchSize",
          "setPrepareThreshold",
          "setQueryTimeout",
          "toString");

  private final ConnectionProxy connection;

  DriverConnectionProxy(BaseConnection delegate, ConnectionProxy connection) {
    super(BaseConnection.class, delegate, connection.tracker);
    this.connection = connection;
  }

  @Override
  public @Nullable Object invoke(Object self, Method method, Object @Nullable [] arguments)
      throws SQLException {
    return method.getDeclaringClass() == Connection.class
        ? connection.invoke(connection.getProxy(), method, arguments)
        : super.invoke(self, method, arguments);
  }

  @Override
  @Nullable Object interceptCall(
      String methodName, Object[] arguments, TransactionTracker.Operation forward)
      throws SQLException {
    if (methodName.equals("getCopyAPI")) {
      return new TrackingCopyManager(delegate, tracker);
    }
    if (methodName.equals("getNotifications")) {
      Object result = forward.run();
      if (result instanceof PGNotification[] notifications && notifications.length > 0) {
        tracker.recordNotification();
      }
      return result;
    }
    if (!LOCAL_METHOD_NAMES.contains(methodName)) {
      tracker.recordOmission();
    }
    return forward.run();
  }
}

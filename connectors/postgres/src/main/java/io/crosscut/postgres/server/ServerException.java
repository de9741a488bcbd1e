package io.crosscut.postgres.server;

import io.crosscut.platform.Address;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Objects;

/** An error from a server, or of the connection to it. */
public final class ServerException extends IOException {
  private final String sqlState;

  ServerException(Address address, String sqlState, String message) {
    super("PostgreSQL at " + address + ": " + message);
    this.sqlState = sqlState;
  }

  static ServerException wrapException(Address address, SQLException cause) {
    ServerException exception =
        new ServerException(
            address,
            Objects.requireNonNullElse(cause.getSQLState(), ""),
            cause.getMessage() + (cause.getCause() == null ? "" : " (" + cause.getCause() + ")"));
    exception.initCause(cause);
    return exception;
  }

  /** Returns whether the server has refused the role, its credentials or its privileges. */
  boolean isAccessDenied() {
    return sqlState.startsWith("28") || sqlState.equals("42501");
  }

  boolean isMissingFile() {
    return sqlState.equals("58P01");
  }

  boolean isCorruptData() {
    return sqlState.equals("XX001");
  }
}

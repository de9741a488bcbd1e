package io.crosscut.postgres.server;

import io.crosscut.platform.Address;
import java.io.Closeable;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A connection in autocommit mode, whose values are text. A null value is an empty string. */
public final class SqlConnection implements Closeable {
  private final Connection connection;
  private final Address address;

  SqlConnection(Connection connection, Address address) {
    this.connection = connection;
    this.address = address;
  }

  public Address getAddress() {
    return address;
  }

  public List<List<String>> queryRows(String sql, String... parameters) throws IOException {
    return runQuery(false, sql, parameters);
  }

  /** Runs a query that yields one row. */
  public List<String> queryRow(String sql, String... parameters) throws IOException {
    return queryRows(sql, parameters).getFirst();
  }

  /**
   * Runs a query that writes and yields one row. If its wait for a synchronous replica is canceled,
   * the server reports success with a warning, so any warning is an error.
   */
  List<String> commitRow(String sql, String... parameters) throws IOException {
    return runQuery(true, sql, parameters).getFirst();
  }

  private List<List<String>> runQuery(boolean rejectsWarnings, String sql, String... parameters)
      throws IOException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setString(index + 1, parameters[index]);
      }
      List<List<String>> rows = new ArrayList<>();
      try (ResultSet result = statement.executeQuery()) {
        while (result.next()) {
          List<String> row = new ArrayList<>();
          for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
            row.add(Objects.requireNonNullElse(result.getString(column), ""));
          }
          rows.add(row);
        }
      }
      SQLWarning warning = statement.getWarnings();
      if (rejectsWarnings && warning != null) {
        throw warning;
      }
      return rows;
    } catch (SQLException e) {
      throw ServerException.wrapException(address, e);
    }
  }

  /** Closes the socket, also while another thread waits for a reply. */
  void abort() {
    try {
      connection.abort(Runnable::run);
    } catch (SQLException _) {
      // The driver throws only for a missing executor.
    }
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException _) {
      // The socket is closed anyway, and no transaction is open.
    }
  }
}

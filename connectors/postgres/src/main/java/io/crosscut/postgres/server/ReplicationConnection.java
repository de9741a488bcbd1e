package io.crosscut.postgres.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.platform.Address;
import java.io.Closeable;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;
import org.postgresql.util.ServerErrorMessage;

/**
 * Exchanges messages of the streaming replication protocol. The driver does TLS and authentication.
 * It cannot run BASE_BACKUP, which sends result sets before its copy, so this class then takes over
 * the driver's stream.
 */
public final class ReplicationConnection implements Closeable {
  static final char COPY_DATA = 'd';
  static final char DATA_ROW = 'D';
  static final char READY_FOR_QUERY = 'Z';

  /** The server sends at most 16 WAL pages, or 32 KiB of a file, in one message. */
  static final int MAX_MESSAGE_BYTES = 2 << 20;

  /** A message from the server. Its {@code body} is valid until the next one is received. */
  record Message(char type, ByteBuffer body) {
    /** Decodes a {@link #DATA_ROW}. A null value is an empty string. */
    List<String> decodeRow() {
      List<String> row = new ArrayList<>();
      for (int remaining = body.getShort(); remaining > 0; remaining--) {
        byte[] value = new byte[Math.max(0, body.getInt())];
        body.get(value);
        row.add(new String(value, UTF_8));
      }
      return row;
    }
  }

  private final Connection connection;
  private final Address address;
  private final PGStream stream;
  private byte[] buffer = new byte[0];
  private String lastWarning = "";

  ReplicationConnection(Connection connection, Address address) throws IOException {
    this.connection = connection;
    this.address = address;
    try {
      Field field = QueryExecutorBase.class.getDeclaredField("pgStream");
      field.setAccessible(true);
      stream = (PGStream) field.get(connection.unwrap(BaseConnection.class).getQueryExecutor());
    } catch (ReflectiveOperationException | SQLException e) {
      throw new IOException("this version of the PostgreSQL driver is not supported", e);
    }
  }

  void setTimeout(Duration timeout) throws IOException {
    stream.setNetworkTimeout((int) timeout.toMillis());
  }

  /** Runs a command that yields a result set. */
  List<List<String>> queryRows(String command) throws IOException {
    sendCommand(command);
    List<List<String>> rows = new ArrayList<>();
    for (Message message = receiveMessage();
        message.type != READY_FOR_QUERY;
        message = receiveMessage()) {
      if (message.type == DATA_ROW) {
        rows.add(message.decodeRow());
      }
    }
    return rows;
  }

  void sendCommand(String command) throws IOException {
    sendMessage('Q', (command + "\0").getBytes(UTF_8));
  }

  void sendMessage(char type, byte[] body) throws IOException {
    stream.sendChar(type);
    stream.sendInteger4(Integer.BYTES + body.length);
    stream.send(body);
    stream.flush();
  }

  /**
   * Throws an error message as a {@link ServerException}, after which the connection is unusable.
   */
  Message receiveMessage() throws IOException {
    char type;
    int length;
    try {
      type = (char) stream.receiveChar();
      length = stream.receiveInteger4() - Integer.BYTES;
      if (length < 0 || length > MAX_MESSAGE_BYTES) {
        throw new IOException("a message has " + length + " bytes");
      }
      if (buffer.length < length) {
        buffer = new byte[length];
      }
      stream.receive(buffer, 0, length);
    } catch (IOException e) {
      throw new ServerException(address, "", "the replication connection has failed: " + e);
    }
    if (type == 'E' || type == 'N') {
      ServerErrorMessage error = new ServerErrorMessage(new String(buffer, 0, length, UTF_8));
      if (type == 'E') {
        throw new ServerException(
            address,
            Objects.requireNonNullElse(error.getSQLState(), ""),
            error.getMessage() + lastWarning);
      }
      // Only a warning names the file that has failed its checksums.
      lastWarning = " (" + error.getMessage() + ")";
    }
    return new Message(type, ByteBuffer.wrap(buffer, 0, length));
  }

  @Override
  public void close() {
    try {
      connection.abort(Runnable::run);
    } catch (SQLException _) {
      // Only a null executor makes abort fail.
    }
  }
}

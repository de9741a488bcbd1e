package io.crosscut.bench.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.platform.Address;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.codec.Json;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import tools.jackson.databind.JsonNode;

/** A blocking, thread-safe connection to the control address of a {@link LinkEmulator}. */
public final class LinkClient implements Closeable {
  private static final int TIMEOUT_MS = 30_000;

  private final Socket socket = new Socket();
  private final BufferedReader replies;

  public LinkClient(Address controlAddress) throws IOException {
    try {
      socket.connect(controlAddress.toSocketAddress(), TIMEOUT_MS);
      socket.setSoTimeout(TIMEOUT_MS);
      socket.setTcpNoDelay(true);
      replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  public LinkStatus getStatus() throws IOException {
    return sendRequest(LinkRequest.NO_CHANGE);
  }

  /**
   * Returns the status after {@code request} has taken effect.
   *
   * @throws UsageException if a value is invalid; the link is then unchanged
   */
  public synchronized LinkStatus sendRequest(LinkRequest request) throws IOException {
    socket
        .getOutputStream()
        .write((Json.MAPPER.writeValueAsString(request) + "\n").getBytes(UTF_8));
    String line = replies.readLine();
    if (line == null) {
      throw new EOFException("the link emulator closed the control connection");
    }
    JsonNode reply = Json.MAPPER.readTree(line);
    if (reply.has(ControlHandler.ERROR_KEY)) {
      throw new UsageException(reply.path(ControlHandler.ERROR_KEY).asString());
    }
    return Json.MAPPER.treeToValue(reply, LinkStatus.class);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}

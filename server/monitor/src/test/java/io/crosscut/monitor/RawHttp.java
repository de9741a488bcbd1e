package io.crosscut.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.platform.Address;
import java.io.IOException;
import java.net.Socket;

/** An HTTP client that can send any Host header. */
final class RawHttp {
  private RawHttp() {}

  /** Returns the whole response, including its status line and headers. */
  static String sendRequest(Address address, String method, String path, String host)
      throws IOException {
    try (Socket socket = new Socket(address.toSocketAddress().getAddress(), address.port())) {
      socket
          .getOutputStream()
          .write(
              "%s %s HTTP/1.1\r\nHost: %s\r\nConnection: close\r\n\r\n"
                  .formatted(method, path, host)
                  .getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  static String getPath(Address address, String path) throws IOException {
    return sendRequest(address, "GET", path, address.toString());
  }
}

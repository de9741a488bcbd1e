package io.crosscut.monitor;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

/** An HTTP response. */
record Response(int statusCode, String contentType, String body) {
  private static final String PLAIN_TEXT = "text/plain; charset=utf-8";

  static Response ofLine(int statusCode, String line) {
    return new Response(statusCode, PLAIN_TEXT, line + "\n");
  }

  static Response ofHealth(boolean healthy, String state) {
    return ofLine(healthy ? HTTP_OK : HTTP_UNAVAILABLE, state);
  }
}

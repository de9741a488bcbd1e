package io.crosscut.historycheck.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.historycheck.history.Event.Header;
import io.crosscut.historycheck.support.Json;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Appends events to a file without buffering, so that a killed process loses none. Thread-safe. */
public final class EventLog implements Closeable {
  static final int FORMAT_VERSION = 1;

  private final OutputStream output;

  EventLog(Path file, String runId) throws IOException {
    output = Files.newOutputStream(file, StandardOpenOption.CREATE_NEW);
    appendEvent(new Header(FORMAT_VERSION, runId));
  }

  /** Appends {@code event}, or throws if the log is closed. */
  public synchronized void appendEvent(Event event) {
    byte[] line = (Json.MAPPER.writeValueAsString(event) + "\n").getBytes(UTF_8);
    try {
      output.write(line);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    output.close();
  }
}

package io.crosscut.historycheck.observer;

import io.crosscut.historycheck.history.Event.StatusReading;
import io.crosscut.historycheck.support.Json;
import io.crosscut.historycheck.support.MonotonicClock;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/**
 * Reads the lines of {@code status --watch}. It polls the pipe instead of blocking, because an
 * empty pipe proves that the next line is not printed yet, however late this thread is scheduled.
 */
final class StatusWatcher {
  private StatusWatcher() {}

  /**
   * Passes each line to {@code consumer} until {@code process}, started after {@code startUs},
   * exits.
   */
  static void readLines(
      Process process, int watcher, long startUs, Consumer<StatusReading> consumer)
      throws IOException, InterruptedException {
    long emptyPipeUs = startUs;
    long previousPrintedAfterUs = startUs;
    var line = new ByteArrayOutputStream();
    try (InputStream output = process.getInputStream()) {
      while (true) {
        boolean alive = process.isAlive();
        long pollUs = MonotonicClock.readMicros();
        byte[] bytes = output.readNBytes(output.available());
        long receivedUs = MonotonicClock.readMicros();
        for (byte value : bytes) {
          line.write(value);
          if (value == '\n') {
            JsonNode status = Json.MAPPER.readTree(line.toByteArray());
            // While no standby answers, the line announces no cut and claims no age.
            if (!status.required("state").asString().equals("unknown")
                || status.has("saved_epoch")) {
              consumer.accept(
                  CliOutput.parseStatus(
                      status, watcher, previousPrintedAfterUs, emptyPipeUs, receivedUs));
            }
            previousPrintedAfterUs = emptyPipeUs;
            line.reset();
          }
        }
        if (bytes.length == 0) {
          if (!alive) {
            return;
          }
          emptyPipeUs = pollUs;
          Thread.sleep(1);
        }
      }
    }
  }
}

package io.crosscut.historycheck.observer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.historycheck.history.Element;
import io.crosscut.historycheck.history.ElementKey;
import io.crosscut.historycheck.history.Event.StatusReading;
import io.crosscut.historycheck.support.MonotonicClock;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CliOutputTest {
  private static final String DUMP =
      """
      {"stream":"db/0","kind":"value","key":"other","offset":null,"size":1,"sha256":"%s"}
      {"stream":"db/0","kind":"value","key":"run-row","offset":null,"size":3,"sha256":"ba7816bf8f01cfea"}
      {"stream":"queue/t/0","kind":"group_offset","key":"run-group","offset":9,"size":8,"sha256":"0"}
      {"stream":"queue/t/0","kind":"start_offset","key":null,"offset":5,"size":0,"sha256":null}
      {"stream":"queue/t/0","kind":"message","key":"run-m","offset":7,"size":3,"sha256":"ba7816bf8f01cfea"}
      """;

  @Test
  void skipsStatusLineWithoutAnsweringStandby() throws Exception {
    String lines =
        """
        {"state":"unknown","age_ms":null,"error":"no standby can answer"}
        {"state":"stale","age_ms":null,"saved_epoch":7,"newer_cuts_may_exist":true,"blocking_streams":[]}
        """;
    List<Long> epochs = new ArrayList<>();

    StatusWatcher.readLines(
        new ProcessBuilder("printf", lines).start(),
        0,
        0,
        reading -> epochs.add(reading.savedEpoch()));

    assertThat(epochs).containsExactly(7L);
  }

  @Test
  void extractsOnlyElementsOfRunButHashesWholeDump() throws IOException {
    DumpExtract extract = readDump("1");

    String fingerprint = Element.computeFingerprint("abc".getBytes(UTF_8));
    assertThat(extract.lineCount()).isEqualTo(5);
    assertThat(extract.elements())
        .containsExactly(
            new Element(new ElementKey("db/0", "value", "run-row"), fingerprint, null),
            new Element(new ElementKey("queue/t/0", "group_offset", "run-group"), "9", null),
            new Element(new ElementKey("queue/t/0", "start_offset", ""), null, 5L),
            new Element(new ElementKey("queue/t/0", "message", "run-m"), fingerprint, 7L));
    assertThat(extract.sha256())
        .isEqualTo(readDump("1").sha256())
        .isNotEqualTo(readDump("2").sha256());
  }

  @Test
  @Timeout(60)
  void boundsPrintTimeOfEachStatusLine() throws IOException, InterruptedException {
    byte[] line =
        """
        {"saved_epoch":55,"age_ms":1.5,"state":"stale","newer_cuts_may_exist":false,"blocking_streams":[{"stream":"db/0"}]}
        """
            .getBytes(UTF_8);
    long startUs = MonotonicClock.readMicros();
    Process process =
        new ProcessBuilder("sh", "-c", "read -r line; echo \"$line\"; sleep 0.2; echo \"$line\"")
            .start();
    try (OutputStream input = process.getOutputStream()) {
      input.write(line);
    }
    List<StatusReading> readings = new ArrayList<>();

    StatusWatcher.readLines(process, 0, startUs, readings::add);

    assertThat(readings)
        .hasSize(2)
        .allSatisfy(
            reading -> {
              assertThat(reading.printedAfterUs())
                  .isBetween(reading.startedAfterUs(), reading.receivedUs());
              assertThat(reading.ageUs()).isEqualTo(1500);
              assertThat(reading.blockingStreams()).containsExactly("db/0");
            });
    assertThat(readings)
        .extracting(StatusReading::startedAfterUs)
        .containsExactly(startUs, readings.getFirst().printedAfterUs());
    assertThat(readings.getLast().receivedUs()).isGreaterThan(startUs + 200_000);
  }

  private static DumpExtract readDump(String otherHash) throws IOException {
    return DumpExtract.readDump(
        new ByteArrayInputStream(DUMP.replace("%s", otherHash).getBytes(UTF_8)), "run-");
  }
}

package io.crosscut.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.agent.spare.SourceWarmUp;
import io.crosscut.connector.source.Source;
import io.crosscut.platform.Disk;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.marker.MarkerJournal;
import io.crosscut.simulation.SimulatedHost;
import io.crosscut.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A spare or a candidate reads recent deltas, within a bound, and changes nothing. */
final class SourceWarmUpTest {
  private static final Path DIRECTORY = Path.of("/agent");
  private static final int RECORD_BYTES = 64 << 10;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedHost host = simulation.getHost("host");
  private final List<FakeSource> sources = new ArrayList<>();
  private final List<FakeServer> servers = new ArrayList<>();
  private int recordCount = 100;
  private boolean canTakeOver = true;
  private boolean hasConnectorBug;

  @BeforeEach
  void startWarmUp() throws IOException {
    Disk disk = host.getDisk().openDirectly();
    disk.createDirectories(DIRECTORY);
    try (MarkerJournal journal = new MarkerJournal(disk, DIRECTORY)) {
      journal.replaceEntries(
          LongStream.rangeClosed(1, 20)
              .mapToObj(epoch -> new MarkerEntry(1, FakeSource.createMarker(epoch), null, 0))
              .toList());
    }
    var _ =
        host.startProcess(
            "spare",
            platform ->
                SourceWarmUp.scheduleWarmUp(
                    platform, DIRECTORY, this::createSource, () -> canTakeOver));
  }

  @Test
  void readsBoundedBytesOfTheNewestDeltasAndClosesEachSource() {
    simulation.runFor(Duration.ofHours(1));

    assertThat(servers).hasSize(16);
    assertThat(servers)
        .allSatisfy(
            server -> {
              assertThat(server.scannedEpochs).containsExactly(15L, 20L);
              assertThat(server.isClosed).isTrue();
            });
    assertThat(sources)
        .allSatisfy(
            source -> {
              assertThat((recordCount - source.unreadRecords.size()) * RECORD_BYTES)
                  .isBetween(2 << 20, 3 << 20);
              assertThat(source.calls).isEmpty();
              assertThat(source.previousMarkers).isEmpty();
            });
  }

  @Test
  void savesRoundsWhileTheServerIsIdle() {
    recordCount = 0;
    simulation.runFor(Duration.ofSeconds(60));
    assertThat(servers).as("rounds after 1, 3, 7, 15 and 31 s").hasSize(5);

    recordCount = 100;
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(servers).hasSize(16);
  }

  @Test
  void continuesAfterAnExceptionOfTheConnector() {
    hasConnectorBug = true;
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(servers).isEmpty();

    hasConnectorBug = false;
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(servers).hasSize(15);
  }

  @Test
  void readsNothingInTheWriter() {
    canTakeOver = false;

    simulation.runFor(Duration.ofHours(1));

    assertThat(servers).isEmpty();
  }

  private Source createSource() {
    if (hasConnectorBug) {
      throw new IllegalStateException("cannot create the client");
    }
    FakeSource source = new FakeSource();
    for (int index = 0; index < recordCount; index++) {
      source.unreadRecords.add(new byte[RECORD_BYTES]);
    }
    sources.add(source);
    servers.add(new FakeServer(source));
    return servers.getLast();
  }
}

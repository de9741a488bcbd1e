package io.crosscut.standin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.platform.Disk;
import io.crosscut.standin.log.LogHistory;
import io.crosscut.standinclient.DatabaseClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server's small files have more damage than their checksums correct. */
@Timeout(120)
final class DamagedMetadataTest {
  private static final String NAME = "db-0";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"admission", "history", "layout", "routing"})
  void serverRewritesTheFileAndKeepsItsRows(String fileName) throws Exception {
    try (TestCluster cluster = new TestCluster(directory).startServers(NAME)) {
      DatabaseClient database = cluster.createClient().getDatabase();
      database.put(0, "kept", new byte[] {1}).get();
      cluster.stopServer(NAME);
      Path file = cluster.getDirectory(NAME).resolve(fileName);
      byte[] damagedContent = new byte[Math.toIntExact(Files.size(file))];
      Files.write(file, damagedContent);

      cluster.startServers(NAME);
      assertThat(database.get(0, "kept").get()).isPresent();
      database.put(0, "new", new byte[] {2}).get();
      assertThat(Files.readAllBytes(file)).isNotEqualTo(damagedContent);

      cluster.stopServer(NAME);
      Files.delete(file);
      cluster.startServers(NAME);

      assertThat(database.get(0, "new").get()).isPresent();
      assertThat(file).exists();
    }
  }

  /** The server has an agent that does not run, and its host has rebooted. */
  @ParameterizedTest
  @ValueSource(strings = {"admission", "history", "admission history"})
  void logServesAndProvesItsMarkersAfterTheDeletionOfFiles(String fileNames) throws Exception {
    SimulatedStandin standin = new SimulatedStandin(1);
    standin.source.admitStreams(2, 1);
    standin.source.confirmHistory();
    standin.log.serveStreams(2, true);
    standin.writeAndTrim(3);
    Marker marker = standin.placeMarker();
    int streamCount = standin.log.getServedStreamCount();
    deleteFiles(standin, fileNames);

    standin.rebootHost();

    assertThat(standin.log.getServedStreamCount()).isPositive().isEqualTo(streamCount);
    standin.source.verifyMarker(marker);
  }

  @Test
  void logWithRecordsNeedsNoConfirmationAfterTheLossOfBothAdmissionFiles() throws Exception {
    SimulatedStandin standin = new SimulatedStandin(1);
    standin.writeAndTrim(1);
    deleteFiles(standin, "admission admission.copy");
    standin.rebootHost();

    standin.source.admitStreams(2, 1);
    standin.log.serveStreams(2, true);

    assertThat(standin.log.getServedStreamCount()).isEqualTo(2);
  }

  private static void deleteFiles(SimulatedStandin standin, String fileNames) throws IOException {
    Disk disk = standin.host.getDisk().openDirectly();
    for (String fileName : fileNames.split(" ", -1)) {
      disk.delete(standin.directory.resolve(fileName));
    }
    disk.syncDirectory(standin.directory);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostHistoryProvesNoMarkerAndNoCompleteLog(boolean isDeleted) throws Exception {
    try (TestCluster cluster = new TestCluster(directory).startServers(NAME)) {
      cluster.createClient().getDatabase().put(0, "kept", new byte[] {1}).get();
      Marker marker;
      try (StandinSource source = cluster.openSource(NAME)) {
        marker = source.placeMarker(1, null);
      }
      cluster.stopServer(NAME);
      Path file = cluster.getDirectory(NAME).resolve("history");
      Files.write(file, new byte[0]);
      Files.deleteIfExists(file.resolveSibling("history.copy"));
      if (isDeleted) {
        Files.delete(file);
      }

      cluster.startServers(NAME);
      try (StandinSource source = cluster.openSource(NAME)) {
        assertThatThrownBy(() -> source.verifyMarker(marker))
            .isInstanceOf(SourceDivergedException.class);
      }
      assertThat(LogHistory.read(cluster.disk, cluster.getDirectory(NAME)).orElseThrow().runs())
          .as("a first run before position 0 makes the agent seed from a snapshot")
          .first()
          .matches(run -> run.startPosition() < 0);
    }
  }
}

package io.crosscut.standin;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.platform.Disk;
import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.marker.MarkerJournal;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A service with records reboots without both admission files, and its agent does not run. */
final class LostAdmissionTest {
  @ParameterizedTest
  @CsvSource({
    "1, 2, true, 2",
    // An agent of an earlier release, and one of another timeline.
    "0, 2, true, 0",
    "2, 2, true, 0",
    "1, 1, true, 0",
    "1, 2, false, 0"
  })
  void servesOnlyIfTheLastMarkerOfItsAgentHasAllStreams(
      int agentTimeline, int markerStreamCount, boolean isOfThisLog, int expectedCount)
      throws IOException {
    SimulatedStandin standin = new SimulatedStandin(1);
    standin.log.serveStreams(2, false);
    standin.writeBlob();
    LogPosition end = LogPosition.fromMarker(standin.source.placeMarker(50, null));
    Marker marker =
        new LogPosition(end.offset(), isOfThisLog ? end.fingerprint() : ~end.fingerprint())
            .toMarker(50, markerStreamCount);
    Disk disk = standin.agentProcess.getPlatform().disk();
    AgentConfig agent = standin.config.agents().getFirst();
    disk.createDirectories(agent.dataDirectory());
    DataDirectory.writeIdentity(
        disk, agent.dataDirectory(), standin.config.getIdentity(agent).withTimeline(agentTimeline));
    try (MarkerJournal journal = new MarkerJournal(disk, agent.dataDirectory())) {
      journal.append(List.of(new MarkerEntry(51, marker, null, 0)));
    }
    disk.delete(standin.directory.resolve("admission"));
    disk.delete(standin.directory.resolve("admission.copy"));
    disk.syncDirectory(standin.directory);

    standin.rebootHost();
    standin.log.serveStreams(2, true);

    assertThat(standin.log.getServedStreamCount()).isEqualTo(expectedCount);
    assertThat(standin.log.readClock().epoch()).isGreaterThan(marker.epoch());
  }
}

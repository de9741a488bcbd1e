package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.protocol.message.CatalogProtocol.NodeReport;
import io.crosscut.protocol.message.Retention;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither a directory of another backup nor a file's timeline changes the other standbys. */
final class ForeignDirectoryScenarioTest extends StandbyGroupScenario {
  @Test
  void emptyStandbyJoinsItsPeersTimelineWhateverItsFileSays() {
    startStandbys(1, STANDBYS);
    simulation.getHost("standby-2").wipeDisk();

    startStandbys(2, List.of("standby-2"));

    assertThat(STANDBYS).map(this::createReport).extracting(NodeReport::timeline).containsOnly(1);
    assertThat(createReport("standby-2").recovering()).isFalse();
  }

  @Test
  void newBackupStartsOnlyWhenAllFilesHaveTheSameTimeline() {
    startStandbys(1, STANDBYS.subList(0, 2));
    startStandbys(2, List.of("standby-2"));
    assertThat(STANDBYS).map(this::createReport).allMatch(NodeReport::recovering);

    simulation.getHost("standby-2").losePower();
    startStandbys(1, List.of("standby-2"));

    assertThat(STANDBYS)
        .map(this::createReport)
        .allMatch(report -> report.timeline() == 1 && !report.recovering());
  }

  /** A directory of an earlier release has no {@code backup} file. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void directoryOfAnotherBackupIsRefused(boolean hasBackupFile) throws IOException {
    insertDiskOfAnotherBackup();
    if (!hasBackupFile) {
      simulation
          .getHost("standby-2")
          .getDisk()
          .openDirectly()
          .delete(SimulatedClusters.getDataDirectory("standby-2").resolve("backup"));
    }

    startStandbys(1, List.of("standby-2"));

    STANDBYS.subList(0, 2).forEach(this::assertHasOwnBackup);
    assertThat(createReport("standby-2").recovering()).isTrue();
    assertThat(createReport("standby-2").obstacle()).contains("another backup");

    simulation.getHost("standby-2").wipeDisk();
    startStandbys(1, List.of("standby-2"));
    STANDBYS.forEach(this::assertHasOwnBackup);
  }

  @Test
  void emptyStandbyCarriesNoStateBetweenBackups() throws IOException {
    insertDiskOfAnotherBackup();
    simulation.getHost("standby-0").losePower();
    simulation.getHost("standby-1").wipeDisk();
    startStandbys(1, List.of("standby-1", "standby-2"));
    startStandbys(1, List.of("standby-0"));

    STANDBYS.subList(1, 3).forEach(name -> simulation.getHost(name).wipeDisk());
    startStandbys(1, STANDBYS.subList(1, 3));

    STANDBYS.forEach(this::assertHasOwnBackup);
  }

  /** Leaves standby 2 powered off. */
  private void insertDiskOfAnotherBackup() throws IOException {
    startStandbys(1, STANDBYS);
    storeAnnouncedCuts(STANDBYS, 400, new Retention(900, 300, List.of(), List.of()));
    SimulatedDisk.Snapshot foreignDisk = simulation.getHost("standby-2").getDisk().takeSnapshot();
    STANDBYS.forEach(name -> simulation.getHost(name).wipeDisk());
    startStandbys(1, STANDBYS);
    storeAnnouncedCuts(STANDBYS, 20, new Retention(50, 0, List.of(10L), List.of()));
    startStandbys(1, STANDBYS);
    simulation.getHost("standby-2").rollBackDisk(foreignDisk);
  }

  private void assertHasOwnBackup(String name) {
    NodeReport report = createReport(name);
    assertThat(report.watermark().epoch()).isEqualTo(20);
    assertThat(report.storage().retention().floorEpoch()).isZero();
    assertThat(report.storage().retention().heldEpochs()).containsExactly(10L);
  }
}

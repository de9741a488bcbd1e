package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedProcess;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Faults of one source host after which the backup must resume without an operator. */
final class AgentRecoveryScenarioTest extends PaymentScenario {
  private static final String RESUMES = "a new cut is announced after the fault";

  @Test
  void replacementHostTakesOverFromAHostWhoseDiskHangs() {
    startWithoutClients();
    databaseHost.getDisk().setSyncLatency(Duration.ofDays(1));
    simulation.runFor(FAULT_DURATION);

    SourceCopy replacement = bootClone(copyDisk(database));
    replacement.startAgent(CLONE);
    replacement.confirmTakeover(system);
    simulation.runFor(TIMEOUT);

    assertThat(tryAwaitNewCut()).as(RESUMES).isTrue();
  }

  @Test
  void agentRecoversFromTheLossOfItsDirectoryWhileItRuns() throws IOException {
    startWithoutClients();

    assertRecoveryFromLostDirectory();
  }

  @Test
  void agentWithASpareRecoversFromTheLossOfItsDirectoryWhileItRuns() throws IOException {
    startWithoutClients(SystemParameters.createBuilder().withSpare(true));
    // Either process may have taken the lock first.
    SimulatedNode spare = system.getNode(databaseAgent.name + "-spare");
    spare.getProcess().kill();
    simulation.runFor(FAULT_DURATION);
    spare.startIfStopped();
    simulation.runFor(FAULT_DURATION);
    assertThat(region.getAgent(database).isActive()).as("the spare has the lock").isFalse();

    assertRecoveryFromLostDirectory();
  }

  @Test
  void journalThatIsThreeMarkersOldIsNoBreak() throws IOException {
    assertOldJournalIsNoBreak(3, /* losesPower= */ false);
  }

  @Test
  void journalThatIsOneMarkerOldIsNoBreak() throws IOException {
    assertOldJournalIsNoBreak(1, /* losesPower= */ false);
  }

  @Test
  void journalThatIsOneMarkerOldAfterAPowerLossIsNoBreak() throws IOException {
    assertOldJournalIsNoBreak(1, /* losesPower= */ true);
  }

  @Test
  void cutsContinueWhileASourceHostReachesOnlyTheStandbys() {
    startWithoutClients();
    disconnectHosts(List.of(databaseHost.getName()), region.coordinatorHosts);

    assertThat(tryAwaitNewCut()).as(RESUMES).isTrue();
  }

  @Test
  void relayMovesToAnotherStandbyAndSurvivesAFailover() {
    startWithoutClients();
    disconnectHosts(List.of(databaseHost.getName()), region.coordinatorHosts);

    for (String name :
        Stream.concat(SimulatedClusters.STANDBYS.stream(), region.coordinatorHosts.stream())
            .toList()) {
      system.getNode(name).getProcess().kill();
      assertThat(tryAwaitNewCut()).as("%s without %s", RESUMES, name).isTrue();
      system.getNode(name).startIfStopped();
      simulation.runFor(FAULT_DURATION);
    }
    awaitFreshCut();
  }

  @Test
  void cutsContinueWhileASourceHostReachesOnlyTheFollowers() {
    startWithoutClients();
    disconnectHosts(List.of(databaseHost.getName()), List.of(awaitLeader()));

    assertThat(tryAwaitNewCut()).as(RESUMES).isTrue();
  }

  @Test
  void restartedCoordinatorsOpenEpochsWhileASourceHostReachesOnlyTheFollowers() {
    startWithoutClients();
    List<String> sourceHost = List.of(databaseHost.getName());
    // The next leader is not known yet.
    disconnectHosts(sourceHost, region.coordinatorHosts);
    region.coordinatorHosts.forEach(name -> system.getNode(name).getProcess().kill());
    region.nodes.forEach(SimulatedNode::startIfStopped);
    simulation.runFor(FAULT_DURATION);
    String leader = awaitLeader();

    simulation.getNetwork().healAll();
    disconnectHosts(sourceHost, List.of(leader));

    assertThat(tryAwaitNewCut()).as(RESUMES).isTrue();
  }

  private String awaitLeader() {
    Supplier<List<String>> nonFollowers =
        () ->
            region.coordinatorHosts.stream()
                .filter(
                    name ->
                        !region.coordinators.get(name).createReport().state().equals("follower"))
                .toList();
    system.runUntil("two coordinators follow", () -> nonFollowers.get().size() == 1, TIMEOUT);
    return nonFollowers.get().getFirst();
  }

  private void assertRecoveryFromLostDirectory() throws IOException {
    SimulatedProcess active = databaseAgent.getProcess();
    // The active process ends when it next opens a file of its journal.
    simulation.setFailureHandler(
        (process, cause) ->
            assertThat(process).as("process that threw %s", cause).isSameAs(active));
    database.recordJournalLoss(region.readLastMarkerEpoch(database));
    Disk disk = databaseHost.getDisk().openDirectly();
    for (String name : disk.listNames(getAgentDirectory())) {
      disk.deleteRecursively(getAgentDirectory().resolve(name));
    }
    simulation.runFor(FAULT_DURATION);
    restartInTurn(List.of(databaseAgent.name));

    assertThat(tryAwaitNewCut()).as(RESUMES).isTrue();
  }

  private void assertOldJournalIsNoBreak(int missingMarkerCount, boolean losesPower)
      throws IOException {
    // An epoch that is longer than the saving of a cut makes missingMarkerCount exact.
    startWithoutClients(SystemParameters.createBuilder().withEpochIntervalMs(1000));
    long copiedEpoch = region.findOpenEpoch();
    system.runUntilReplicated(copiedEpoch, TIMEOUT);
    Path journal = getAgentDirectory().resolve("markers");
    Disk backupDisk = simulation.getHost("application").getDisk().openDirectly();
    Disk disk = databaseHost.getDisk().openDirectly();
    copyFiles(disk, backupDisk, journal);
    long lastEpoch = copiedEpoch + missingMarkerCount;
    system.runUntilReplicated(lastEpoch, TIMEOUT);
    databaseAgent.getProcess().kill();
    if (losesPower) {
      // The snapshot has only the synced writes.
      databaseHost.rollBackDisk(copyDisk(database));
    }
    assertThat(region.readLastMarkerEpoch(database)).as("last marker").isEqualTo(lastEpoch);

    disk.deleteRecursively(journal);
    copyFiles(backupDisk, disk, journal);
    assertThat(region.readLastMarkerEpoch(database)).as("copied marker").isEqualTo(copiedEpoch);
    database.recordJournalLoss(lastEpoch);
    database.allowBreakReport();
    region.nodes.forEach(SimulatedNode::startIfStopped);
    simulation.runFor(TIMEOUT);

    assertThat(getHistory(database).breaks())
        .as("breaks of a service that has lost nothing")
        .isEmpty();
    assertThat(tryAwaitNewCut()).as(RESUMES).isTrue();
  }

  private static void copyFiles(Disk sourceDisk, Disk targetDisk, Path directory)
      throws IOException {
    targetDisk.createDirectories(directory);
    for (String name : sourceDisk.listNames(directory)) {
      try (DiskFile input = sourceDisk.openForReading(directory.resolve(name));
          DiskFile output = targetDisk.openForWriting(directory.resolve(name))) {
        ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(input.getSize()));
        input.read(content, 0);
        output.write(content.rewind(), 0);
      }
    }
  }

  private Path getAgentDirectory() {
    return region.config.getAgent(databaseAgent.name).dataDirectory();
  }
}

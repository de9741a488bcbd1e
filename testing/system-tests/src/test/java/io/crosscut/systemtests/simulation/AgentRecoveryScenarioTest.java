package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.knownbugs.KnownBug;
import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.simulation.SimulatedProcess;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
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
    assertOldJournalIsNoBreak(3);
  }

  @Test
  void journalThatIsOneMarkerOldIsNoBreak() throws IOException {
    assertOldJournalIsNoBreak(1);
  }

  @Test
  @KnownBug(ids = "KB82", failure = RESUMES)
  void cutsContinueWhileASourceHostReachesOnlyTheStandbys() {
    startWithoutClients();
    disconnectHosts(List.of(databaseHost.getName()), region.coordinatorHosts);

    assertThat(tryAwaitNewCut()).as(RESUMES).isTrue();
  }

  @Test
  void cutsContinueWhileASourceHostReachesOnlyTheFollowers() {
    startWithoutClients();
    disconnectHosts(List.of(databaseHost.getName()), List.of(awaitLeader()));

    assertThat(tryAwaitNewCut()).as(RESUMES).isTrue();
  }

  @Test
  @KnownBug(ids = "KB39", failure = RESUMES)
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

  private void assertOldJournalIsNoBreak(int missingMarkerCount) throws IOException {
    // An epoch that is longer than the saving of a cut makes missingMarkerCount exact.
    startWithoutClients(SystemParameters.createBuilder().withEpochIntervalMs(1000));
    long copiedEpoch = region.findOpenEpoch();
    system.runUntilReplicated(copiedEpoch, TIMEOUT);
    Path journal = getAgentDirectory().resolve("markers");
    Path copy = Path.of("/journal-copy");
    Disk disk = databaseHost.getDisk().openDirectly();
    copyFiles(disk, journal, copy);
    long lastEpoch = copiedEpoch + missingMarkerCount;
    system.runUntilReplicated(lastEpoch, TIMEOUT);
    databaseAgent.getProcess().kill();
    assertThat(region.readLastMarkerEpoch(database)).as("last marker").isEqualTo(lastEpoch);

    disk.deleteRecursively(journal);
    copyFiles(disk, copy, journal);
    assertThat(region.readLastMarkerEpoch(database)).as("copied marker").isEqualTo(copiedEpoch);
    database.recordJournalLoss(lastEpoch);
    database.allowBreakReport();
    databaseAgent.startIfStopped();
    simulation.runFor(TIMEOUT);

    assertThat(getHistory(database).breaks())
        .as("breaks of a service that has lost nothing")
        .isEmpty();
    assertThat(tryAwaitNewCut()).as(RESUMES).isTrue();
  }

  private static void copyFiles(Disk disk, Path sourceDirectory, Path targetDirectory)
      throws IOException {
    disk.createDirectories(targetDirectory);
    for (String name : disk.listNames(sourceDirectory)) {
      try (DiskFile input = disk.openForReading(sourceDirectory.resolve(name));
          DiskFile output = disk.openForWriting(targetDirectory.resolve(name))) {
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

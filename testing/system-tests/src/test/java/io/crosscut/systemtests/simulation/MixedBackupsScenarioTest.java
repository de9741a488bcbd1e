package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.admin.WatermarkReader;
import io.crosscut.admin.decision.DecisionSession;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.CatalogProtocol.ReadTopology;
import io.crosscut.protocol.message.CatalogProtocol.StoredTopology;
import io.crosscut.protocol.message.Retention;
import io.crosscut.simulation.ConfigTrees;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.standby.Standby;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

/** A command's file names standby 0 of a backup with 400 cuts, and the rest of an empty one. */
final class MixedBackupsScenarioTest extends StandbyGroupScenario {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private final List<Standby> emptyStandbys = new ArrayList<>();
  private final ClusterConfig mixedConfig = createConfigWithOtherHostsFrom(1);
  private WatermarkReader reader;

  @BeforeEach
  void startBothBackups() throws IOException {
    ClusterConfig emptyConfig = createConfigWithOtherHostsFrom(0);
    for (String name : STANDBYS) {
      simulation
          .getHost("other-" + name)
          .startProcess(
              name,
              platform ->
                  emptyStandbys.add(Standby.start(platform, emptyConfig, name, RESERVE_OPTIONS)));
    }
    startStandbys(1, STANDBYS);
    storeAnnouncedCuts(STANDBYS, 400, Retention.NONE);
    startStandbys(1, STANDBYS);
  }

  @Test
  void readerUsesOnlyTheBackupOfTwoStandbys() {
    delayAnswersOf("other-standby-2");

    WatermarkReader.Reading reading = readWatermark().join();

    assertThatEmptyBackupIsUnchanged();
    assertThat(reading.confirmed()).isTrue();
    assertThat(reading.watermark().epoch()).isZero();
    CompletableFuture<StoredTopology> foreignTopology =
        reader.getNodes().getFirst().sendQuery(new ReadTopology(), StoredTopology.class, TIMEOUT);
    simulation.runFor(TIMEOUT);
    assertThat(foreignTopology).isCompletedExceptionally();
  }

  @Test
  void readerRefusesOneStandbyOfEachBackup() {
    simulation.getNetwork().partition(List.of("operator"), List.of("other-standby-2"));

    CompletableFuture<WatermarkReader.Reading> reading = readWatermark();

    assertThatEmptyBackupIsUnchanged();
    assertThatThrownBy(reading::join).hasMessageContaining("belong to different backups");
  }

  @Test
  void promotionFencesOnlyTheBackupOfTwoStandbys() {
    // The catalog's leader is then one of the two that the file names.
    simulation.getHost("other-standby-0").losePower();
    delayAnswersOf("other-standby-2");
    var _ = readWatermark().join();
    var request =
        new DecisionSession.PromotionRequest(2, new UUID(2, 2), "simulation", null, TIMEOUT);

    var promotion =
        runCommand(
            platform ->
                new DecisionSession(platform, mixedConfig, reader::getBackupId)
                    .promoteTimeline(request));

    assertThat(createReport("standby-0").timeline()).isEqualTo(1);
    assertThat(promotion.join().finalWatermark().epoch()).isZero();
  }

  private static ClusterConfig createConfigWithOtherHostsFrom(int firstIndex) {
    ObjectNode tree = ConfigTrees.toTree(createConfig(1));
    IntStream.range(firstIndex, STANDBYS.size())
        .forEach(
            index ->
                tree.withObject("/standby/" + index)
                    .put(
                        "address",
                        SimulatedClusters.getAddress("other-" + STANDBYS.get(index)).toString()));
    return ConfigTrees.fromTree(tree);
  }

  /** Makes the first two answers come from different backups. */
  private void delayAnswersOf(String host) {
    simulation
        .getNetwork()
        .setLatency(List.of("operator"), List.of(host), Duration.ofMillis(100), Duration.ZERO);
  }

  private CompletableFuture<WatermarkReader.Reading> readWatermark() {
    return runCommand(
        platform -> {
          reader = new WatermarkReader(platform, mixedConfig);
          return reader.readWatermark(0, Duration.ZERO);
        });
  }

  private <T> CompletableFuture<T> runCommand(Function<Platform, CompletableFuture<T>> command) {
    List<CompletableFuture<T>> results = new ArrayList<>();
    simulation
        .getHost("operator")
        .startProcess("command", platform -> results.add(command.apply(platform)));
    simulation.runUntil(
        "the command has ended",
        () -> !results.isEmpty() && results.getFirst().isDone(),
        TIMEOUT.multipliedBy(2));
    return results.getFirst();
  }

  private void assertThatEmptyBackupIsUnchanged() {
    assertThat(emptyStandbys)
        .as("the newest cut of the empty backup")
        .map(standby -> standby.createReport(false).watermark().epoch())
        .containsOnly(0L);
  }
}

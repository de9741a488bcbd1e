package io.crosscut.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.agent.source.SourceAdapter;
import io.crosscut.connector.external.ServerInspection.Finding;
import io.crosscut.connector.external.ServerInspection.Severity;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.platform.Invariants;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.message.ShippingProtocol.AgentReport;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.protocol.topology.TopologyChange.StartGeneration;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An external server fails, or changes its settings, under a running agent. */
final class ServerFailureTest {
  private static final Finding UNSAFE_SETTING =
      new Finding(Severity.ERROR, "fsync", "is off", "set it to on");

  private final FakeCluster cluster = new FakeCluster();
  private final FakeServer server = new FakeServer(cluster.source);

  @BeforeEach
  void installServer() {
    cluster.decoratedSource = server;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsAFailedSnapshotWithExponentialBackoff(boolean isTrimmed) {
    server.snapshotAction =
        () -> {
          throw isTrimmed ? new SourceTrimmedException("no WAL") : new IOException("invalid page");
        };
    startAgent();

    cluster.runFor(Duration.ofSeconds(50));

    assertThat(server.snapshotCount).as("attempts after 0, 1, 3, 7, 15 and 31 s").isEqualTo(6);
    server.snapshotAction = () -> {};
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(cluster.changes).singleElement().isInstanceOf(StartGeneration.class);
  }

  @Test
  void reportsTheFailureUntilTheNextSnapshot() {
    server.snapshotAction =
        () -> {
          throw new IOException("invalid page");
        };
    startAgent();

    cluster.runFor(Duration.ofSeconds(22));

    assertThat(cluster.getReport().state()).isEqualTo(AgentState.SOURCE_FAILING);
    assertThat(cluster.getReport().detail()).contains("invalid page", "the next seeding starts in");
  }

  @Test
  void outageDoesNotRaiseTheBackoff() {
    server.snapshotAction =
        () -> {
          server.isReachable = false;
          throw new IOException("the connection is closed");
        };
    startAgent();
    cluster.runFor(Duration.ofSeconds(40));

    server.snapshotAction = () -> {};
    server.isReachable = true;
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(cluster.changes).singleElement().isInstanceOf(StartGeneration.class);
  }

  @Test
  void reportsASeedingWhileTheServerIsCopied() {
    List<AgentReport> reports = new ArrayList<>();
    server.snapshotAction = () -> reports.add(cluster.getReport());
    cluster.grantsVotes = false;
    startAgent();

    cluster.grantsVotes = true;
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(reports).singleElement().extracting(AgentReport::seeding).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesAServerWhoseSettingsBecomeUnsafe(boolean isRestarted) {
    startAgent();
    assertThat(cluster.getReport().state()).isEqualTo(AgentState.STARTING_GENERATION);

    server.findings = List.of(UNSAFE_SETTING);
    cluster.source.tailFailure = isRestarted ? new IOException("the connection is closed") : null;
    cluster.runFor(Duration.ofSeconds(isRestarted ? 2 : 11));

    assertThat(cluster.getReport().state()).isEqualTo(AgentState.SOURCE_FAILING);
    assertThat(cluster.getReport().detail()).contains("fsync: is off");
    server.findings = List.of();
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(cluster.getReport().state()).isEqualTo(AgentState.STARTING_GENERATION);
  }

  @Test
  void reportsAnUncheckedExceptionOfTheConnectorAndRetries() {
    server.snapshotAction =
        () -> {
          throw new IllegalStateException("cannot decode the batch");
        };
    startAgent();
    cluster.runFor(Duration.ofSeconds(4));
    assertThat(cluster.getReport().detail()).contains("cannot decode the batch");

    server.snapshotAction = () -> {};
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(cluster.changes).singleElement().isInstanceOf(StartGeneration.class);
  }

  @Test
  void reportsAnUncheckedExceptionOfASnapshotsMarkerAndRetries() {
    cluster.source.snapshotMarkerAction =
        () -> {
          throw new IllegalArgumentException("the position is too large");
        };
    startAgent();
    cluster.runFor(Duration.ofSeconds(4));
    assertThat(cluster.getReport().detail()).contains("the position is too large");

    cluster.source.snapshotMarkerAction = () -> {};
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(cluster.changes).singleElement().isInstanceOf(StartGeneration.class);
  }

  @Test
  void violatedInvariantAndUsageErrorStayFatal() {
    SourceAdapter adapter = new SourceAdapter(server);

    server.snapshotAction = () -> Invariants.checkInvariant(false, "test");
    assertThatThrownBy(adapter::openSnapshot).isInstanceOf(Invariants.ViolationException.class);
    server.snapshotAction =
        () -> {
          throw new UsageException("test");
        };
    assertThatThrownBy(adapter::openSnapshot).isInstanceOf(UsageException.class);
  }

  private void startAgent() {
    cluster.startAgent();
    cluster.openEpochs(4);
  }
}

package io.crosscut.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.agent.source.AdoptionFile;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Source;
import io.crosscut.connector.source.SourceDamagedException;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.connector.source.TopologyBinding;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.protocol.topology.TopologyChange.ReportBreak;
import io.crosscut.protocol.topology.TopologyChange.SourceDefinition;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The topology alone decides which streams an agent backs up in each epoch. */
class CommittedStreamsTest {
  private final FakeCluster cluster = new FakeCluster();
  private final FakeSource source = cluster.source;

  @Test
  void lateMarkerLacksAStreamThatWasAddedAfterItsEpoch() {
    cluster.startAgent();
    cluster.openEpochs(4);
    source.streamCount = 2;
    appendStream("db/added/2");
    long changeEpoch = cluster.getOpenEpoch();
    cluster.openEpochs(2);

    assertThat(source.previousMarkers)
        .endsWith(
            LogPosition.START.toMarker(changeEpoch - 1, 1),
            LogPosition.START.toMarker(changeEpoch, 2));
  }

  @Test
  void admitsAnAddedStreamOnlyOnceTwoStandbysStoreItsTopology() {
    Class<?>[] interfaces =
        Stream.concat(Stream.of(FakeSource.class.getInterfaces()), Stream.of(TopologyBinding.class))
            .toArray(Class<?>[]::new);
    cluster.decoratedSource =
        (Source)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                interfaces,
                (_, method, arguments) ->
                    method.getDeclaringClass() == TopologyBinding.class
                        ? null
                        : method.invoke(source, arguments));
    source.streamCount = 2;
    cluster.startAgent();
    cluster.openEpochs(4);
    cluster.maxStandbyTopologyEpoch = cluster.getOpenEpoch();
    appendStream("db/added/2");
    cluster.openEpochs(10);
    assertThat(source.admittedCount).isEqualTo(1);
    assertThat(cluster.getReport().markerEpoch()).isEqualTo(cluster.getOpenEpoch() - 1);

    cluster.maxStandbyTopologyEpoch = Long.MAX_VALUE;
    cluster.openEpochs(4);

    assertThat(source.admittedCount).isEqualTo(2);
  }

  @Test
  void sourceWithoutTopologyBindingAlsoWaitsUntilTwoStandbysStoreTheTopology() {
    source.hasPositionsOfAdmittedStreams = true;
    cluster.startAgent();
    cluster.openEpochs(4);
    assertThat(source.admittedCount).isEqualTo(1);
    cluster.maxStandbyTopologyEpoch = cluster.getOpenEpoch();

    appendStream("db/added/2");

    assertThat(source.admittedCount).as("admitted streams without TopologyBinding").isEqualTo(1);
    long changeEpoch = cluster.getOpenEpoch();
    cluster.openEpochs(10);
    assertThat(source.admittedCount).isEqualTo(1);
    assertThat(cluster.getReport().markerEpoch()).isEqualTo(changeEpoch - 1);

    cluster.maxStandbyTopologyEpoch = Long.MAX_VALUE;
    cluster.openEpochs(4);
    assertThat(source.admittedCount).isEqualTo(2);
    assertThat(cluster.getReport().markerEpoch()).isEqualTo(cluster.getOpenEpoch() - 1);

    cluster.respondingStandbys.clear();
    cluster.startAgent();
    cluster.openEpochs(4);
    assertThat(cluster.getReport().markerEpoch())
        .as("marker epoch after a restart without standbys")
        .isEqualTo(cluster.getOpenEpoch() - 1);
  }

  @Test
  void emptyPromotedSourceWithoutTopologyBindingGetsNoMarker() {
    FakeCluster promoted = new FakeCluster(2);
    promoted.openEpochs(4);
    promoted.commitChange(DefineSources.fromConfig(FakeCluster.CONFIG));

    promoted.startAgent();
    promoted.openEpochs(4);

    assertThat(promoted.getReport().markerEpoch())
        .as("marker epoch of an empty promoted source")
        .isLessThan(promoted.getHistory().getFirstEpoch());
    promoted.source.hasSnapshotRecord = true;
    promoted.openEpochs(30);
    assertThat(promoted.getReport().state()).isEqualTo(AgentState.DIVERGED);
    assertThat(promoted.changes).singleElement().isInstanceOf(ReportBreak.class);
  }

  @Test
  void promotedSourceWithOtherDataAndWithoutTopologyBindingGetsNoMarker() {
    FakeCluster promoted = new FakeCluster(2);
    promoted.openEpochs(4);
    promoted.commitChange(DefineSources.fromConfig(FakeCluster.CONFIG));

    // The empty source takes a write.
    promoted.source.hasSnapshotRecord = true;
    promoted.startAgent();
    promoted.openEpochs(4);

    assertThat(promoted.getReport().markerEpoch())
        .as("marker epoch of a promoted source with other data")
        .isLessThan(promoted.getHistory().getFirstEpoch());
    assertThat(promoted.getReport().detail()).contains("crosscut adopt --source");
  }

  @Test
  void promotedSourceWithDataAndWithoutTopologyBindingIsShippedOnceItIsAdopted()
      throws IOException {
    FakeCluster promoted = new FakeCluster(2);
    promoted.source.hasSnapshotRecord = true;
    promoted.openEpochs(4);
    promoted.commitChange(DefineSources.fromConfig(FakeCluster.CONFIG));

    promoted.startAgent();
    promoted.openEpochs(4);
    adoptSource(promoted);
    promoted.openEpochs(30);

    assertThat(promoted.getReport().markerEpoch()).isEqualTo(promoted.getOpenEpoch() - 1);
    assertThat(promoted.source.calls).containsOnlyOnce("openSnapshot");
    assertThat(promoted.source.openSnapshotCount).isZero();
  }

  @Test
  void promotedSourceRecoversOnceItsDamageIsRepaired() throws IOException {
    FakeCluster promoted = new FakeCluster(2);
    promoted.source.hasSnapshotRecord = true;
    promoted.source.snapshotFailure = new SourceDamagedException("checksum mismatch");
    promoted.openEpochs(4);
    promoted.commitChange(DefineSources.fromConfig(FakeCluster.CONFIG));
    promoted.startAgent();
    promoted.openEpochs(4);
    assertThat(promoted.getReport().detail()).contains("checksum mismatch");
    assertThat(promoted.getReport().markerEpoch())
        .isLessThan(promoted.getHistory().getFirstEpoch());

    promoted.source.snapshotFailure = null;
    adoptSource(promoted);
    promoted.openEpochs(30);

    assertThat(promoted.getReport().state())
        .isNotIn(AgentState.SOURCE_DAMAGED, AgentState.SOURCE_FAILING, AgentState.DIVERGED);
    assertThat(promoted.getReport().markerEpoch()).isEqualTo(promoted.getOpenEpoch() - 1);
  }

  /** An agent with a new directory can receive an older topology than its predecessor admitted. */
  @Test
  void shipsWhileTheServiceHasAnUnusedStreamOfALaterTopology() {
    source.streamCount = 2;
    cluster.startAgent();
    cluster.openEpochs(4);

    assertThat(cluster.getReport().state()).isEqualTo(AgentState.SHIPPING);
    assertThat(cluster.getReport().markerEpoch()).isEqualTo(3);
  }

  @Test
  void completesNoDeltaWithARecordOfAStreamThatTheTopologyLacks() {
    source.streamCount = 2;
    source.recordStreamIndex = 1;
    cluster.startAgent();

    assertThatThrownBy(() -> cluster.openEpochs(4))
        .hasMessageContaining("the service has 2 streams, but the backup's topology has 1");
  }

  @Test
  void placesNoMarkerWhileItsConfigurationNamesAnotherStreamThanTheTopology() {
    cluster.topology = Topology.NONE.applyChange(defineStreams(List.of("db/other")), 1, 0);
    cluster.startAgent();
    cluster.openEpochs(4);

    assertThat(cluster.getReport().state()).isEqualTo(AgentState.SOURCE_FAILING);
    assertThat(cluster.getReport().detail()).contains("is 'db/0', but the topology has 'db/other'");
    assertThat(cluster.getReport().markerEpoch()).isZero();
  }

  private static void adoptSource(FakeCluster promoted) throws IOException {
    new AdoptionFile(promoted.openAgentDisk(), promoted.config, FakeCluster.AGENT).createFile();
  }

  private void appendStream(String stream) {
    cluster.commitChange(defineStreams(List.of("db/0", stream)));
  }

  private static DefineSources defineStreams(List<String> streams) {
    return new DefineSources(
        List.of(
            new SourceDefinition(
                new SourceTopology(FakeCluster.AGENT.source(), "database", streams),
                FakeCluster.AGENT.name(),
                1),
            DefineSources.fromConfig(FakeCluster.CONFIG).sources().getLast()));
  }
}

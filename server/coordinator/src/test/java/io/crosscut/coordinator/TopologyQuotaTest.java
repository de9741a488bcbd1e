package io.crosscut.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Connection;
import io.crosscut.platform.Message;
import io.crosscut.platform.PeerIdentity;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange;
import io.crosscut.protocol.topology.TopologyChange.RequestReseed;
import io.crosscut.protocol.topology.TopologyChange.StartGeneration;
import io.crosscut.simulation.SimulatedClusters;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The agent of source-0 requests generations until the coordinators refuse one. */
final class TopologyQuotaTest {
  private static final long EPOCH = 1_000_000;

  private final ClusterConfig config = SimulatedClusters.createConfig(2, 1, 100);

  @Test
  void otherSourcesAndTheOperatorCanStillReseed() {
    int acceptedCount = 1;
    for (int step = 1 << 17; step > 0; step /= 2) {
      if (acceptsGeneration(createTopology(acceptedCount + step), "source-0")) {
        acceptedCount += step;
      }
    }
    Topology full = createTopology(acceptedCount + 1);
    assertThat(acceptedCount).isGreaterThan(10_000);
    assertThat(acceptsGeneration(full, "source-0")).isFalse();

    assertThat(acceptsGeneration(full, "source-1")).as("generation of another source").isTrue();
    Topology requested =
        applyChange(full, new RequestReseed("source-0", acceptedCount + 1, false), EPOCH - 1);
    assertThat(acceptsGeneration(requested, "source-0")).as("requested generation").isTrue();
  }

  private boolean acceptsGeneration(Topology topology, String source) {
    long generation =
        topology.findSource(1, source).orElseThrow().generations().getLast().firstEpoch();
    TopologyChange change =
        new StartGeneration(source, generation, Generation.Cause.DAMAGED_DATA, Long.MAX_VALUE, 0);
    return applyChange(topology, change, EPOCH).epoch() == EPOCH;
  }

  private Topology applyChange(Topology topology, TopologyChange change, long epoch) {
    ChangeQueue queue = new ChangeQueue(config, null);
    queue.addRequest(change, new DiscardingConnection());
    return queue.applyChanges(topology, epoch);
  }

  private Topology createTopology(int generationCount) {
    List<SourceHistory> sources = Topology.fromConfig(config).sources();
    SourceHistory source = sources.getFirst();
    return new Topology(
        1,
        generationCount,
        List.of(
            new SourceHistory(
                1,
                source.definition(),
                source.agent(),
                source.streamFirstEpochs(),
                LongStream.rangeClosed(1, generationCount)
                    .mapToObj(
                        epoch ->
                            new Generation(epoch, Generation.Cause.DAMAGED_DATA, Long.MAX_VALUE))
                    .toList(),
                List.of(),
                source.state(),
                source.placement()),
            sources.getLast()));
  }

  private static final class DiscardingConnection implements Connection {
    @Override
    public void send(Message message) {}

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public Optional<PeerIdentity> getPeerIdentity() {
      return Optional.empty();
    }

    @Override
    public void close() {}
  }
}

package io.crosscut.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Address;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Role;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.NodeVersion;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.WriterProtocol.Candidate;
import io.crosscut.protocol.message.WriterProtocol.Priority;
import io.crosscut.protocol.message.WriterProtocol.WriterClaim;
import io.crosscut.protocol.message.WriterProtocol.WriterVote;
import io.crosscut.protocol.session.Acceptor;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.session.Endpoint;
import io.crosscut.protocol.writer.WriterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class WriterRegistryTest {
  private static final Address ADDRESS = new Address("witness", 1);
  private static final UUID CLUSTER_ID = new UUID(1, 1);

  private final Simulation simulation = new Simulation(1);
  private final Map<Long, WriterVote> votesByProcess = new HashMap<>();

  /** An old image of a source's host also has an old installation. */
  @Test
  void processesOfDifferentReleasesCompeteForOneVote() {
    NodeVersion current = NodeVersion.CURRENT;
    simulation.getHost("witness").startProcess("witness", WriterRegistryTest::startWitness);
    startClaimant(1, current);
    startClaimant(2, new NodeVersion("next", current.minProtocol(), current.maxProtocol() + 1));

    simulation.runFor(Duration.ofSeconds(2));

    assertThat(votesByProcess.values())
        .hasSize(2)
        .allSatisfy(vote -> assertThat(vote.competitors()).hasSize(1))
        .filteredOn(vote -> vote.grantId() != 0)
        .hasSize(1);
  }

  private static void startWitness(Platform platform) {
    WriterRegistry registry =
        new WriterRegistry(platform, Path.of("/"), new WriterRegistry.Witness() {});
    Acceptor.listen(
        platform,
        ADDRESS,
        new Hello(NodeVersion.CURRENT, CLUSTER_ID, 1, Role.STANDBY, "witness"),
        (agent, connection) ->
            Optional.of(registry.openMember(agent, connection).wrapSession(_ -> {})));
  }

  private void startClaimant(long processId, NodeVersion version) {
    String host = "host-" + processId;
    SequenceId sequence = new SequenceId("source", 1, 1, 0);
    Candidate candidate =
        new Candidate(
            processId,
            host,
            sequence,
            Priority.CURRENT,
            false,
            null,
            0,
            null,
            0,
            false,
            false,
            null,
            null,
            null,
            null);
    WriterClaim claim = new WriterClaim(candidate, 0, false, List.of(), List.of(), 0, List.of());
    simulation
        .getHost(host)
        .startProcess(
            "agent",
            platform -> {
              Dialer dialer =
                  new Dialer(
                      platform,
                      Endpoint.ofStandby("witness", ADDRESS),
                      new Hello(version, CLUSTER_ID, 1, Role.AGENT, "agent"),
                      vote -> votesByProcess.put(processId, (WriterVote) vote));
              platform
                  .loop()
                  .scheduleRepeatedly(Duration.ofMillis(100).toNanos(), () -> dialer.send(claim));
            });
  }
}

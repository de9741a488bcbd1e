package io.crosscut.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.wait.TokenWaiter;
import io.crosscut.client.CausalToken;
import io.crosscut.client.HybridTimestamp;
import io.crosscut.client.WriteProof;
import io.crosscut.client.wait.WaitResult;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Role;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.config.TlsConfig;
import io.crosscut.protocol.message.CatalogProtocol.CheckProofs;
import io.crosscut.protocol.message.CatalogProtocol.ReadTopology;
import io.crosscut.protocol.message.CatalogProtocol.Reply;
import io.crosscut.protocol.message.CatalogProtocol.Request;
import io.crosscut.protocol.message.CatalogProtocol.StoredTopology;
import io.crosscut.protocol.message.CatalogProtocol.Verdict;
import io.crosscut.protocol.message.CatalogProtocol.Verdicts;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.session.Acceptor;
import io.crosscut.protocol.tls.CertificateAuthority;
import io.crosscut.protocol.tls.Credentials;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.protocol.topology.TopologyChange.SourceDefinition;
import io.crosscut.protocol.transport.SystemEventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs a {@link TokenWaiter} against two scripted standbys with a limited capacity. */
@Timeout(value = 3, unit = MINUTES)
class WaitBacklogTest {
  private static final int MAX_UNANSWERED_PROOF_COUNT = 2048;
  private static final UUID CLUSTER_ID = new UUID(1, 1);
  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(1);
  private static final SourceDefinition SOURCE =
      new SourceDefinition(new SourceTopology("db", "database", List.of("db/0")), "agent-db", 1);
  private static final Topology TOPOLOGY =
      Topology.NONE.applyChange(new DefineSources(List.of(SOURCE)), 1, 1);

  @Test
  void confirmsABacklogThatExceedsTheStandbysCapacity(@TempDir Path directory) throws IOException {
    try (PortReservation ports = new PortReservation();
        SystemEventLoop loop = new SystemEventLoop()) {
      List<StandbyConfig> standbys =
          List.of(
              new StandbyConfig("standby-0", ports.allocateAddress(), null, directory, null),
              new StandbyConfig("standby-1", ports.allocateAddress(), null, directory, null));
      ClusterConfig config =
          ClusterConfig.createWithDefaults(CLUSTER_ID, List.of(), standbys, List.of(), List.of())
              .withTls(new TlsConfig(directory, null));
      CertificateAuthority.issueMissing(config);
      try (TokenWaiter waiter = new TokenWaiter(new CatalogClient(config), CLUSTER_ID)) {
        List<CompletableFuture<WaitResult>> results =
            LongStream.rangeClosed(1, 3L * MAX_UNANSWERED_PROOF_COUNT)
                .mapToObj(position -> waiter.awaitToken(createToken(position), WAIT_TIMEOUT))
                .toList();

        standbys.forEach(standby -> startStandby(loop, config, standby));

        assertThat(results.stream().map(result -> result.join().state()).distinct())
            .containsExactly(WaitResult.State.SAVED);
      }
    }
  }

  private static String createToken(long position) {
    WriteProof proof = new WriteProof("db", position, 1, 1, 0, 0, 1);
    return new CausalToken(
            CLUSTER_ID, 1, new HybridTimestamp(1, 0, 0), /* isComplete= */ true, List.of(proof))
        .encode();
  }

  private static void startStandby(
      SystemEventLoop loop, ClusterConfig config, StandbyConfig standby) {
    Credentials credentials = Credentials.loadNode(config, standby.name());
    loop.execute(
        () ->
            Acceptor.listen(
                loop.createPlatform(new SystemClock(), new SystemDisk(), credentials),
                standby.address(),
                Hello.create(config, Role.STANDBY, standby.name()),
                (_, connection) -> Optional.of(createSession(loop, connection::send))));
  }

  /**
   * Answers the proof checks at the next read of the watermark. They get no verdicts if they exceed
   * {@link #MAX_UNANSWERED_PROOF_COUNT}, which has the effect of their timeout.
   */
  private static Acceptor.Session createSession(SystemEventLoop loop, Consumer<Reply> sender) {
    Map<Long, Integer> proofCountsByRequestId = new HashMap<>();
    return message -> {
      Request request = (Request) message;
      switch (request.query()) {
        case CheckProofs check -> proofCountsByRequestId.put(request.id(), check.proofs().size());
        case ReadTopology _ -> sender.accept(new Reply(request.id(), new StoredTopology(TOPOLOGY)));
        default -> {
          boolean isOverloaded =
              proofCountsByRequestId.values().stream().mapToInt(Integer::intValue).sum()
                  > MAX_UNANSWERED_PROOF_COUNT;
          proofCountsByRequestId.forEach(
              (id, proofCount) -> {
                List<Verdict> verdicts =
                    Collections.nCopies(isOverloaded ? 0 : proofCount, Verdict.MATCHES);
                sender.accept(new Reply(id, new Verdicts(1, verdicts, Long.MAX_VALUE)));
              });
          proofCountsByRequestId.clear();
          Reply report = new Reply(request.id(), LaggingNodeTest.createReport(5, Map.of()));
          loop.schedule(MILLISECONDS.toNanos(20), () -> sender.accept(report));
        }
      }
    };
  }
}

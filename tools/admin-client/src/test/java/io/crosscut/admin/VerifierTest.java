package io.crosscut.admin;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.Verifier.NodeResult;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Role;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.config.TlsConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.CatalogProtocol.Query;
import io.crosscut.protocol.message.CatalogProtocol.ReadLocalReport;
import io.crosscut.protocol.message.CatalogProtocol.Reply;
import io.crosscut.protocol.message.CatalogProtocol.Request;
import io.crosscut.protocol.message.CatalogProtocol.Verification;
import io.crosscut.protocol.message.CatalogProtocol.Verify;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.session.Acceptor;
import io.crosscut.protocol.tls.CertificateAuthority;
import io.crosscut.protocol.tls.Credentials;
import io.crosscut.protocol.transport.SystemEventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Polls a scripted standby over TLS, which closes the connection instead of answering some queries.
 */
@Timeout(value = 3, unit = MINUTES)
class VerifierTest {
  private static final Verify QUERY = new Verify(7);
  private static final String NAME = "standby";

  private final List<Query> receivedQueries = new CopyOnWriteArrayList<>();
  @TempDir private Path directory;

  @Test
  void continuesTheSameVerificationAfterEachLostConnection() throws IOException {
    assertThat(verifyStandby(queryCount -> queryCount % 2 == 1, 10))
        .isEqualTo(new NodeResult(NAME, null, 1000, 2, List.of(), List.of()));
    assertThat(receivedQueries).hasSize(10).containsOnly(QUERY);
  }

  @Test
  void reportsANodeThatLosesEveryConnection() throws IOException {
    NodeResult result = verifyStandby(_ -> true, 1);

    assertThat(result.isIntact()).isFalse();
    assertThat(result.error()).contains(NAME, "the connection was lost");
    assertThat(receivedQueries).hasSizeBetween(2, 4);
  }

  /** The node's own watermark is at cut 5, so it reports no missing cut. */
  @Test
  void reportsANodeThatLacksTheSavedWatermark() throws IOException {
    NodeResult result =
        verifyStandby(
            _ -> false,
            1,
            node -> Verifier.verifyCuts(node, QUERY, IntervalSet.ofRange(1, 9), Duration.ZERO));

    assertThat(result.isIntact()).isFalse();
    assertThat(result.missingCuts()).containsExactly(new IntervalSet.Range(6, 9));
  }

  /** The node reports the same {@code checkedBytes} in each answer. */
  @Test
  void reportsANodeWhoseReadsHang() throws IOException {
    NodeResult result =
        verifyStandby(
            _ -> false,
            20,
            node ->
                Verifier.verifyNode(
                    node, QUERY, IntervalSet.ofRange(1, 5), Duration.ofMillis(300)));

    assertThat(result.isIntact()).isFalse();
    assertThat(result.error()).contains("has read nothing");
  }

  @FunctionalInterface
  private interface NodeVerifier {
    NodeResult verifyNode(StandbyClient node) throws IOException;
  }

  /** {@code closesConnection} receives the number of queries so far. */
  private NodeResult verifyStandby(IntPredicate closesConnection, int finalQueryCount)
      throws IOException {
    return verifyStandby(
        closesConnection,
        finalQueryCount,
        node -> Verifier.verifyNode(node, QUERY, IntervalSet.ofRange(1, 5), Duration.ofMinutes(3)));
  }

  private NodeResult verifyStandby(
      IntPredicate closesConnection, int finalQueryCount, NodeVerifier verifier)
      throws IOException {
    try (PortReservation ports = new PortReservation();
        SystemEventLoop loop = new SystemEventLoop()) {
      StandbyConfig standby =
          new StandbyConfig(NAME, ports.allocateAddress(), null, directory, null);
      ClusterConfig config =
          ClusterConfig.createWithDefaults(
                  UUID.randomUUID(), List.of(), List.of(standby), List.of(), List.of())
              .withTls(new TlsConfig(directory, null));
      CertificateAuthority.issueMissing(config);
      Platform server =
          loop.createPlatform(
              new SystemClock(), new SystemDisk(), Credentials.loadNode(config, NAME));
      Platform client =
          loop.createPlatform(
              new SystemClock(), new SystemDisk(), Credentials.loadOperator(config));
      Acceptor.SessionFactory sessions =
          (_, connection) ->
              Optional.of(
                  message -> {
                    Request request = (Request) message;
                    receivedQueries.add(request.query());
                    if (closesConnection.test(receivedQueries.size())) {
                      connection.close();
                    } else if (request.query() instanceof ReadLocalReport) {
                      connection.send(
                          new Reply(request.id(), LaggingNodeTest.createReport(5, Map.of())));
                    } else {
                      boolean finished = receivedQueries.size() >= finalQueryCount;
                      connection.send(
                          new Reply(
                              request.id(),
                              new Verification(
                                  finished, 1000, 2, 0, IntervalSet.EMPTY, List.of())));
                    }
                  });
      loop.execute(
          () ->
              Acceptor.listen(
                  server, standby.address(), Hello.create(config, Role.STANDBY, NAME), sessions));
      return verifier.verifyNode(
          StandbyClient.connect(
              client, standby, Hello.createOperator(config), () -> 0, Optional::empty));
    }
  }
}

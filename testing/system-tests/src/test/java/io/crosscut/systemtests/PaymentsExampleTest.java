package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.client.CausalContext;
import io.crosscut.client.CausalToken;
import io.crosscut.client.HybridTimestamp;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.standin.StandinConfig;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the services of examples/payments from their sources. */
final class PaymentsExampleTest extends ClusterTestBase {
  private record Service(Process process, Path outputFile, URI uri) {
    String readOutput() throws IOException {
      return Files.readString(outputFile);
    }
  }

  private static final String MAIN_SOURCE =
      "../../examples/payments/src/main/java/io/crosscut/example/payments/PaymentApplication.java";
  private static final String READY_PREFIX = "Listening on ";

  private final List<Process> processes = new ArrayList<>();
  private final HttpClient http =
      HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
  private Service payout;
  private Service checkout;

  @BeforeAll
  void startServices(@TempDir Path temporaryDirectory) throws Exception {
    createCluster(temporaryDirectory, SampleData.PLAN);
    startNodesAndConnect(cluster.listNodes());
    payout = startService("payout", cluster.getConfigFile(), 0);
    checkout = startService("checkout", cluster.getConfigFile(), 0, payout.uri());
  }

  @AfterAll
  void stopServices() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    http.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"12.5", "12, \"amount_cents\": 13"})
  void refusesAnAmbiguousAmount(String amount) throws Exception {
    assertThat(postPayment(checkout, formatPayment("ambiguous", amount)).statusCode())
        .isEqualTo(400);
  }

  @ParameterizedTest
  @ValueSource(strings = {"debit", "credit"})
  void paysNothingIfTheLedgerHasOnlyOneRow(String row) throws Exception {
    String id = "only-" + row;
    String payment = formatPayment(id, "100");
    client.getDatabase().put(row + "/" + id, payment.getBytes(UTF_8)).join();

    assertThat(postUntilDecided(checkout, payment).statusCode()).isEqualTo(410);
    assertThat(payout.readOutput()).doesNotContain(id);
  }

  @Test
  void refusesAForgedTokenAsAnInvalidRequest() throws Exception {
    String payment = formatPayment("forged", "100");
    String token =
        new CausalToken(
                cluster.getConfig().clusterId(), 1, new HybridTimestamp(1_000_000_000, 0, 0))
            .encode();
    // Once a cut is saved, every service has the key.
    assertThat(postUntilDecided(checkout, formatPayment("authentic", "100")).statusCode())
        .isEqualTo(200);

    for (Service service : List.of(checkout, payout)) {
      HttpResponse<String> response = postPayment(service, payment, token);
      assertThat(response.statusCode()).as(response.body()).isEqualTo(400);
    }
    assertThat(payout.readOutput()).doesNotContain("forged");
  }

  @Test
  void refusesAPayoutWhoseTokenNamesNoWrite() throws Exception {
    String token = new CausalContext(cluster.getConfig().clusterId(), 1).exportToken();

    assertThat(postUntilDecided(payout, formatPayment("empty", "100"), token).statusCode())
        .isEqualTo(400);
    assertThat(payout.readOutput()).doesNotContain("empty");
  }

  /** The services of a restored copy have another {@code cluster_id}, and the same bank. */
  @Test
  void idempotencyKeysDoNotDependOnTheClusterId() throws Exception {
    assertThat(postUntilDecided(checkout, formatPayment("restored", "100")).statusCode())
        .isEqualTo(200);

    try (Stream<Path> paths = Files.walk(directory.resolve(".crosscut-example-bank"))) {
      assertThat(paths.filter(path -> path.endsWith("restored")))
          .singleElement()
          .asString()
          .doesNotContain(cluster.getConfig().clusterId().toString());
    }
  }

  @Test
  void newPayoutProcessRepeatsNoTransfer() throws Exception {
    String payment = formatPayment("repeated", "100");
    HttpResponse<String> first = postUntilDecided(checkout, payment);
    assertThat(first.statusCode()).isEqualTo(200);
    assertThat(postUntilDecided(checkout, payment).statusCode()).isEqualTo(200);
    Service newPayout = startService("payout", cluster.getConfigFile(), 0);

    String token = first.headers().firstValue("Crosscut-Token").orElseThrow();
    assertThat(postUntilDecided(newPayout, payment, token).statusCode()).isEqualTo(200);

    assertThat(payout.readOutput() + newPayout.readOutput())
        .containsOnlyOnce("Transferred 100 cents to repeated");
  }

  @Test
  void refusesAPaidIdForAnotherAmountAfterItsRowsAreLost() throws Exception {
    assertThat(postUntilDecided(checkout, formatPayment("reused", "100")).statusCode())
        .isEqualTo(200);
    client.getDatabase().delete("debit/reused").join();
    client.getDatabase().delete("credit/reused").join();

    assertThat(postUntilDecided(checkout, formatPayment("reused", "200")).statusCode())
        .isEqualTo(409);
    assertThat(payout.readOutput()).containsOnlyOnce("cents to reused");
  }

  @Test
  void servicesOnDifferentTimelinesReportNoInvalidRequest() throws Exception {
    Path promotedFile = cluster.getConfigFile().resolveSibling("promoted.toml");
    Files.writeString(
        promotedFile,
        "timeline = 2\n"
            + Files.readString(cluster.getConfigFile()).replaceAll("(?m)^timeline *=.*", ""));
    Service promotedPayout = startService("payout", promotedFile, 0);
    Service oldCheckout =
        startService("checkout", cluster.getConfigFile(), 0, promotedPayout.uri());
    String payment = formatPayment("failover", "100");

    assertThat(postPayment(oldCheckout, payment).statusCode()).isEqualTo(410);
    String promotedToken = new CausalContext(cluster.getConfig().clusterId(), 2).exportToken();
    assertThat(postPayment(payout, payment, promotedToken).statusCode()).isEqualTo(503);
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void paysNothingWhileTheCutsAreFlagged() throws Exception {
    StandinConfig database = SampleData.findStandin(cluster.getConfig(), "database");
    client.getDatabase().put("before-break", new byte[1]).join();
    awaitEarlierWrites();
    AgentConfig agent = cluster.getConfig().findAgentOf(database.name()).orElseThrow();
    cluster.killNodes(listNodesNamed(agent.name(), database.name()));
    new SystemDisk().deleteRecursively(agent.dataDirectory());
    deleteMarkerRecords(database.name());
    ClusterReadiness.startAndAwait(cluster, listNodesNamed(database.name()));
    cluster.startNodes(listNodesNamed(agent.name()));
    waitUntil("the break is committed", () -> getHistory(database).isCurrentGenerationBroken());
    CrosscutProcess.runInProcess(appendConfig(new Object[] {"reseed"}, "--source", database.name()))
        .requireSuccess();
    waitUntil("the source is reseeded", () -> !getHistory(database).isCurrentGenerationBroken());
    CrosscutProcess.awaitSavedCut(
        catalog, getHistory(database).generations().getLast().firstEpoch());

    HttpResponse<String> response = postPayment(checkout, formatPayment("after-break", "100"));

    assertThat(response.statusCode()).isEqualTo(503);
    assertThat(response.body()).contains("is flagged");
    assertThat(payout.readOutput()).doesNotContain("after-break");
  }

  /** The merchant has the name {@code id}, so the bank's output identifies the payment. */
  private static String formatPayment(String id, String amount) {
    return "{\"id\": \"%1$s\", \"amount_cents\": %2$s, \"merchant\": \"%1$s\"}"
        .formatted(id, amount);
  }

  /** Repeats the request after each timeout of the wait for its cut. */
  private HttpResponse<String> postUntilDecided(Service service, String payment, String... tokens)
      throws IOException, InterruptedException {
    HttpResponse<String> response;
    do {
      response = postPayment(service, payment, tokens);
    } while (response.statusCode() == 503 && response.body().contains("paid nothing out"));
    return response;
  }

  private HttpResponse<String> postPayment(Service service, String payment, String... tokens)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(service.uri()).POST(HttpRequest.BodyPublishers.ofString(payment));
    Stream.of(tokens).forEach(token -> request.header("Crosscut-Token", token));
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  private Service startService(Object... arguments) throws Exception {
    Path outputFile = Files.createTempFile(directory, "example-", ".log");
    Stream<Object> launcher =
        Stream.of(
            Path.of(System.getProperty("java.home"), "bin", "java"),
            "-Duser.home=" + directory,
            "-cp",
            System.getProperty("java.class.path"),
            MAIN_SOURCE);
    Process process =
        new ProcessBuilder(
                Stream.concat(launcher, Stream.of(arguments)).map(Object::toString).toList())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    processes.add(process);
    waitUntil(
        "the service has started or ended",
        () -> Files.readString(outputFile).contains(READY_PREFIX) || !process.isAlive());
    String output = Files.readString(outputFile);
    assertThat(output).contains(READY_PREFIX);
    String uri = output.substring(output.indexOf(READY_PREFIX) + READY_PREFIX.length()).strip();
    return new Service(process, outputFile, URI.create(uri));
  }
}

package io.crosscut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.codec.Json;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.standin.StandinConfig;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CertificateCommandsTest {
  @TempDir Path directory;

  @Test
  void initKeepsStandinsOnLoopbackAndOverwritesNothing() {
    runCommand(0, "init", "--coordinators=p1,p2,p3", "--standbys=s1,s2,s3:9000");
    assertThat(
            ConfigFiles.read(directory.resolve("crosscut.toml")).listSources(StandinConfig.class))
        .extracting(standin -> standin.address().host())
        .containsOnly("127.0.0.1");
    assertThat(runCommand(2, "init")).contains("crosscut.toml exists");
  }

  @ParameterizedTest
  @CsvSource({
    "--standbys=one, exactly 3",
    "'--standbys=a,b,c,d', for each replica group",
    "--shards=0, --shards",
    "--queue-hosts=host:99999, port 99999",
    "--topic=a/b=1, queue/a/b/0"
  })
  void initWritesNothingForInvalidOptions(String option, String expectedMessage) {
    assertThat(runCommand(2, "init", option)).contains(expectedMessage);
    assertThat(directory).isEmptyDirectory();
  }

  @ParameterizedTest
  @CsvSource({"standby-0, s1", "standby-1, 192.0.2.7", "standby-2, fd00:0:0:0:0:0:0:6"})
  void standbyCertificateNamesTheHostOfItsWaitAddress(String name, String expectedHost)
      throws Exception {
    runCommand(0, "init", "--standbys=s1,192.0.2.7,fd00::6");
    String keyFile = Files.readString(directory.resolve("tls/standby." + name + ".pem"));
    byte[] pemBlock = keyFile.substring(keyFile.indexOf("-----BEGIN CERTIFICATE")).getBytes(UTF_8);

    X509Certificate certificate =
        (X509Certificate)
            CertificateFactory.getInstance("X.509")
                .generateCertificate(new ByteArrayInputStream(pemBlock));

    assertThat(certificate.getSubjectAlternativeNames())
        .map(entry -> String.valueOf(entry.get(1)))
        .contains(expectedHost);
  }

  @Test
  void initFormsReplicaGroupsAndAssignsHttpAddresses() {
    runCommand(
        0,
        "init",
        "--standbys=s1,s2,s3",
        "--standby=s4",
        "--standby=s5",
        "--standby=[fd00::6]",
        "--queue-hosts=p2",
        "--topic=orders=2",
        "--expose-http");
    ClusterConfig config = ConfigFiles.read(directory.resolve("crosscut.toml"));
    assertThat(config.listStandbys(2))
        .extracting(standby -> standby.httpAddress().host())
        .containsExactly("s4", "s5", "[fd00::6]");
    assertThat(config.agents()).extracting(AgentConfig::getGroup).containsExactly(1, 2, 1);
    assertThat(config.getAgent("agent-queue-0").httpAddress().host()).isEqualTo("p2");
    assertThat(config.getSource("queue-0", StandinConfig.class).streams())
        .containsExactly("queue/orders/0", "queue/orders/1");
  }

  @ParameterizedTest
  @CsvSource({
    ":9408, :9404, agent[1].http_address '127.0.0.1:9404' collides with agent[0].http_address",
    ":9408, :65535, leaves no port for the spare",
    ":7406, :7403, standby[0].wait_address '127.0.0.1:7403' collides with standby[0].address",
    "group = 1, group = 2, standby has 2 tables with group = 1",
    "source = .queue-0., source = 'queue', agent[1].source 'queue' names no [[standin]]"
  })
  void checkRefusesInconsistentEdits(String pattern, String replacement, String expectedMessage)
      throws IOException {
    runCommand(0, "init", "--expose-http");
    Path file = directory.resolve("crosscut.toml");
    Files.writeString(file, Files.readString(file).replaceFirst(pattern, replacement));
    assertThat(runCommand(2, "config", "check")).contains(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "db/1 | db/70 | standin[0].streams is refused: stream 'db/1' is missing",
        "db/1 | db/01 | standin[0].streams is refused: stream name 'db/01' is invalid",
        "db/1 | objects/70 | standin[0].streams has 'objects/70'",
        "service = .queue. | service = 'cache' | standin[1].service 'cache' is unknown",
        "(?=service = .database.) | retention = '1d' # | standin[0].retention applies to a queue"
      })
  void errorInAStandinTableNamesItsLineAndKey(
      String pattern, String replacement, String expectedMessage) throws IOException {
    runCommand(0, "init");
    Path file = directory.resolve("crosscut.toml");
    List<String> original = Files.readAllLines(file);
    Files.writeString(
        file, Files.readString(file).replaceFirst(pattern, replacement.replace('#', '\n')));
    int editedIndex = Arrays.mismatch(original.toArray(), Files.readAllLines(file).toArray());

    assertThat(runCommand(2, "config", "check"))
        .contains("crosscut.toml: line " + (editedIndex + 1) + ": " + expectedMessage);
  }

  @Test
  void hostGetsOnlyItsOwnKeysAndUnits() {
    runCommand(0, "init", "--coordinators=p1,p2,p3", "--queue-hosts=p2");
    assertThat(runCommand(0, "config", "files", "--host=p2").lines())
        .containsExactly(
            "crosscut.toml",
            "tls/trust.pem",
            "tls/coordinator.coordinator-1.pem",
            "tls/agent.agent-queue-0.pem")
        .allMatch(file -> Files.exists(directory.resolve(file)));
    assertThat(runCommand(0, "config", "units", "--host=p2").lines())
        .containsExactly(
            "crosscut-coordinator@coordinator-1.service",
            "crosscut-standin@queue-0.service",
            "crosscut-agent@agent-queue-0.service",
            "crosscut-agent-spare@agent-queue-0.service");
    assertThat(runCommand(2, "config", "units", "--host=p4")).contains("p1, p2, p3");
  }

  @Test
  void listReportsMissingAndExpiringCertificates() {
    runCommand(0, "init");
    runCommand(0, "certificates", "revoke", "--name=standby-1");
    assertThat(runCommand(1, "certificates", "list")).containsPattern("standby-1 +missing");
    assertThat(runCommand(0, "certificates", "issue", "--operator=on-call", "--validity-days=7"))
        .contains("standby.standby-1.pem", "operator.on-call.pem")
        .doesNotContain("standby-0");
    assertThat(runCommand(1, "certificates", "list")).containsPattern("on-call +expiring");
    runCommand(0, "certificates", "rotate", "--name=on-call", "--name=standby-1");
    assertThat(runCommand(0, "certificates", "list")).containsPattern("on-call +superseded");
    runCommand(0, "certificates", "retire");
    assertThat(
            Json.MAPPER
                .readTree(runCommand(0, "certificates", "list", "--json"))
                .findValuesAsString("state"))
        .hasSize(12)
        .containsOnly("valid");
  }

  @Test
  void refusesInvalidNamesAndAHostWithoutTheAuthority() throws IOException {
    runCommand(0, "init");
    assertThat(runCommand(2, "certificates", "issue", "--operator=../escaped"))
        .contains("is invalid");
    assertThat(runCommand(2, "certificates", "rotate", "--name=absent"))
        .contains("no certificate has the name");
    Files.delete(directory.resolve("tls/authority.pem"));
    assertThat(runCommand(2, "certificates", "issue")).contains("authority.pem does not exist");
  }

  private String runCommand(int expectedExitCode, String... arguments) {
    String location =
        arguments[0].equals("init")
            ? "--dir=" + directory
            : "--config=" + directory.resolve("crosscut.toml");
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    int exitCode =
        Main.createCommandLine()
            .setOut(writer)
            .setErr(writer)
            .execute(
                Stream.concat(Stream.of(arguments), Stream.of(location)).toArray(String[]::new));
    assertThat(exitCode).as("exit code; output: %s", output).isEqualTo(expectedExitCode);
    return output.toString();
  }
}

package io.crosscut.postgres;

import static io.crosscut.connector.external.ServerInspection.Severity.ERROR;
import static io.crosscut.connector.external.ServerInspection.Severity.WARNING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.crosscut.connector.external.ServerInspection.Finding;
import io.crosscut.connector.external.ServerInspection.Severity;
import io.crosscut.platform.Address;
import io.crosscut.platform.InvalidKeyException;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.servers.Commands;
import io.crosscut.servers.ServerUser;
import io.crosscut.servers.postgres.PostgresCluster;
import io.crosscut.servers.postgres.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyStore;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests {@code inspectServer}, and the keys for addresses, credentials and TLS. */
class InspectionTest {
  @TempDir static Path directory;
  private static PostgresCluster cluster;
  private static PostgresServer server;

  @BeforeAll
  static void startServer() throws Exception {
    cluster = PostgresCluster.startServer(directory);
    server = cluster.getPrimary();
  }

  @AfterAll
  static void stopServer() throws IOException {
    cluster.close();
  }

  @Test
  void documentedSettingsAndPrivilegesHaveNoFindings() throws Exception {
    assertThat(inspectServer(TestBackup.createConfig(cluster, directory, 60_000))).isEmpty();
  }

  @Test
  void unsafeServerHasAFindingForEachProblem(@TempDir Path otherDirectory) throws Exception {
    try (PostgresCluster unsafe =
            PostgresCluster.startServer(
                otherDirectory,
                "wal_level = minimal",
                "max_wal_senders = 0",
                "max_replication_slots = 0",
                "max_slot_wal_keep_size = -1",
                "fsync = off",
                "synchronous_commit = off");
        TestBackup backup = new TestBackup(unsafe, otherDirectory)) {
      unsafe
          .getPrimary()
          .executeSql(
              "ALTER ROLE crosscut NOREPLICATION",
              "REVOKE EXECUTE ON FUNCTION pg_drop_replication_slot FROM PUBLIC",
              "CREATE UNLOGGED TABLE cache (id int PRIMARY KEY)",
              "CREATE UNLOGGED TABLE numbered (id serial)",
              "CREATE UNLOGGED SEQUENCE payment_id",
              "REVOKE pg_read_all_data FROM " + PostgresCluster.BACKUP_USER,
              "ALTER ROLE application SET synchronous_commit = off",
              "CREATE DATABASE closed",
              "REVOKE CONNECT ON DATABASE closed FROM PUBLIC");

      assertThat(backup.source.inspectServer())
          .extracting(Finding::severity, Finding::subject)
          .containsExactlyInAnyOrder(
              tuple(ERROR, "wal_level"),
              tuple(ERROR, "max_wal_senders"),
              tuple(ERROR, "max_replication_slots"),
              tuple(ERROR, "max_slot_wal_keep_size"),
              tuple(ERROR, "fsync"),
              tuple(ERROR, "REPLICATION"),
              tuple(ERROR, "pg_drop_replication_slot(name)"),
              tuple(WARNING, "synchronous_commit"),
              tuple(WARNING, "synchronous_commit"),
              tuple(WARNING, "public.cache"),
              tuple(WARNING, "public.numbered"),
              tuple(WARNING, "public.payment_id"),
              tuple(WARNING, "closed"));
      assertThatThrownBy(backup::seedSource).hasMessageContaining("max_slot_wal_keep_size = -1");

      unsafe
          .getPrimary()
          .executeSql("GRANT EXECUTE ON FUNCTION pg_drop_replication_slot TO PUBLIC");
      Path passwordFile = cluster.getPasswordFile();
      unsafe
          .getPrimary()
          .executeSql(
              "ALTER ROLE crosscut PASSWORD '" + Files.readString(passwordFile).strip() + "'");
      List<Address> unrelated = List.of(server.getAddress(), unsafe.getPrimary().getAddress());
      assertThat(inspectServer(createConfig(unrelated, passwordFile, null)))
          .anyMatch(finding -> finding.problem().contains("different system identifiers"));
    }
  }

  @Test
  void unreachableReplicaIsNoErrorAndAnUnreachablePrimaryAnException() throws Exception {
    try (PortReservation ports = new PortReservation()) {
      Address unused = ports.allocateAddress();
      Path passwordFile = cluster.getPasswordFile();

      assertThat(
              inspectServer(createConfig(List.of(unused, server.getAddress()), passwordFile, null)))
          .extracting(Finding::severity, Finding::subject)
          .containsExactly(
              tuple(Severity.UNREACHABLE, "addresses"),
              tuple(WARNING, "synchronous_standby_names"));
      assertThatThrownBy(() -> inspectServer(createConfig(List.of(unused), passwordFile, null)))
          .isInstanceOf(IOException.class)
          .hasMessageContaining(unused.toString());
    }
  }

  @Test
  void passwordFileIsReadAsEditorsSaveItAndNeverShown() throws Exception {
    String password = Files.readString(cluster.getPasswordFile()).strip();
    Path file = Files.writeString(directory.resolve("edited"), "\uFEFF" + password + "\r\n");
    PostgresConfig config = createConfig(cluster.listAddresses(), file, null);
    assertThat(inspectServer(config)).isEmpty();

    Files.writeString(file, "wrong-secret");

    assertThat(inspectServer(config))
        .singleElement()
        .asString()
        .contains("ERROR", "password authentication failed")
        .doesNotContain("wrong-secret");
  }

  @Test
  void serverIsVerifiedAndBackedUpOverTls() throws Exception {
    Path certificate = createCertificate("server");
    Path otherCertificate = createCertificate("other");
    ServerUser.transferOwnership(directory);
    server.changeSetting("ssl_cert_file", certificate.toString());
    server.changeSetting("ssl_key_file", certificate.toString());
    server.changeSetting("ssl", "on");
    List<Address> addresses = cluster.listAddresses();
    Path passwordFile = cluster.getPasswordFile();

    try (TestBackup backup =
        new TestBackup(cluster, directory, createConfig(addresses, passwordFile, certificate))) {
      backup.seedSource();
      backup.saveCut();
      assertThat(
              server.queryValue(
                  "SELECT bool_and(ssl) FROM pg_stat_ssl JOIN pg_stat_replication USING (pid)"))
          .isEqualTo("t");
    }
    assertThatThrownBy(() -> inspectServer(createConfig(addresses, passwordFile, otherCertificate)))
        .hasMessageContaining("SSL error");
  }

  @Test
  void agentAuthenticatesWithAClientCertificate(@TempDir Path otherDirectory) throws Exception {
    Path certificate = createCertificate(PostgresCluster.BACKUP_USER);
    ServerUser.transferOwnership(directory);
    try (PostgresCluster other =
        PostgresCluster.startServer(
            otherDirectory,
            "ssl = on",
            "ssl_cert_file = '" + certificate + "'",
            "ssl_key_file = '" + certificate + "'",
            "ssl_ca_file = '" + certificate + "'")) {
      other.getPrimary().stop();
      Files.writeString(
          other.getPrimary().getDataDirectory().resolve("pg_hba.conf"),
          """
          hostssl all,replication crosscut 127.0.0.0/8 cert
          host all postgres 127.0.0.0/8 scram-sha-256
          """);
      other.getPrimary().start();
      PostgresConfig config =
          new PostgresConfig(
              TestBackup.SOURCE_NAME,
              "localhost",
              other.listAddresses(),
              PostgresCluster.BACKUP_USER,
              null,
              otherDirectory.resolve("spool"),
              null,
              "require",
              null,
              Path.of(certificate + ".public"),
              Path.of(certificate + ".key"),
              60_000,
              null);

      assertThat(inspectServer(config)).isEmpty();
    }
  }

  @Test
  void onlyLoopbackAddressesSkipVerificationByDefault() {
    PostgresConfig config = TestBackup.createConfig(cluster, directory, 1000);

    assertThat(config.selectSslMode(Address.parse("127.0.0.1:5432"))).isEqualTo("prefer");
    assertThat(config.selectSslMode(Address.parse("127.example.com:5432")))
        .isEqualTo("verify-full");
  }

  @Test
  void emptyAddressListIsRefused() {
    assertThatThrownBy(createConfig(List.of(), null, null)::validateKeys)
        .isInstanceOf(InvalidKeyException.class)
        .hasMessageContaining("list the primary");
  }

  private static List<Finding> inspectServer(PostgresConfig config) throws IOException {
    try (TestBackup backup = new TestBackup(cluster, directory, config)) {
      return backup.source.inspectServer();
    }
  }

  private static PostgresConfig createConfig(
      List<Address> addresses, Path passwordFile, Path rootCertificate) {
    return new PostgresConfig(
        TestBackup.SOURCE_NAME,
        "localhost",
        addresses,
        PostgresCluster.BACKUP_USER,
        passwordFile,
        directory.resolve("spool"),
        null,
        rootCertificate == null ? null : "verify-full",
        rootCertificate == null ? null : Path.of(rootCertificate + ".public"),
        null,
        null,
        60_000,
        null);
  }

  /** Returns a file with a self-signed certificate and its key. Two more files have one each. */
  private static Path createCertificate(String name) throws Exception {
    Path storeFile = directory.resolve(name + ".p12");
    Commands.runCommand(
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin/keytool").toString(),
            "-genkeypair",
            "-keyalg",
            "EC",
            "-alias",
            name,
            "-dname",
            "CN=" + name,
            "-ext",
            "san=ip:" + server.getAddress().host(),
            "-keystore",
            storeFile.toString(),
            "-storepass",
            "password"),
        Duration.ofMinutes(1));
    char[] storePassword = "password".toCharArray();
    KeyStore store = KeyStore.getInstance(storeFile.toFile(), storePassword);
    String certificate = formatPem("CERTIFICATE", store.getCertificate(name).getEncoded());
    Files.writeString(directory.resolve(name + ".pem.public"), certificate);
    String key = formatPem("PRIVATE KEY", store.getKey(name, storePassword).getEncoded());
    writePrivateFile(name + ".pem.key", key);
    return writePrivateFile(name + ".pem", certificate + key);
  }

  private static Path writePrivateFile(String name, String content) throws IOException {
    return Files.setPosixFilePermissions(
        Files.writeString(directory.resolve(name), content),
        PosixFilePermissions.fromString("rw-------"));
  }

  private static String formatPem(String label, byte[] content) {
    return "-----BEGIN %s-----\n%s\n-----END %1$s-----\n"
        .formatted(label, Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content));
  }
}

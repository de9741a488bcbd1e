package io.crosscut.protocol.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.crosscut.platform.Address;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.config.TlsConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Older copies of authority.pem and trust.pem return, as after the loss of a host. */
class OutdatedCopyTest {
  private static final Duration VALIDITY = Duration.ofDays(1);

  @TempDir private Path directory;
  private ClusterConfig config;
  private Path authorityFile;
  private Path trustFile;
  private String oldAuthority;
  private String oldTrust;
  private X509Certificate agentCertificate;

  @BeforeEach
  void createAuthority() throws IOException {
    config = createCluster(directory);
    authorityFile = new TlsDirectory(directory).getAuthorityFile();
    trustFile = new TlsDirectory(directory).getTrustFile();
    oldAuthority = Files.readString(authorityFile);
    oldTrust = Files.readString(trustFile);
    agentCertificate =
        PemFile.read(directory.resolve("agent.agent.pem"), "").certificates().getFirst();
  }

  @Test
  void rotationKeepsARevocationThatTheAuthorityFileLacks() throws IOException {
    revokeAgent();
    Files.writeString(authorityFile, oldAuthority);
    assertThat(rotateKeys()).doesNotContain(trustFile, directory.resolve("agent.agent.pem"));
    assertAgentRevoked(Credentials.loadNode(config, "standby"));

    CertificateAuthority.runLocked(config, CertificateAuthority::retireSuperseded);
    assertAgentRevoked(Credentials.loadNode(config, "standby"));
  }

  @Test
  void rotationReplacesLostKeysThatWereRenewedAfterTheCopy() throws IOException {
    rotateKeys();
    CertificateAuthority.runLocked(config, CertificateAuthority::retireSuperseded);
    Files.writeString(authorityFile, oldAuthority);
    Files.delete(directory.resolve("agent.agent.pem"));
    Files.writeString(directory.resolve("standby.standby.pem"), "damaged");
    for (String name : List.of("agent", "standby")) {
      CertificateAuthority.runLocked(
          config, authority -> authority.rotateKeys(List.of(name), VALIDITY));
      assertAgentRevoked(Credentials.loadNode(config, name));
    }
  }

  @Test
  void rotationOfAllKeysIncludesThoseRenewedAfterTheCopy() throws IOException {
    List<Path> expectedFiles = rotateKeys();
    CertificateAuthority.runLocked(config, CertificateAuthority::retireSuperseded);
    Files.writeString(authorityFile, oldAuthority);
    assertThat(rotateKeys()).containsExactlyInAnyOrderElementsOf(expectedFiles);
  }

  @Test
  void revocationIncludesAKeyFileThatWasIssuedAfterTheCopy() throws IOException {
    rotateKeys();
    agentCertificate =
        PemFile.read(directory.resolve("agent.agent.pem"), "").certificates().getFirst();
    Files.writeString(authorityFile, oldAuthority);
    revokeAgent();
    assertAgentRevoked(Credentials.loadNode(config, "standby"));
  }

  @Test
  void rotationRepairsAndReportsAnOutdatedTrustFile() throws IOException {
    revokeAgent();
    Files.writeString(trustFile, oldTrust);
    assertThat(rotateKeys()).contains(trustFile);
    assertAgentRevoked(Credentials.loadNode(config, "standby"));
  }

  @Test
  void refusesAnAuthorityFileWithoutTheNewestAuthority() throws IOException {
    CertificateAuthority.runLocked(config, CertificateAuthority::addAuthority);
    String trust = Files.readString(trustFile);
    Credentials running = Credentials.loadNode(config, "standby");
    Files.writeString(authorityFile, oldAuthority);
    assertThatThrownBy(this::rotateKeys).hasMessageContaining("lacks the newest authority");
    assertThat(trustFile).hasContent(trust);

    Files.delete(authorityFile);
    Files.delete(trustFile);
    CertificateAuthority.issueMissing(config);
    assertThat(running.reloadTrust().reloadKey()).isNotSameAs(running);
  }

  @Test
  void rotationDoesNotTrustARetiredAuthorityAgain() throws IOException {
    CertificateAuthority.runLocked(config, CertificateAuthority::addAuthority);
    String bothAuthorities = Files.readString(authorityFile);
    rotateKeys();
    CertificateAuthority.runLocked(config, CertificateAuthority::retireSuperseded);
    Files.writeString(authorityFile, bothAuthorities);
    rotateKeys();
    assertThatThrownBy(() -> Credentials.loadNode(config, "standby").verifyPeer(agentCertificate))
        .hasMessageContaining("is not signed by an authority");
  }

  @Test
  void runningNodeKeepsARevocationThatTheTrustFileLacks() throws IOException {
    revokeAgent();
    Credentials running = Credentials.loadNode(config, "standby");
    Files.writeString(trustFile, oldTrust);
    assertAgentRevoked(running.reloadTrust());
  }

  @Test
  void runningNodeRefusesATrustFileWithoutItsNewestAuthority() throws IOException {
    CertificateAuthority.runLocked(config, CertificateAuthority::addAuthority);
    Credentials running = Credentials.loadNode(config, "standby");
    Files.writeString(trustFile, oldTrust);
    assertThatThrownBy(running::reloadTrust).hasMessageContaining("is older than");
  }

  @Test
  void runningNodeRefusesTheTrustFileOfAnotherCluster() throws IOException {
    Credentials running = Credentials.loadNode(config, "standby");
    createCluster(directory.resolve("other"));
    Files.writeString(trustFile, Files.readString(directory.resolve("other/trust.pem")));
    assertThatThrownBy(running::reloadTrust).hasMessageContaining("does not belong to cluster_id");
  }

  @Test
  void replacedTrustFileKeepsItsMode() throws IOException {
    Set<PosixFilePermission> mode = PosixFilePermissions.fromString("rw-r--r--");
    Files.setPosixFilePermissions(trustFile, mode);
    revokeAgent();
    assertThat(Files.getPosixFilePermissions(trustFile)).isEqualTo(mode);
  }

  @Test
  void filesThatRootWritesBelongToTheServiceUser() throws IOException {
    assumeTrue(
        Files.getAttribute(trustFile, "unix:uid").equals(0), "only root can change an owner");
    Path keyFile = directory.resolve("standby.standby.pem");
    Files.setAttribute(trustFile, "unix:uid", 65534);
    Files.delete(keyFile);
    rotateKeys();
    revokeAgent();
    assertThat(Files.getAttribute(trustFile, "unix:uid")).isEqualTo(65534);
    assertThat(Files.getAttribute(keyFile, "unix:uid")).isEqualTo(65534);
    assertThat(Files.getAttribute(authorityFile, "unix:uid")).isEqualTo(0);
  }

  private static ClusterConfig createCluster(Path tlsDirectory) throws IOException {
    ClusterConfig cluster =
        ClusterConfig.createWithDefaults(
                UUID.randomUUID(),
                List.of(),
                List.of(
                    new StandbyConfig(
                        "standby", new Address("unused", 1), null, tlsDirectory, null)),
                List.of(),
                List.of(new AgentConfig("agent", "source", tlsDirectory)))
            .withTls(new TlsConfig(tlsDirectory, null));
    CertificateAuthority.issueMissing(cluster);
    return cluster;
  }

  private void revokeAgent() throws IOException {
    CertificateAuthority.runLocked(config, authority -> authority.revokeKeys(List.of("agent")));
  }

  private List<Path> rotateKeys() throws IOException {
    return CertificateAuthority.runLocked(
        config, authority -> authority.rotateKeys(List.of(), VALIDITY));
  }

  private void assertAgentRevoked(Credentials credentials) {
    assertThatThrownBy(() -> credentials.verifyPeer(agentCertificate))
        .hasMessageContaining("is revoked");
  }
}

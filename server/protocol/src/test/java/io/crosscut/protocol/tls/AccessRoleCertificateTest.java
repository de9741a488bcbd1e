package io.crosscut.protocol.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.platform.AccessRole;
import io.crosscut.platform.PeerIdentity;
import io.crosscut.platform.Role;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.TlsConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccessRoleCertificateTest {
  private static final Duration VALIDITY = Duration.ofDays(100);

  private ClusterConfig config;

  @BeforeEach
  void createConfig(@TempDir Path directory) {
    config =
        ClusterConfig.createWithDefaults(
                UUID.randomUUID(), List.of(), List.of(), List.of(), List.of())
            .withTls(new TlsConfig(directory, null));
  }

  @Test
  void anAdministratorHasTheIdentityOfEarlierReleases() throws IOException {
    issueKey("alice", null);

    assertThat(readRole("alice")).isEqualTo(AccessRole.ADMIN);
    assertThat(
            IdentityUri.formatIdentity(
                new PeerIdentity(config.clusterId(), Role.OPERATOR, "alice")))
        .isEqualTo("crosscut://" + config.clusterId() + "/operator/alice");
  }

  @Test
  void aRotationKeepsEachRole() throws IOException {
    issueKey("alice", AccessRole.RESTORE);
    issueKey("dashboard", AccessRole.MONITOR);

    CertificateAuthority.runLocked(config, authority -> authority.rotateKeys(List.of(), VALIDITY));
    CertificateAuthority.runLocked(config, CertificateAuthority::retireSuperseded);
    issueKey("alice", null);

    assertThat(readRole("alice")).isEqualTo(AccessRole.RESTORE);
    assertThat(readRole("dashboard")).isEqualTo(AccessRole.MONITOR);
    assertThat(readRole("admin")).isEqualTo(AccessRole.ADMIN);
    assertThat(CertificateAuthority.runLocked(config, CertificateAuthority::listCertificates))
        .filteredOn(status -> status.name().equals("alice"))
        .extracting(CertificateStatus::accessRole)
        .containsExactly(AccessRole.RESTORE);
  }

  @Test
  void anotherRoleNeedsARevocation() throws IOException {
    issueKey("alice", AccessRole.ADMIN);

    assertThatThrownBy(() -> issueKey("alice", AccessRole.MONITOR))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("crosscut certificates revoke --name alice");
    CertificateAuthority.runLocked(config, authority -> authority.revokeKeys(List.of("alice")));
    issueKey("alice", AccessRole.MONITOR);

    assertThat(readRole("alice")).isEqualTo(AccessRole.MONITOR);
  }

  private void issueKey(String name, @Nullable AccessRole role) throws IOException {
    CertificateAuthority.runLocked(
        config, authority -> authority.issueKeys(List.of(name), role, VALIDITY));
  }

  private @Nullable AccessRole readRole(String name) {
    var _ = Credentials.loadOperator(config.withOperator(name));
    return Credentials.findOperatorIdentity(config.withOperator(name)).orElseThrow().accessRole();
  }
}

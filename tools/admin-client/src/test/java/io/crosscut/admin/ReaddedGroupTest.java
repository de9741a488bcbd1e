package io.crosscut.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.system.PortReservation;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.config.TlsConfig;
import io.crosscut.protocol.tls.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A running client follows the removal of a replica group, and a later group with its number. */
class ReaddedGroupTest {
  @AutoClose private final PortReservation ports = new PortReservation();
  @TempDir private Path directory;

  @Test
  void contactsTheNewNodesOfTheGroup() throws IOException {
    ClusterConfig initialConfig = createConfig("catalog", "removed");
    CertificateAuthority.issueMissing(initialConfig);

    try (CatalogClient catalog = new CatalogClient(initialConfig)) {
      assertThat(catalog.getNodes()).hasSize(6);
      catalog.updateConfig(createConfig("catalog"));
      catalog.updateConfig(createConfig("catalog", "added"));

      assertThat(catalog.getNodes().stream().map(StandbyClient::getName))
          .as("nodes of the group that was added again")
          .contains("added-0", "added-1", "added-2");
    }
  }

  /** Returns a configuration with one group for each of {@code namePrefixes}. No node listens. */
  private ClusterConfig createConfig(String... namePrefixes) throws IOException {
    List<StandbyConfig> standbys = new ArrayList<>();
    for (int group = 1; group <= namePrefixes.length; group++) {
      for (int index = 0; index < ClusterConfig.GROUP_SIZE; index++) {
        String name = namePrefixes[group - 1] + "-" + index;
        standbys.add(
            new StandbyConfig(
                name,
                ports.allocateAddress(),
                null,
                directory.resolve(name),
                null,
                group,
                null,
                null));
      }
    }
    return ClusterConfig.createWithDefaults(
            new UUID(1, 1), List.of(), standbys, List.of(), List.of())
        .withTls(new TlsConfig(directory.resolve("tls"), null));
  }
}

package io.crosscut.restore.directory;

import io.crosscut.connector.Connectors;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.connector.restore.PlacementSupport;
import io.crosscut.connector.restore.PlacementSupport.SourcePlacement;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Address;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.HostConfig;
import io.crosscut.protocol.config.HttpAddresses;
import io.crosscut.protocol.config.NodeConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.message.HostPlacement;
import io.crosscut.protocol.topology.HistoryBreak;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Derives the configuration of a timeline from its placement. All hosts derive the same one. */
public record PlacedConfig(ClusterConfig production, HostPlacement placement) {
  /**
   * Returns the configuration of {@code sources}, whose cut {@code breaks} flag, or throws a {@link
   * UsageException} if a node cannot be placed.
   */
  public ClusterConfig createConfig(
      int timeline, UUID promotionId, List<SourceTopology> sources, List<HistoryBreak> breaks) {
    PromotedConfig backup =
        new PromotedConfig(
            production,
            this::getAddress,
            this::findHttpAddress,
            /* keepsLinkAddresses= */ placement.region().equals(HostConfig.PRIMARY_REGION));
    List<SourceConfig> tables =
        sources.stream().map(source -> createSourceTable(source, promotionId)).toList();
    return backup
        .addBackupNodes(
            RestoreDirectory.createServicesConfig(production.clusterId(), timeline, tables), breaks)
        .withHosts(production.hosts())
        .withPromotionId(promotionId);
  }

  private SourceConfig createSourceTable(SourceTopology source, UUID promotionId) {
    if (!(Connectors.getBySource(source) instanceof PlacementSupport connector)) {
      throw new UsageException(
          "the connector of source '%s' cannot promote onto [[host]] tables; use --output, or 'crosscut restore'"
              .formatted(source.name()));
    }
    return connector.createPlacedConfig(
        source,
        production,
        new SourcePlacement(
            getAddress(source.name()), findHttpAddress(source.name()), promotionId));
  }

  private Address getAddress(String nodeName) {
    return placement
        .findAddress(nodeName)
        .orElseThrow(
            () ->
                new UsageException(
                    "no [[host]] of region '%s' has '%s' in its ports; add it to one"
                        .formatted(placement.region(), nodeName)));
  }

  /**
   * A node that served metrics to other hosts continues to do so. It gets the default port, because
   * that differs between all nodes that can come to share a host.
   */
  private @Nullable Address findHttpAddress(String nodeName) {
    NodeConfig node =
        production.listNodes().stream()
            .filter(other -> other.name().equals(nodeName))
            .findFirst()
            .orElse(null);
    if (node == null || !HttpAddresses.isExposed(node)) {
      return null;
    }
    return new Address(
        getAddress(node instanceof AgentConfig agent ? agent.source() : nodeName).host(),
        HttpAddresses.getDefaultPort(production, node));
  }
}

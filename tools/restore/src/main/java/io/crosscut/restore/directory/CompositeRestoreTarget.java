package io.crosscut.restore.directory;

import static java.util.Objects.requireNonNull;

import io.crosscut.connector.Connector;
import io.crosscut.connector.Connectors;
import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.restore.HostRestoreTarget;
import io.crosscut.connector.restore.RestoreTarget;
import io.crosscut.connector.restore.ServerConnector;
import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Disk;
import io.crosscut.platform.ResourceStack;
import io.crosscut.restore.staging.StagingTarget;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Passes each source to the target of the connector that has its service. */
final class CompositeRestoreTarget implements HostRestoreTarget {
  private final Map<Connector, RestoreTarget> targets = new LinkedHashMap<>();
  private final StagingTarget staging;
  private final OwnerFile ownerFile;

  /** Opens every installed connector's target, because any may have a source of an earlier cut. */
  CompositeRestoreTarget(Disk disk, Path directory, boolean isBulkLoad) throws IOException {
    ownerFile = new OwnerFile(disk, directory);
    staging = new StagingTarget(disk, directory);
    for (Connector connector : Connectors.listInstalled()) {
      targets.put(
          connector,
          connector instanceof ServerConnector
              ? staging
              : connector.openRestoreTarget(disk, directory, isBulkLoad));
    }
  }

  /** Returns the one target of all {@link ServerConnector}s. */
  StagingTarget getStaging() {
    return staging;
  }

  @Override
  public List<String> listSourceNames() throws IOException {
    List<String> names = new ArrayList<>();
    for (RestoreTarget target : listTargets()) {
      names.addAll(target.listSourceNames());
    }
    return names;
  }

  @Override
  public SourceWriter openSource(SourceTopology source) throws IOException {
    ownerFile.releaseName(source.name());
    return requireNonNull(targets.get(Connectors.getBySource(source))).openSource(source);
  }

  @Override
  public List<SourceWriter> listOpenWriters() {
    return listTargets().stream().flatMap(target -> target.listOpenWriters().stream()).toList();
  }

  @Override
  public void deleteSource(String sourceName) throws IOException {
    for (RestoreTarget target : listTargets()) {
      if (target.listSourceNames().contains(sourceName)) {
        target.deleteSource(sourceName);
      }
    }
  }

  @Override
  public void completeRestore(ClusterView config) throws IOException {
    for (Map.Entry<Connector, RestoreTarget> entry : targets.entrySet()) {
      if (!config.listSources(entry.getKey().getConfigType()).isEmpty()) {
        entry.getValue().completeRestore(config);
      }
    }
  }

  @Override
  public byte[] readDecisions(SourceTopology source) throws IOException {
    return getHostTarget(Connectors.getBySource(source)).readDecisions(source);
  }

  @Override
  public void completeSources(ClusterView config, Activation activation) throws IOException {
    for (Connector connector : targets.keySet()) {
      if (config.listSources(connector.getConfigType()).stream()
          .anyMatch(source -> activation.sourceNames().contains(source.name()))) {
        getHostTarget(connector).completeSources(config, activation);
      }
    }
  }

  private HostRestoreTarget getHostTarget(Connector connector) throws IOException {
    if (targets.get(connector) instanceof HostRestoreTarget target) {
      return target;
    }
    throw new IOException("[[" + connector.getTableName() + "]] lacks PlacementSupport");
  }

  @Override
  public void close() throws IOException {
    try (ResourceStack resources = new ResourceStack()) {
      listTargets().forEach(resources::add);
    }
  }

  private List<RestoreTarget> listTargets() {
    return targets.values().stream().distinct().toList();
  }
}

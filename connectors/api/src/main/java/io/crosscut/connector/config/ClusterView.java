package io.crosscut.connector.config;

import io.crosscut.platform.UsageException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** The part of a cluster's configuration that connectors see. */
public interface ClusterView {
  UUID clusterId();

  int getTimeline();

  /** Returns a directory, normally on tmpfs, that a service can share with its agent. */
  Path getControlDirectory();

  /** Returns the sources of all connectors. */
  List<? extends SourceConfig> sources();

  default <C extends SourceConfig> List<C> listSources(Class<C> type) {
    return sources().stream().filter(type::isInstance).map(type::cast).toList();
  }

  default Optional<SourceConfig> findSource(String name) {
    return listSources(SourceConfig.class).stream()
        .filter(source -> source.name().equals(name))
        .findFirst();
  }

  default SourceConfig getSource(String name) {
    return getSource(name, SourceConfig.class);
  }

  /** Throws a {@link UsageException} unless a table of {@code type} has {@code name}. */
  default <C extends SourceConfig> C getSource(String name, Class<C> type) {
    return findSource(name)
        .filter(type::isInstance)
        .map(type::cast)
        .orElseThrow(
            () ->
                new UsageException(
                    "the configuration has no source named '"
                        + name
                        + "'; use one of "
                        + listSources(type).stream().map(SourceConfig::name).toList()));
  }
}

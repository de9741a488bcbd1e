package io.crosscut.connector;

import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.UsageException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The connectors on the class path. */
public final class Connectors {
  private static final Object LOCK = new Object();
  private static @Nullable List<Connector> installed;

  private Connectors() {}

  /** Returns them in the order of their table names, or throws a {@link UsageException}. */
  public static List<Connector> listInstalled() {
    synchronized (LOCK) {
      if (installed == null) {
        installed =
            loadConnectors(ServiceLoader.load(Connector.class, Connector.class.getClassLoader()));
      }
      return installed;
    }
  }

  /** Returns the connector whose table {@code source} was read from. */
  public static Connector getByConfig(SourceConfig source) {
    return listInstalled().stream()
        .filter(connector -> connector.getConfigType().isInstance(source))
        .findFirst()
        .orElseThrow();
  }

  public static Optional<Connector> findByService(String service) {
    return listInstalled().stream()
        .filter(connector -> connector.listServices().contains(service))
        .findFirst();
  }

  /**
   * Throws a {@link UsageException} if no installed connector has the service of {@code source}.
   */
  public static Connector getBySource(SourceTopology source) {
    return findByService(source.service())
        .orElseThrow(
            () ->
                new UsageException(
                    "source '%s' has service '%s', for which no connector is installed; add its jar as docs/reference/connectors.md describes"
                        .formatted(source.name(), source.service())));
  }

  /** Returns the lines of {@link Connector#describeManualStarts}; empty if there is none. */
  public static String formatManualStarts(Path outputDirectory) {
    return listInstalled().stream()
        .flatMap(connector -> connector.describeManualStarts(outputDirectory).stream())
        .collect(Collectors.joining("\n"));
  }

  /**
   * Calls {@link Connector#validateSources} of each connector that has a table in {@code cluster}.
   */
  public static void validateSources(ClusterView cluster, List<SourceTopology> committedSources) {
    for (Connector connector : listInstalled()) {
      if (!cluster.listSources(connector.getConfigType()).isEmpty()) {
        connector.validateSources(cluster, selectSources(connector, committedSources));
      }
    }
  }

  /** Returns those of {@code sources} that have a service of {@code connector}. */
  public static List<SourceTopology> selectSources(
      Connector connector, List<SourceTopology> sources) {
    return sources.stream()
        .filter(source -> connector.listServices().contains(source.service()))
        .toList();
  }

  static List<Connector> loadConnectors(Iterable<Connector> providers) {
    List<Connector> connectors = new ArrayList<>();
    try {
      providers.forEach(connectors::add);
    } catch (ServiceConfigurationError | LinkageError e) {
      throw new UsageException("cannot load a connector (" + e + "); replace or remove its jar", e);
    }
    connectors.sort(Comparator.comparing(Connector::getTableName));
    Map<String, Connector> ownersByName = new HashMap<>();
    for (Connector connector : connectors) {
      claimName(ownersByName, "table [[" + connector.getTableName() + "]]", connector);
      connector
          .listServices()
          .forEach(service -> claimName(ownersByName, "service '" + service + "'", connector));
    }
    return List.copyOf(connectors);
  }

  private static void claimName(
      Map<String, Connector> ownersByName, String name, Connector connector) {
    Connector owner = ownersByName.putIfAbsent(name, connector);
    if (owner != null) {
      throw new UsageException(
          "the connectors %s and %s both define %s; remove the jar of one"
              .formatted(owner.getClass().getName(), connector.getClass().getName(), name));
    }
  }
}

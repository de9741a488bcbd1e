package io.crosscut.audit.drill;

import static java.util.Objects.requireNonNull;

import io.crosscut.admin.TaskScope;
import io.crosscut.connector.Connector;
import io.crosscut.connector.Connectors;
import io.crosscut.connector.audit.CopyInspector;
import io.crosscut.connector.audit.DrillSupport;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.ResourceStack;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.restore.StreamDigest;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Runs the checks of a restored copy through the inspectors of its connectors. */
final class CopyInspection implements Closeable {
  /** Returns one inspector's finding, or throws. */
  @FunctionalInterface
  interface Verifier {
    String verifyCopy(CopyInspector inspector) throws IOException;
  }

  private static final int THREAD_COUNT = Math.min(8, Runtime.getRuntime().availableProcessors());

  private final Path directory;
  private final ResourceStack resources = new ResourceStack();
  private final Map<Connector, CopyInspector> inspectors = new LinkedHashMap<>();
  private final Map<String, CopyInspector> inspectorsByStream = new TreeMap<>();

  CopyInspection(Path directory) {
    this.directory = directory;
  }

  /** Call this when the directory contains the cut of {@code sources}, before it is completed. */
  void openInspectors(List<SourceTopology> sources) throws IOException {
    for (Connector connector : sources.stream().map(Connectors::getBySource).distinct().toList()) {
      DrillSupport support = (DrillSupport) connector;
      List<SourceTopology> ownSources = Connectors.selectSources(connector, sources);
      CopyInspector inspector = resources.add(support.inspectCopy(directory, ownSources));
      inspectors.put(connector, inspector);
      ownSources.forEach(
          source -> source.streams().forEach(stream -> inspectorsByStream.put(stream, inspector)));
    }
  }

  ClusterConfig disableExpiry(ClusterConfig copy) {
    return copy.withSources(
        copy.sources().stream()
            .map(
                source ->
                    requireNonNull(inspectors.get(Connectors.getByConfig(source)))
                        .disableExpiry(source))
            .toList());
  }

  /** Performs {@link Check#ISOLATION}. Nothing may be started from a copy that fails it. */
  String verifyIsolation(ClusterConfig copy, ClusterConfig production) throws IOException {
    if (copy.clusterId().equals(production.clusterId()) || copy.controlDirectory() != null) {
      throw new IOException(
          "the copy has production's cluster_id, or a control_directory that it may share");
    }
    if (copy.listNodes().size() != copy.listSourceNodes().size()
        || Files.exists(copy.getTlsDirectory())) {
      throw new IOException("the copy's configuration names backup nodes or a directory with keys");
    }
    for (SourceConfig source : copy.sources()) {
      if (!InetAddress.getByName(source.getHost()).isLoopbackAddress()) {
        throw new IOException("'" + source.name() + "' is not confined to loopback");
      }
    }
    for (CopyInspector inspector : inspectors.values()) {
      inspector.openCopy(copy);
    }
    return "the copy is cluster " + copy.clusterId();
  }

  /** Performs {@link Check#READ_BACK}. */
  String verifyDigest(String expectedDigest) throws IOException {
    List<Map.Entry<String, StreamDigest>> digests =
        TaskScope.mapInParallel(
            List.copyOf(inspectorsByStream.entrySet()),
            THREAD_COUNT,
            stream ->
                Map.entry(
                    stream.getKey(),
                    StreamDigest.fromScan(
                        visitor -> stream.getValue().scanStream(stream.getKey(), visitor))));
    String digest =
        StreamDigest.combineDigests(
            digests.stream().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
    String finding =
        String.format(
            Locale.ROOT,
            "%s in %,d streams have ",
            collectFindings(CopyInspector::describeScannedData),
            digests.size());
    if (!digest.equals(expectedDigest)) {
      throw new IOException(finding + "digest " + digest + ", not the cut's");
    }
    return finding + "the cut's digest";
  }

  /** Returns the findings of all inspectors, or throws the first failure. */
  String collectFindings(Verifier verifier) throws IOException {
    List<String> findings = new ArrayList<>();
    for (CopyInspector inspector : inspectors.values()) {
      findings.add(verifier.verifyCopy(inspector));
    }
    return String.join("; ", findings);
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }
}

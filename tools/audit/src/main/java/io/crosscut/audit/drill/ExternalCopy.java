package io.crosscut.audit.drill;

import io.crosscut.connector.Connector;
import io.crosscut.connector.Connectors;
import io.crosscut.connector.audit.DrillSupport;
import io.crosscut.connector.audit.RecoverySupport;
import io.crosscut.connector.audit.RecoverySupport.Recovery;
import io.crosscut.connector.restore.ServerConnector;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.UsageException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A drill's copy of external servers, which the drill cannot start as services. */
final class ExternalCopy {
  private final List<String> stagedNames = new ArrayList<>();
  private final Map<SourceTopology, RecoverySupport> recoveredSources = new LinkedHashMap<>();
  private final Map<String, Recovery> recoveriesByName = new LinkedHashMap<>();
  private final boolean loadsServers;

  private ExternalCopy(boolean loadsServers) {
    this.loadsServers = loadsServers;
  }

  /**
   * Returns empty if the connectors of all {@code sources} have {@link DrillSupport}, and throws a
   * {@link UsageException} if no kind of drill can check them all.
   */
  static Optional<ExternalCopy> fromSources(List<SourceTopology> sources, boolean loadsServers) {
    List<SourceTopology> externalSources =
        sources.stream()
            .filter(source -> !(Connectors.getBySource(source) instanceof DrillSupport))
            .toList();
    ExternalCopy copy = new ExternalCopy(loadsServers);
    for (SourceTopology source : externalSources) {
      Connector connector = Connectors.getBySource(source);
      boolean areAllExternal = externalSources.size() == sources.size();
      if (areAllExternal && connector instanceof RecoverySupport support) {
        copy.recoveredSources.put(source, support);
      } else if (areAllExternal && connector instanceof ServerConnector) {
        copy.stagedNames.add(source.name());
      } else {
        throw new UsageException(
            "the connector of [[%s]] does not support drills; test source '%s' with 'crosscut restore'"
                .formatted(connector.getTableName(), source.name()));
      }
    }
    return externalSources.isEmpty() ? Optional.empty() : Optional.of(copy);
  }

  /** Returns the checks of this copy, in the order in which they run. */
  List<Check> listChecks() {
    List<Check> checks = new ArrayList<>(List.of(Check.LOSS_WINDOW, Check.RESTORE));
    if (loadsServers) {
      checks.add(Check.LOAD);
    }
    if (!recoveredSources.isEmpty()) {
      checks.add(Check.RECOVERY);
    }
    checks.add(Check.EXTERNAL_RESTORE_TIME);
    return checks;
  }

  /** Call this when {@code directory} contains the cut, before it is completed. */
  void prepareRecoveries(Path directory) throws IOException {
    for (Map.Entry<SourceTopology, RecoverySupport> entry : recoveredSources.entrySet()) {
      recoveriesByName.put(
          entry.getKey().name(), entry.getValue().prepareRecovery(directory, entry.getKey()));
    }
  }

  /** Returns what became of the sources that need a running server; empty if there is none. */
  String describeLoad() {
    if (stagedNames.isEmpty()) {
      return "";
    }
    return (loadsServers
            ? "loaded %s into the servers of --destination, where the data stays"
            : "without --destination, %s were loaded into no server")
        .formatted(stagedNames);
  }

  /** Performs {@link Check#RECOVERY}. */
  String verifyRecoveries() throws IOException, InterruptedException {
    List<String> findings = new ArrayList<>();
    for (Map.Entry<String, Recovery> entry : recoveriesByName.entrySet()) {
      try {
        findings.add(entry.getKey() + ": " + entry.getValue().verifyRecovery());
      } catch (IOException e) {
        throw new IOException(entry.getKey() + ": " + e.getMessage(), e);
      }
    }
    return String.join("; ", findings);
  }
}

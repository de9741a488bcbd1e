package io.crosscut.admin;

import io.crosscut.platform.Futures;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.message.CatalogProtocol.AcceptAbsence;
import io.crosscut.protocol.message.CatalogProtocol.NodeReport;
import io.crosscut.protocol.message.CatalogProtocol.Query;
import io.crosscut.protocol.message.CatalogProtocol.ReadLocalReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** An operator's decision that two standbys of a group recover without the third (rule 11). */
public final class GroupRecovery {
  /**
   * The report.
   *
   * @param recovered the standbys that were waiting for {@code without}
   */
  public record Result(String without, List<String> recovered, long savedEpoch) {}

  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final CatalogClient catalog;
  private final String absentName;
  private final List<StandbyConfig> survivors;
  private final Duration timeout;

  private GroupRecovery(
      CatalogClient catalog, String absentName, List<StandbyConfig> survivors, Duration timeout) {
    this.catalog = catalog;
    this.absentName = absentName;
    this.survivors = survivors;
    this.timeout = timeout;
  }

  /** Returns when both peers of the standby {@code absentName} have recovered. */
  public static Result recoverGroup(ClusterConfig config, String absentName, Duration timeout)
      throws IOException, InterruptedException {
    List<StandbyConfig> survivors = config.listPeers(config.getStandby(absentName));
    try (CatalogClient catalog = new CatalogClient(config)) {
      return new GroupRecovery(catalog, absentName, survivors, timeout).recoverSurvivors();
    }
  }

  private Result recoverSurvivors() throws IOException, InterruptedException {
    Map<String, NodeReport> reports = querySurvivors(new ReadLocalReport());
    List<String> waitingNames = listRecoveringNodes(reports);
    if (!waitingNames.isEmpty()) {
      checkPreconditions(reports);
    }
    long startedAtNanos = System.nanoTime();
    while (!listRecoveringNodes(reports).isEmpty()) {
      if (System.nanoTime() - startedAtNanos > timeout.toNanos()) {
        throw new IOException(
            "%s did not recover within %d s; check that %s reach each other, see their logs, and repeat this command"
                .formatted(
                    String.join(" and ", listRecoveringNodes(reports)),
                    timeout.toSeconds(),
                    String.join(" and ", reports.keySet())));
      }
      Thread.sleep(POLL_INTERVAL);
      reports = querySurvivors(new AcceptAbsence(absentName));
    }
    return new Result(
        absentName,
        waitingNames,
        reports.values().stream()
            .mapToLong(report -> report.watermark().epoch())
            .reduce(0, Math::max));
  }

  private void checkPreconditions(Map<String, NodeReport> reports) throws IOException {
    if (reports.values().stream().allMatch(report -> report.timeline() == 0)) {
      throw new UsageException(
          "%s both have an empty disk; start %s, with an empty disk too if its own is lost"
              .formatted(String.join(" and ", reports.keySet()), absentName));
    }
    if (Futures.awaitResult(
        sendQuery(absentName, new ReadLocalReport(), ANSWER_TIMEOUT)
            .handle((_, failure) -> failure == null))) {
      throw new UsageException(
          "%s is running, so its peers recover once it reaches them; check 'crosscut status' and the network, or stop it and repeat this command"
              .formatted(absentName));
    }
  }

  private Map<String, NodeReport> querySurvivors(Query query) throws IOException {
    Map<String, NodeReport> reports = new TreeMap<>();
    for (StandbyConfig survivor : survivors) {
      try {
        reports.put(
            survivor.name(), Futures.awaitResult(sendQuery(survivor.name(), query, timeout)));
      } catch (IOException e) {
        throw new IOException(
            "%s; both peers of %s must run. With one standby left, use 'crosscut restore'"
                .formatted(e.getMessage(), absentName),
            e);
      }
    }
    return reports;
  }

  private CompletableFuture<NodeReport> sendQuery(String name, Query query, Duration queryTimeout) {
    return catalog.getNodes().stream()
        .filter(node -> node.getName().equals(name))
        .findFirst()
        .orElseThrow()
        .sendQuery(query, NodeReport.class, queryTimeout);
  }

  private static List<String> listRecoveringNodes(Map<String, NodeReport> reports) {
    return reports.entrySet().stream()
        .filter(
            entry ->
                entry.getValue().recovering() || entry.getValue().storage().catalogRecovering())
        .map(Map.Entry::getKey)
        .toList();
  }
}

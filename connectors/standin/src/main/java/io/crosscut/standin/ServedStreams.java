package io.crosscut.standin;

import io.crosscut.platform.Disk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standin.log.CommitLog;
import io.crosscut.standin.service.Service;
import io.crosscut.standinclient.ServiceDirectory;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Gives the streams of a server their indexes, which are permanent. With an agent, a stream gets
 * one only when the configuration and the committed topology agree on the name and the routing of
 * each stream (rule 1). Until then it exists in memory only. Thread-safe.
 */
final class ServedStreams {
  /** What one version of the configuration says about the server. */
  private record Table(
      StandinConfig standin,
      boolean hasAgent,
      ServiceDirectory directory,
      List<Long> prefixHashes) {
    static Table fromConfig(ClusterConfig config, String name) {
      StandinConfig standin = config.getSource(name, StandinConfig.class);
      ServiceDirectory directory = ServiceDirectories.fromConfig(config);
      return new Table(
          standin,
          config.findAgentOf(name).isPresent(),
          directory,
          StreamHashes.hashPrefixes(standin.streams(), directory::getHashedCount));
    }
  }

  /** The streams of {@link #layout}. */
  final Map<String, Integer> streamIndexes = new ConcurrentHashMap<>();

  /** The streams of {@link #table}. */
  final Map<String, Integer> hashedCountsByStream = new ConcurrentHashMap<>();

  private final String name;
  private final Disk disk;
  private final CommitLog log;
  private final Service service;
  private DirectoryLayout layout;
  private Table table;

  /** The number of leading streams of {@link #table} that are known to be in {@link #layout}. */
  private int storedPrefixLength;

  /** The caller has checked {@code config} against {@code layout} and the stored routing. */
  ServedStreams(
      ClusterConfig config,
      String name,
      Disk disk,
      DirectoryLayout layout,
      CommitLog log,
      Service service) {
    this.name = name;
    this.disk = disk;
    this.layout = layout;
    this.log = log;
    this.service = service;
    table = Table.fromConfig(config, name);
    publishStreams();
  }

  /**
   * Throws a {@code UsageException}, without any effect, if {@code edited} conflicts with the data.
   */
  synchronized void updateConfig(ClusterConfig edited) throws IOException {
    Table editedTable = Table.fromConfig(edited, name);
    TimelineGuard.checkEmptyDirectory(
        edited, editedTable.standin(), layout.limitStreams(log.getServedStreamCount()));
    layout.checkTable(editedTable.standin(), editedTable.hasAgent());
    RoutingGuard.updateRouting(
        disk, editedTable.standin().dataDirectory(), layout.streams(), editedTable.directory());
    table = editedTable;
    storedPrefixLength = 0;
    publishStreams();
  }

  /** Stores and serves the streams that have been admitted. Call it periodically. */
  synchronized void serveAdmittedStreams() throws IOException {
    StandinConfig standin = table.standin();
    int prefixLength = table.hasAgent() ? countAdmittedStreams() : standin.streams().size();
    if (prefixLength > storedPrefixLength) {
      DirectoryLayout extended = layout.addStreams(standin.streams().subList(0, prefixLength));
      if (!extended.equals(layout)) {
        RoutingGuard.updateRouting(
            disk, standin.dataDirectory(), extended.streams(), table.directory());
        extended.write(disk, standin.dataDirectory());
        layout = extended;
        publishStreams();
      }
      storedPrefixLength = prefixLength;
    }
    log.serveStreams(layout.streams().size(), table.hasAgent());
  }

  /** Returns how many leading streams of {@link #table} are admitted under their own names. */
  private int countAdmittedStreams() {
    int admittedCount = log.getAdmittedStreamCount();
    long hash = log.getCommittedStreamsHash();
    return Math.min(table.prefixHashes().lastIndexOf(hash) + 1, admittedCount);
  }

  private void publishStreams() {
    service.updateStreams(layout.streams(), table.directory());
    hashedCountsByStream.keySet().retainAll(new HashSet<>(table.standin().streams()));
    for (String stream : table.standin().streams()) {
      hashedCountsByStream.put(stream, table.directory().getHashedCount(stream));
    }
    layout.streams().forEach(stream -> streamIndexes.putIfAbsent(stream, streamIndexes.size()));
  }
}

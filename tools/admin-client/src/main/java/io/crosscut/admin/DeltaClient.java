package io.crosscut.admin;

import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.transport.SystemEventLoop;
import java.io.Closeable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Connections for bulk reads. They are spread over several event loops, so that encryption and
 * decoding run in parallel at both ends.
 */
public final class DeltaClient implements Closeable {
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final int MAX_LOOP_COUNT = Math.clamp(CORE_COUNT / 4, 2, 16);
  private static final int CONNECTIONS_PER_NODE = Math.clamp(CORE_COUNT / 4, 1, 2);

  private final List<SystemEventLoop> loops = new ArrayList<>();
  private final List<Platform> platforms = new ArrayList<>();
  private final CountingDeltaReader reader;
  private int connectionCount;

  /** Creates a client for the standbys of {@code catalog}, which must stay open. */
  public DeltaClient(CatalogClient catalog) {
    DeltaReader standbys =
        catalog.addArchiveTier(
            new GroupRouter(
                catalog,
                standby ->
                    Stream.generate(() -> openConnection(catalog, standby))
                        .limit(CONNECTIONS_PER_NODE)
                        .toList()));
    reader = new CountingDeltaReader(() -> catalog.findPlannedArchive().orElse(standbys));
  }

  /** Creates a client that reads only {@code archive}. */
  public DeltaClient(DeltaReader archive) {
    reader = new CountingDeltaReader(() -> archive);
  }

  public DeltaReader getReader() {
    return reader;
  }

  /** Returns the number of successful reads, as a measure of progress. Thread-safe. */
  public long getReadCount() {
    return reader.getReadCount();
  }

  private synchronized StandbyClient openConnection(CatalogClient catalog, StandbyConfig standby) {
    if (loops.size() < MAX_LOOP_COUNT) {
      loops.add(new SystemEventLoop());
      platforms.add(catalog.createPlatform(loops.getLast()));
    }
    return StandbyClient.connect(
        platforms.get(connectionCount++ % MAX_LOOP_COUNT),
        standby,
        catalog.getHello(),
        catalog::getBackupId,
        catalog::findRecoveredHistory);
  }

  @Override
  public synchronized void close() {
    loops.forEach(SystemEventLoop::close);
  }
}

package io.crosscut.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.catalog.WatermarkReader.Reading;
import io.crosscut.core.UsageException;
import io.crosscut.core.config.ClusterConfig;
import io.crosscut.core.config.NodeConfig;
import io.crosscut.core.frame.IntervalSet;
import io.crosscut.core.platform.Clock;
import io.crosscut.core.platform.Platform;
import io.crosscut.core.protocol.CatalogProtocol.NodeReport;
import io.crosscut.core.protocol.CatalogProtocol.ReadTopology;
import io.crosscut.core.protocol.CatalogProtocol.StoredTopology;
import io.crosscut.core.system.SystemClock;
import io.crosscut.core.system.SystemDisk;
import io.crosscut.core.system.SystemEventLoop;
import io.crosscut.core.tls.Credentials;
import io.crosscut.core.topology.Topology;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Reads saved cuts and status from the standbys alone. Its methods block and are thread-safe. */
public final class CatalogClient implements Closeable {

  private static final Duration SLOW_NODE_TIMEOUT = Duration.ofMillis(500);

  private final ClusterConfig config;
  private final SystemEventLoop loop;
  private final Clock clock = new SystemClock();
  private final WatermarkReader watermarkReader;
  private final StandbyPool pool;
  private volatile Topology topology = Topology.NONE;
  private volatile boolean allNodesPolled;

  public CatalogClient(ClusterConfig config) {
    this(config, config.standbys());
  }

  /** Creates a client that contacts only {@code standbys}. */
  public CatalogClient(ClusterConfig config, List<NodeConfig.StandbyConfig> standbys) {
    if (standbys.isEmpty()) {
      throw new UsageException(
          "the configuration has no [[standby]] table; use the file of the cluster that is backed"
              + " up");
    }
    this.config = config;
    Credentials credentials = Credentials.loadOperator(config);
    loop = new SystemEventLoop();
    Platform platform = loop.createPlatform(clock, new SystemDisk(), credentials);
    watermarkReader =
        CompletableFuture.supplyAsync(() -> new WatermarkReader(platform, config, standbys), loop)
            .join();
    pool = new StandbyPool(watermarkReader.getNodes());
  }

  List<StandbyClient> getNodes() {
    return watermarkReader.getNodes();
  }

  /** Returns the announced watermark. */
  public Reading readWatermark() throws IOException {
    return Futures.awaitResult(watermarkReader.readWatermark(0, SLOW_NODE_TIMEOUT));
  }

  /**
   * Returns the saved epoch as soon as it exceeds {@code epoch}, or at most about {@code timeout}
   * later.
   */
  public long awaitSavedEpochAbove(long epoch, Duration timeout) throws IOException {
    Reading reading = Futures.awaitResult(watermarkReader.readWatermark(epoch + 1, timeout));
    return reading.confirmed() ? reading.watermark().epoch() : epoch;
  }

  public ClusterStatus getStatus() throws IOException {
    if (!allNodesPolled) {
      allNodesPolled = true;
      // A read returns with two answers, which leaves the third node's state unknown at first.
      Futures.awaitResult(watermarkReader.readWatermark(0, SLOW_NODE_TIMEOUT));
      Futures.awaitResult(
          watermarkReader
              .pollAllNodes()
              .completeOnTimeout(List.of(), SLOW_NODE_TIMEOUT.toMillis(), MILLISECONDS));
    }
    Reading reading = readWatermark();
    Topology stored = getTopology(reading);
    return new StatusBuilder(
            config,
            stored.sources().isEmpty() ? Topology.fromConfig(config) : stored,
            reading,
            Map.copyOf(watermarkReader.getLatestReports()),
            clock.getMonotonicNanos())
        .buildStatus();
  }

  /** Returns the newest topology that the standbys have. */
  public Topology getTopology() throws IOException {
    return getTopology(readWatermark());
  }

  public RestorableCuts readRestorableCuts() throws IOException {
    Reading reading = readWatermark();
    return new RestorableCuts(
        reading.watermark().savedEpochs(),
        reading.getRetention(),
        getTopology(reading).listBreaksBefore(Long.MAX_VALUE),
        reading.confirmed());
  }

  /** Plans the restore of a cut, or throws a {@link UsageException} if it is not restorable. */
  public RestorePlan planRestore(long epoch) throws IOException {
    readRestorableCuts().requireRestorable(epoch);
    return new CutReader(this, topology).planRestore(epoch);
  }

  /**
   * Returns the restorable cuts from {@code firstEpoch} to {@code lastEpoch}, which must be one.
   */
  public List<Cut> listCuts(long firstEpoch, long lastEpoch) throws IOException {
    RestorableCuts cuts = readRestorableCuts();
    cuts.requireRestorable(lastEpoch);
    return new CutReader(this, topology)
        .readCuts(cuts.getRestorableEpochs().intersect(IntervalSet.ofRange(firstEpoch, lastEpoch)));
  }

  /** Fetches the topology if a report shows a newer one than the cached one. */
  private synchronized Topology getTopology(Reading reading) throws IOException {
    for (NodeReport report : reading.reports()) {
      Topology reported =
          new Topology(
              report.storage().topologyTimeline(), report.storage().topologyEpoch(), List.of());
      if (reported.isNewerThan(topology.timeline(), topology.epoch())) {
        topology =
            pool.queryAnyNode(
                    new ReadTopology(),
                    StoredTopology.class,
                    answer ->
                        !reported.isNewerThan(
                            answer.topology().timeline(), answer.topology().epoch()),
                    "the topology")
                .topology();
      }
    }
    return topology;
  }

  /**
   * Returns a reader that shares this client's connections. Bulk reads need a {@link DeltaClient}.
   */
  public DeltaReader getDeltaReader() {
    return new DeltaClient(pool);
  }

  StandbyPool getPool() {
    return pool;
  }

  @Override
  public void close() {
    loop.close();
  }
}

package io.crosscut.catalog;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.catalog.WatermarkReader.Reading;
import io.crosscut.core.UsageException;
import io.crosscut.core.config.ClusterConfig;
import io.crosscut.core.config.NodeConfig;
import io.crosscut.core.frame.IntervalSet;
import io.crosscut.core.frame.SequenceId;
import io.crosscut.core.platform.Clock;
import io.crosscut.core.platform.Platform;
import io.crosscut.core.protocol.CatalogProtocol.Answer;
import io.crosscut.core.protocol.CatalogProtocol.Delta;
import io.crosscut.core.protocol.CatalogProtocol.Deltas;
import io.crosscut.core.protocol.CatalogProtocol.NodeReport;
import io.crosscut.core.protocol.CatalogProtocol.Query;
import io.crosscut.core.protocol.CatalogProtocol.ReadDeltas;
import io.crosscut.core.protocol.CatalogProtocol.ReadTopology;
import io.crosscut.core.protocol.CatalogProtocol.StoredTopology;
import io.crosscut.core.system.SystemClock;
import io.crosscut.core.system.SystemDisk;
import io.crosscut.core.system.SystemEventLoop;
import io.crosscut.core.topology.Topology;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Reads saved cuts and status from the standbys alone. Its methods block and are thread-safe. */
public final class CatalogClient implements Closeable {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration SLOW_NODE_TIMEOUT = Duration.ofMillis(500);

  private final ClusterConfig config;
  private final SystemEventLoop loop;
  private final Clock clock = new SystemClock();
  private final WatermarkReader watermarkReader;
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
    loop = new SystemEventLoop();
    Platform platform = loop.createPlatform(clock, new SystemDisk());
    watermarkReader =
        CompletableFuture.supplyAsync(() -> new WatermarkReader(platform, config, standbys), loop)
            .join();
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
            queryAnyNode(
                    0,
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

  /** Throws a {@link UsageException} unless {@code reading} shows cut {@code epoch} as saved. */
  public static void requireSaved(long epoch, Reading reading) {
    long savedEpoch = reading.watermark().epoch();
    if (savedEpoch == 0) {
      throw new UsageException(
          "no cut is saved yet; run 'crosscut status' to see what the first one waits for");
    }
    if (epoch < 1 || epoch > savedEpoch) {
      throw new UsageException(
          "cut "
              + epoch
              + " is not saved"
              + (reading.confirmed() ? "" : " as far as the only answering standby knows")
              + "; choose a cut from 1 to "
              + savedEpoch);
    }
  }

  /**
   * Returns all nodes, those that answered recently first. {@code rotation} spreads the load over
   * them.
   */
  private List<StandbyClient> listNodes(int rotation) {
    Map<String, WatermarkReader.ReceivedReport> reports =
        Map.copyOf(watermarkReader.getLatestReports());
    Map<Boolean, List<StandbyClient>> nodes =
        watermarkReader.getNodes().stream()
            .collect(
                Collectors.partitioningBy(
                    node -> reports.containsKey(node.getName()),
                    Collectors.toCollection(ArrayList::new)));
    List<StandbyClient> ordered = requireNonNull(nodes.get(true));
    Collections.rotate(ordered, -rotation);
    ordered.addAll(requireNonNull(nodes.get(false)));
    return ordered;
  }

  /** Reads at least one consecutive delta from {@code firstEpoch}, up to {@code lastEpoch}. */
  public List<Delta> readDeltas(int rotation, String source, long firstEpoch, long lastEpoch)
      throws IOException {
    return queryAnyNode(
            rotation,
            new ReadDeltas(
                new SequenceId(source, 1, 1, 0),
                firstEpoch,
                Math.clamp(lastEpoch - firstEpoch + 1, 1, Integer.MAX_VALUE)),
            Deltas.class,
            answer -> !answer.deltas().isEmpty(),
            "epoch " + firstEpoch + " of source " + source)
        .deltas();
  }

  /**
   * Returns the first answer that {@code isUsable}, asking the nodes in turn from the one that
   * {@code rotation} selects.
   */
  public <T extends Answer> T queryAnyNode(
      int rotation, Query query, Class<T> answerType, Predicate<T> isUsable, String subject)
      throws IOException {
    List<String> failures = new ArrayList<>();
    for (StandbyClient node : listNodes(rotation)) {
      try {
        T answer = Futures.awaitResult(node.sendQuery(query, answerType, READ_TIMEOUT));
        if (isUsable.test(answer)) {
          return answer;
        }
        failures.add(node.getName() + ": no intact copy");
      } catch (InterruptedIOException e) {
        throw e;
      } catch (IOException e) {
        watermarkReader.getLatestReports().remove(node.getName());
        failures.add(e.getMessage());
      }
    }
    throw new IOException(
        "cannot read " + subject + " from any standby (" + String.join("; ", failures) + ")");
  }

  @Override
  public void close() {
    loop.close();
  }
}

package io.crosscut.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.admin.DataUnavailableException;
import io.crosscut.admin.HistoryReader;
import io.crosscut.admin.StandbyClient;
import io.crosscut.admin.WatermarkReader;
import io.crosscut.archive.Archiver;
import io.crosscut.archive.BackupMetadata;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.Answer;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.Deltas;
import io.crosscut.protocol.message.CatalogProtocol.Query;
import io.crosscut.protocol.message.CatalogProtocol.ReadDeltas;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.CatalogProtocol.ReadStart;
import io.crosscut.protocol.message.CatalogProtocol.ReadTopology;
import io.crosscut.protocol.message.CatalogProtocol.StoredFrames;
import io.crosscut.protocol.message.CatalogProtocol.StoredStart;
import io.crosscut.protocol.message.CatalogProtocol.StoredTopology;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.standby.Standby;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Runs the production {@link Archiver} in a standby's process, as {@code ArchiveService} does. */
final class SimulatedArchiver implements HistoryReader {
  private static final Duration QUERY_TIMEOUT = Duration.ofMillis(500);
  private static final long ROUND_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  private final SimulatedArchive archive;
  private final Platform platform;
  private final Standby standby;
  private final ClusterConfig config;
  private final WatermarkReader catalog;
  private final List<StandbyClient> nodes = new ArrayList<>();
  private BlockingTask task;

  SimulatedArchiver(
      SimulatedArchive archive, Platform platform, Standby standby, ClusterConfig config) {
    this.archive = archive;
    this.platform = platform;
    this.standby = standby;
    this.config = config;
    catalog = new WatermarkReader(platform, config);
    config
        .standbys()
        .forEach(
            node ->
                nodes.addAll(
                    new WatermarkReader(platform, Hello.createOperator(config), List.of(node))
                        .getNodes()));
    scheduleRound();
  }

  private void scheduleRound() {
    platform
        .loop()
        .schedule(
            ROUND_INTERVAL_NANOS,
            () -> {
              if (!standby.leadsCatalog()) {
                scheduleRound();
                return;
              }
              task = archive.createTask(platform.loop());
              task.startTask(
                  this::runRound,
                  failure -> {
                    standby
                        .getArchiveTracker()
                        .acceptFailure(failure == null ? "" : "the round has failed");
                    archive.lastFailure = failure;
                    scheduleRound();
                  });
            });
  }

  private boolean runRound() throws IOException {
    WatermarkReader.Reading reading =
        task.awaitResult(() -> catalog.readWatermark(0, QUERY_TIMEOUT));
    if (!reading.confirmed()
        || reading.watermark().epoch() == 0
        || reading.getRetention().getPolicy().archive() == null) {
      return false;
    }
    Topology topology =
        queryAnyNode(
                new ReadTopology(),
                StoredTopology.class,
                answer ->
                    !reading
                        .watermark()
                        .topologyVersion()
                        .isNewerThan(answer.topology().getVersion()))
            .topology();
    Archiver.Context context =
        new Archiver.Context(
            archive.store.connectClient(task),
            archive.key,
            this,
            Runnable::run,
            platform.random(),
            standby.getArchiveTracker()::acceptContent);
    Archiver archiver =
        new Archiver(
            context, BackupMetadata.create(config, catalog.getBackupId(), reading, topology));
    archiver.runRound(reading.getLostCuts().getEpochs(), config.getEpochInterval());
    return true;
  }

  @Override
  public StoredStart readStart(SequenceId sequence, long epoch) throws IOException {
    StoredStart start =
        queryAnyNode(new ReadStart(sequence, epoch), StoredStart.class, StoredStart::found);
    // Most simulated disks are never short of space.
    return new StoredStart(
        true,
        start.epoch(),
        start.layers(),
        start.requestsEviction() || platform.random().nextDouble() < archive.evictionProbability);
  }

  @Override
  public List<Delta> readDeltas(SequenceId sequence, long first, long last) throws IOException {
    return queryAnyNode(
            new ReadDeltas(sequence, first, (int) (last - first + 1)),
            Deltas.class,
            answer -> !answer.deltas().isEmpty())
        .deltas();
  }

  @Override
  public List<Frame> readFrames(ReadFrames query) throws IOException {
    return queryAnyNode(
            query,
            StoredFrames.class,
            answer ->
                !answer.frames().isEmpty() && answer.frames().getFirst().set().equals(query.set()))
        .frames();
  }

  private <T extends Answer> T queryAnyNode(Query query, Class<T> answerType, Predicate<T> isUsable)
      throws IOException {
    for (int count = 0; count < nodes.size(); count++) {
      T answer =
          task.awaitResult(
              () ->
                  nodes
                      .getFirst()
                      .sendQuery(query, answerType, QUERY_TIMEOUT)
                      .exceptionally(_ -> null));
      if (answer != null && isUsable.test(answer)) {
        return answer;
      }
      nodes.addLast(nodes.removeFirst());
    }
    throw new DataUnavailableException("no standby answers " + query, null);
  }
}

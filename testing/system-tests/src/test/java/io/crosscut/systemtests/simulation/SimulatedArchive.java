package io.crosscut.systemtests.simulation;

import io.crosscut.archive.key.ArchiveKey;
import io.crosscut.platform.EventLoop;
import io.crosscut.protocol.config.ArchiveConfig;
import io.crosscut.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The state that all {@link SimulatedArchiver}s of one simulation share. */
final class SimulatedArchive {
  final SimulatedArchiveStore store;
  final ArchiveConfig config;
  final ArchiveKey key;

  /** The probability that an archiver evicts a base although no standby has requested it. */
  final double evictionProbability;

  IOException lastFailure;

  private final List<BlockingTask> tasks = new ArrayList<>();

  SimulatedArchive(
      Simulation simulation, Path directory, Duration retention, double evictionProbability)
      throws IOException {
    this.evictionProbability = evictionProbability;
    store = new SimulatedArchiveStore(simulation);
    config =
        new ArchiveConfig(
            directory.resolve("archive"),
            null,
            null,
            null,
            null,
            directory.resolve("key"),
            (double) retention.toSeconds());
    key = ArchiveKey.createFile(config.keyFile());
  }

  /** Makes each standby of {@code system} start an archiver. Call it before the first event. */
  void attachArchivers(SimulatedSystem system) {
    system.attachArchive(
        config,
        (platform, standby) ->
            new SimulatedArchiver(this, platform, standby, system.getPrimary().config));
  }

  BlockingTask createTask(EventLoop loop) {
    tasks.add(new BlockingTask(loop));
    return tasks.getLast();
  }

  /** Ends the archivers' threads after the simulation. */
  void abandonTasks() {
    tasks.forEach(BlockingTask::abandonTask);
  }
}

package io.crosscut.bench.fault;

import static java.util.Objects.requireNonNull;

import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.local.Directories;
import io.crosscut.bench.services.ServerSet;
import io.crosscut.bench.workload.Schedule;
import io.crosscut.platform.Role;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.standin.ServiceType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Copies the stand-ins' RocksDB files and the data of unmodified servers, which bypass the emulated
 * disk, at the {@code to_s} of each rollback that can hit them. Thread-safe.
 */
final class StateSnapshots {
  private static final String STATE_DIRECTORY = "state";

  private final FaultContext context;
  private final NavigableMap<Double, CompletableFuture<Long>> endNanosByTimeS = new TreeMap<>();

  StateSnapshots(FaultContext context) {
    this.context = context;
    context.workload().getSchedule().faults().stream()
        .filter(
            fault ->
                fault.action() == Schedule.Action.ROLLBACK
                    && HostEmulation.canHit(fault, Role.STANDIN))
        .forEach(
            fault -> endNanosByTimeS.put(requireNonNull(fault.toS()), new CompletableFuture<>()));
  }

  void takeSnapshots() throws IOException, InterruptedException {
    try {
      for (Map.Entry<Double, CompletableFuture<Long>> snapshot : endNanosByTimeS.entrySet()) {
        context.clock().sleepUntil(snapshot.getKey());
        for (LocalNode standin : context.cluster().listOwnNodes(Role.STANDIN)) {
          copyStore(
              getStateDirectory(standin), getSnapshotDirectory(standin.name(), snapshot.getKey()));
        }
        long startNanos = System.nanoTime();
        for (ServerSet set : context.nodeFaults().getServers().listSets()) {
          if (isRolledBackTo(set, snapshot.getKey())) {
            set.group().saveImages(getSnapshotDirectory(set.source(), snapshot.getKey()));
          }
        }
        snapshot.getValue().complete(startNanos);
      }
    } finally {
      endNanosByTimeS.values().forEach(endNanos -> endNanos.cancel(false));
    }
  }

  /**
   * Returns the time to roll a disk back to, at which its log covers the snapshot of {@code toS}.
   */
  long getRollbackNanos(double toS) {
    CompletableFuture<Long> endNanos = endNanosByTimeS.get(toS);
    return endNanos == null ? context.clock().toNanos(toS) : endNanos.join();
  }

  void restoreSnapshot(LocalNode standin, double toS) throws IOException {
    ServerNodes servers = context.nodeFaults().getServers();
    if (servers.isServer(standin)) {
      servers.restoreImage(standin, getSnapshotDirectory(servers.getSet(standin).source(), toS));
      return;
    }
    Directories.deleteRecursively(getStateDirectory(standin));
    copyStore(getSnapshotDirectory(standin.name(), toS), getStateDirectory(standin));
  }

  private boolean isRolledBackTo(ServerSet set, double timeS) {
    return context.workload().getSchedule().faults().stream()
        .filter(
            fault ->
                fault.action() == Schedule.Action.ROLLBACK && requireNonNull(fault.toS()) == timeS)
        .anyMatch(
            fault ->
                switch (fault.parseTarget().kind()) {
                  case SHARD -> set.type() == ServiceType.DATABASE;
                  case PARTITION -> set.type() == ServiceType.QUEUE;
                  case OBJECTS -> set.type() == ServiceType.OBJECTS;
                  default -> HostEmulation.canHit(fault, Role.STANDIN);
                });
  }

  /**
   * A table that the manifest names exists before it is copied or afterwards, so both are linked.
   */
  private static void copyStore(Path source, Path target) throws IOException {
    for (boolean linksTables : List.of(true, false, true)) {
      for (String name : new SystemDisk().listNames(source)) {
        Path copy = Files.createDirectories(target).resolve(name);
        boolean isTable = name.endsWith(".sst") || name.endsWith(".blob");
        try {
          if (isTable && linksTables && Files.notExists(copy)) {
            Files.createLink(copy, source.resolve(name));
          } else if (!isTable && !linksTables) {
            Files.copy(source.resolve(name), copy);
          }
        } catch (NoSuchFileException _) {
          // RocksDB has deleted an obsolete file.
        }
      }
    }
  }

  private Path getSnapshotDirectory(String name, double timeS) {
    return context.effects().getDirectory().resolve("snapshots").resolve(name + "-" + timeS);
  }

  private static Path getStateDirectory(LocalNode standin) {
    return requireNonNull(standin.dataDirectory()).resolve(STATE_DIRECTORY);
  }
}

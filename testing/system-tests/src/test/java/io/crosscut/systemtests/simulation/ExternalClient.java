package io.crosscut.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.DependencyContext.PendingWrite;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.simulation.Simulation;
import io.crosscut.systemtests.simulation.ExternalServer.ExternalWrite;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * A process whose threads share the production {@link DependencyContext}, and read and write at
 * random. It also records the true predecessors of each write, without positions.
 */
final class ExternalClient {
  private static final long MAX_REPLY_DELAY_NANOS = MILLISECONDS.toNanos(3);
  private static final long MAX_JOURNAL_DELAY_NANOS = MILLISECONDS.toNanos(20);

  /** A write that its client did not journal reaches the log through a listing. */
  private static final long LISTING_DELAY_NANOS = MILLISECONDS.toNanos(1500);

  private final Simulation simulation;
  private final RandomGenerator random;
  private final List<ExternalServer> servers;
  private final Map<Long, ExternalWrite> allWritesById;
  private final DependencyContext context = new DependencyContext();

  /** Every write that this process has seen is one of these, or precedes one. */
  private final Set<Long> seenIds = new HashSet<>();

  private boolean isStopped;

  ExternalClient(
      Simulation simulation, List<ExternalServer> servers, Map<Long, ExternalWrite> allWritesById) {
    this.simulation = simulation;
    this.servers = servers;
    this.allWritesById = allWritesById;
    random = simulation.getRandom();
  }

  /** Starts a thread that makes one request after another. */
  void startThread() {
    if (isStopped) {
      return;
    }
    ExternalServer server = servers.get(random.nextInt(servers.size()));
    Runnable reply = random.nextInt(3) == 0 ? readNewest(server) : startWrite(server);
    simulation.schedule(
        random.nextLong(MAX_REPLY_DELAY_NANOS),
        () -> {
          reply.run();
          // Bursts make chains that cross several sources between two reads of an agent.
          simulation.schedule(
              random.nextInt(8) == 0 ? random.nextLong(MILLISECONDS.toNanos(150)) : 0,
              this::startThread);
        });
  }

  void stop() {
    isStopped = true;
  }

  /** Writes as a client without a wrapper, on which nothing depends. */
  void writeWithoutToken(ExternalServer server) {
    storeWrite(
        new ExternalWrite(
            allWritesById.size(), server, null, Set.of(), simulation.getNowNanos(), false));
  }

  /** Writes with a token that names a position which {@code target} never reaches. */
  void writeWithFalseToken(ExternalServer server, ExternalServer target) {
    DependencyContext forged = new DependencyContext();
    forged.addDependency(
        new PositionDependency(target.streamId, allWritesById.size() + 1, Long.MAX_VALUE));
    storeWrite(
        new ExternalWrite(
            allWritesById.size(),
            server,
            forged.getToken(),
            Set.of(),
            simulation.getNowNanos(),
            true));
  }

  /** Returns the handler of the reply. */
  private Runnable startWrite(ExternalServer server) {
    PendingWrite pending = context.startWrite();
    ExternalWrite write =
        new ExternalWrite(
            allWritesById.size(),
            server,
            pending.getToken(),
            Set.copyOf(seenIds),
            simulation.getNowNanos(),
            false);
    storeWrite(write);
    PositionDependency position = new PositionDependency(server.streamId, 0, server.log.size());
    return () -> {
      if (server.hasItems) {
        context.addDependency(new ItemDependency(server.streamId, String.valueOf(write.id())));
      } else {
        pending.recordAcknowledgement(position);
      }
      seenIds.removeAll(write.predecessors());
      seenIds.add(write.id());
    };
  }

  private Runnable readNewest(ExternalServer server) {
    if (server.writesById.isEmpty()) {
      return () -> {};
    }
    long id = server.writesById.lastEntry().getKey();
    int logLength = server.log.size();
    return () -> {
      context.addDependency(
          server.hasItems
              ? new ItemDependency(server.streamId, String.valueOf(id))
              : new PositionDependency(server.streamId, 0, logLength));
      seenIds.add(id);
    };
  }

  private void storeWrite(ExternalWrite write) {
    ExternalServer server = write.server();
    allWritesById.put(write.id(), write);
    server.writesById.put(write.id(), write);
    if (server.hasItems) {
      simulation.schedule(
          random.nextInt(10) == 0 ? LISTING_DELAY_NANOS : random.nextLong(MAX_JOURNAL_DELAY_NANOS),
          () -> server.appendToLog(write));
    } else {
      server.appendToLog(write);
    }
  }
}

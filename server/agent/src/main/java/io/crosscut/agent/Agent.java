package io.crosscut.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.agent.election.AgentProcess;
import io.crosscut.agent.election.HostIdentity;
import io.crosscut.agent.shipping.ClusterProgress;
import io.crosscut.agent.shipping.ReplicaGroup;
import io.crosscut.agent.shipping.ReplicaGroups;
import io.crosscut.agent.source.SourceAccess;
import io.crosscut.agent.source.SourceAdapter;
import io.crosscut.agent.source.SourceContext;
import io.crosscut.agent.spare.SourceWarmUp;
import io.crosscut.connector.source.ServiceHeartbeat;
import io.crosscut.connector.source.Source;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Role;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.epoch.EpochFeed;
import io.crosscut.protocol.marker.MarkerJournal;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.ShippingProtocol.AgentReport;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.protocol.topology.Topology;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An agent: places markers in one source, ships its deltas, and reports its state to the standbys.
 *
 * <p>Several processes may run the same agent. The one that locks the data directory is active. The
 * others are warm spares: connected to the standbys, and ready to take the lock when it is
 * released.
 */
public final class Agent {
  private static final Logger LOGGER = LoggerFactory.getLogger(Agent.class);
  private static final long REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long SPARE_REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(400);
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(40);

  private static final long SERVICE_TIMEOUT_NANOS = MILLISECONDS.toNanos(2000);

  /** A spare reopens the lock file this often, because the directory may have been emptied. */
  private static final long LOCK_TIMEOUT_NANOS = MILLISECONDS.toNanos(1000);

  /** The lock is kept referenced, because collecting it would release it. */
  private record Ownership(Closeable lock, MarkerJournal journal) {}

  private final Platform platform;
  private final ClusterConfig config;
  private final AgentConfig self;
  private final SourceAdapter source;
  private final ServiceHeartbeat heartbeat;
  private final Hello hello;
  private final SourceAccess access;
  private final ReplicaGroups groups;
  private final ClusterProgress progress = new ClusterProgress();
  private @Nullable Ownership ownership;
  private @Nullable ActiveAgent active;
  private @Nullable AgentReport lastReport;
  private volatile boolean mayHoldLock;
  private boolean hasTakenOver;
  private boolean isSpareMissing;

  private Agent(
      Platform platform, ClusterConfig config, AgentConfig self, HostIdentity host, Source source) {
    this.platform = platform;
    this.config = config;
    this.self = self;
    heartbeat = source instanceof ServiceHeartbeat capability ? capability : () -> 0;
    this.source = new SourceAdapter(source);
    this.source.setConfiguredStreams(config.getSource(self.source()).streams());
    hello = Hello.create(config, Role.AGENT, self.name());
    access = new SourceAccess(platform, this.source);

    AgentProcess process =
        new AgentProcess(
            platform.random().nextLong(1, Long.MAX_VALUE),
            AgentProcess.formatLocation(
                host.hostName(),
                config.getSource(self.source()).describeLocation(),
                self.dataDirectory()),
            host.macAddresses());
    groups = new ReplicaGroups(platform, config, hello, process, progress);
  }

  /** Starts an agent, as a spare if another process is running it. Call it on the event loop. */
  public static Agent start(
      Platform platform, ClusterConfig config, String name, HostIdentity host, Source source) {
    Agent agent = new Agent(platform, config, config.getAgent(name), host, source);
    agent.scheduleSpareReport();
    agent.awaitOwnership(true);
    return agent;
  }

  /** Returns whether this process has the data directory, as opposed to being a spare. */
  public boolean isActive() {
    return ownership != null;
  }

  /** Returns whether this process is active, or is opening the data directory. */
  public boolean mayHoldLock() {
    return mayHoldLock;
  }

  /** Returns whether this process was a spare before it became active. */
  public boolean hasTakenOver() {
    return hasTakenOver;
  }

  public void setSpareMissing(boolean value) {
    isSpareMissing = value;
  }

  /**
   * Makes the replica groups of {@code edited}, which must list this agent, available. Call it on
   * the event loop.
   */
  public void updateConfig(ClusterConfig edited) {
    edited
        .findSource(self.source())
        .ifPresent(table -> source.setConfiguredStreams(table.streams()));
    groups.updateConfig(edited);
  }

  private void scheduleSpareReport() {
    platform
        .loop()
        .schedule(
            SPARE_REPORT_INTERVAL_NANOS,
            () -> {
              if (!isActive()) {
                sendReport();
                scheduleSpareReport();
              }
            });
  }

  private void awaitOwnership(boolean firstAttempt) {
    access.submit(
        () -> firstAttempt || awaitFreeLock() ? tryTakeOwnership() : Optional.<Ownership>empty(),
        acquired -> {
          if (acquired.isPresent()) {
            if (!firstAttempt) {
              LOGGER.warn("the active process of {} has ended; this spare takes over", self.name());
            }
            hasTakenOver = !firstAttempt;
            ownership = acquired.get();
            sendReport();
            platform.loop().scheduleRepeatedly(REPORT_INTERVAL_NANOS, this::sendReport);
            awaitSource(acquired.get().journal());
          } else {
            if (firstAttempt) {
              LOGGER.info(
                  "another process is running {}; this one waits as its spare", self.name());
              new SourceWarmUp(platform.loop(), access, source, () -> !mayHoldLock).startWarmUp();
            }
            platform.loop().schedule(POLL_INTERVAL_NANOS, () -> awaitOwnership(false));
          }
        },
        () -> {});
  }

  /** Runs on the source thread. A spare repeats this, because it costs less than a claim. */
  private boolean awaitFreeLock() throws IOException {
    platform
        .disk()
        .awaitUnlock(DataDirectory.getLockFile(self.dataDirectory()), LOCK_TIMEOUT_NANOS);
    try (Closeable lock =
        DataDirectory.tryLock(platform.disk(), self.dataDirectory()).orElse(null)) {
      return lock != null;
    }
  }

  /** Runs on the source thread. */
  private Optional<Ownership> tryTakeOwnership() throws IOException {
    mayHoldLock = true;
    Optional<Closeable> lock =
        DataDirectory.tryClaim(platform.disk(), self.dataDirectory(), config.getIdentity(self));
    if (lock.isEmpty()) {
      mayHoldLock = false;
      return Optional.empty();
    }
    if (!DataDirectory.hasTimeline(platform.disk(), self.dataDirectory())) {
      bindTimeline();
    }
    return Optional.of(
        new Ownership(lock.get(), new MarkerJournal(platform.disk(), self.dataDirectory())));
  }

  /** Adds the timeline to the directory's identity, unless its stored topology has another one. */
  private void bindTimeline() throws IOException {
    Path directory = self.dataDirectory();
    DataDirectory.Identity identity = config.getIdentity(self);
    int storedTimeline =
        EpochFeed.readStoredTopology(platform.disk(), directory)
            .map(Topology::timeline)
            .orElse(identity.timeline());
    if (storedTimeline != identity.timeline()) {
      throw new UsageException(
          DataDirectory.describeOtherTimeline(
              directory, identity.withTimeline(storedTimeline), identity.timeline()));
    }
    DataDirectory.writeIdentity(platform.disk(), directory, identity);
  }

  private void awaitSource(MarkerJournal journal) {
    access.submit(
        source::isReady,
        ready -> {
          if (ready) {
            startWorking(journal);
          } else {
            platform.loop().schedule(POLL_INTERVAL_NANOS, () -> awaitSource(journal));
          }
        },
        () -> {});
  }

  private void startWorking(MarkerJournal journal) {
    SourceContext context =
        new SourceContext(platform, config, hello, source, journal, access, progress);
    active = new ActiveAgent(context, self, groups);
    sendReport();
  }

  /** Returns what this process tells the standbys about itself. Call it on the event loop. */
  public AgentReport createReport() {
    return createOwnReport()
        .withFailedProcesses(
            heartbeat.getHeartbeatAgeNanos() > SERVICE_TIMEOUT_NANOS, isSpareMissing);
  }

  /** Returns the last report to the standbys. Call it on the event loop. */
  public @Nullable AgentReport getLastReport() {
    return lastReport;
  }

  private AgentReport createOwnReport() {
    long roundTripNanos = groups.getCurrentGroup().findRoundTripNanos();
    Optional<String> failure = access.findFailure();
    AgentState unreadyState =
        failure.isPresent() ? AgentState.SOURCE_FAILING : AgentState.SOURCE_NOT_READY;
    return active == null
        ? new AgentReport(
            isActive() ? unreadyState : AgentState.SPARE,
            failure.orElse(""),
            0,
            0,
            0,
            roundTripNanos,
            progress.sentBytes,
            null,
            List.of(),
            List.of())
        : active.createReport(roundTripNanos);
  }

  private void sendReport() {
    if (active != null) {
      active.updateSeal();
    }
    AgentReport report = createReport();
    lastReport = report;
    for (ReplicaGroup group : groups.listConnectedGroups()) {
      group.broadcastMessage(report);
      group.warmUpConnections();
    }
  }
}

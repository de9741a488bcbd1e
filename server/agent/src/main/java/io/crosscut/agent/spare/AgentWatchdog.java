package io.crosscut.agent.spare;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.agent.Agent;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.platform.Platform;
import io.crosscut.platform.PrivateFiles;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.ShippingProtocol.AgentReport;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a spare end an active agent process that hangs, so that its lock is released. The active
 * process counts heartbeats in a file of the control directory, and names itself and that file in
 * its data directory, which outlasts the deletion of the other. It can stop before that, so the
 * spare first asks for the {@link LockHolder}. Killing is the only safe fence: a paused process
 * could otherwise resume in the middle of appending to the marker journal.
 *
 * <p>A spare counts heartbeats in a second file, so that the active process can report its absence.
 */
public final class AgentWatchdog {
  private static final Logger LOGGER = LoggerFactory.getLogger(AgentWatchdog.class);
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  /** Counted in the spare's own intervals, so that a pause of the whole host causes no kill. */
  private static final int MAX_MISSED_HEARTBEATS = 6;

  /** How many of those intervals must find all threads of the active process blocked or stopped. */
  private static final int MIN_BLOCKED_COUNT = 3;

  /**
   * The limit for a process that waits for a processor, or runs while it has not caught up. Its
   * spare would be as slow, and a takeover adds to the overload and interrupts any seeding.
   */
  private static final int MAX_MISSED_HEARTBEATS_WHILE_RUNNABLE = 200;

  /**
   * The {@link SpinDetector} applies after this many heartbeats with {@link #isCaughtUp}, so that a
   * long task that each successor repeats cannot end them all.
   */
  public static final int MIN_CAUGHT_UP_HEARTBEATS = 200;

  /** Linux reports CPU times in units of 1 / USER_HZ. */
  private static final long TICK_NANOS = MILLISECONDS.toNanos(10);

  /** No failover depends on the heartbeats of a spare. */
  private static final long SPARE_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  private static final int MAX_MISSED_SPARE_HEARTBEATS = 10;

  private static final int STATE_FIELD_INDEX = 0;
  private static final int USER_TICKS_FIELD_INDEX = 11;
  private static final int START_TICKS_FIELD_INDEX = 19;
  private static final FileFormat FORMAT = new FileFormat("XACT", 1);
  private static final String FILE_NAME = "active-process";

  /** The boot id and the start time tell the agent from a later process with the same id. */
  public record ActiveProcess(UUID bootId, long pid, long startTicks, String heartbeatFile) {
    Optional<ProcessHandle> findProcess() {
      return ProcessHandle.of(pid)
          .filter(_ -> readStartTicks(pid).equals(OptionalLong.of(startTicks)));
    }
  }

  /**
   * {@code loopThreadId} is the kernel's id, or 0 while the {@link SpinDetector} does not apply.
   */
  private record Heartbeat(long count, long loopThreadId) {
    static final int BYTES = 2 * Long.BYTES;
    static final Heartbeat NONE = new Heartbeat(0, 0);
  }

  private final Platform platform;
  private final SpinDetector spinDetector = new SpinDetector();
  private final Path dataDirectory;
  private final Path ownHeartbeatFile;
  private final long epochsPerSecond;

  /** Differs from {@link #ownHeartbeatFile} after an edit of {@code control_directory}. */
  private Path watchedHeartbeatFile;

  private long sentHeartbeatCount;
  private long caughtUpHeartbeatCount;
  private long ownThreadId;
  private Heartbeat lastHeartbeat = Heartbeat.NONE;
  private int missedHeartbeatCount;
  private int blockedCount;
  private long blockedPid;
  private boolean isRegistered;
  private OptionalLong lastSpareHeartbeat = OptionalLong.empty();
  private long missedSpareHeartbeatCount;
  private boolean hasSeenSpare;

  public AgentWatchdog(Platform platform, ClusterConfig config, String agentName) {
    this.platform = platform;
    dataDirectory = config.getAgent(agentName).dataDirectory();
    ownHeartbeatFile =
        config.getControlDirectory().resolve(agentName + ".heartbeat").toAbsolutePath();
    watchedHeartbeatFile = ownHeartbeatFile;
    epochsPerSecond = Duration.ofSeconds(1).dividedBy(config.getEpochInterval());
  }

  /** Sends heartbeats once {@code agent} takes the lock, and watches them until then. */
  public void start(Agent agent) {
    platform
        .loop()
        .scheduleRepeatedly(
            INTERVAL_NANOS,
            () -> {
              if (agent.isActive() && !isRegistered) {
                isRegistered = true;
                platform
                    .loop()
                    .createWorker("watchdog")
                    .submit(() -> writeActiveProcess(ProcessHandle.current().pid()), _ -> {});
              }
              if (agent.mayHoldLock()) {
                sendHeartbeat(isCaughtUp(agent.getLastReport()));
              } else {
                watchHeartbeat();
              }
            });
    platform
        .loop()
        .scheduleRepeatedly(
            SPARE_INTERVAL_NANOS,
            () -> {
              if (agent.mayHoldLock()) {
                watchSpare(agent);
              } else {
                sendHeartbeat(getSpareFile(watchedHeartbeatFile), /* isCaughtUp= */ false);
              }
            });
  }

  /** Returns the process that is running the agent as the active one, if there is one. */
  public static Optional<ProcessHandle> findActiveProcess(
      Disk disk, Clock clock, Path dataDirectory) {
    return readActiveProcess(disk, clock, dataDirectory).flatMap(ActiveProcess::findProcess);
  }

  private static Optional<ActiveProcess> readActiveProcess(
      Disk disk, Clock clock, Path dataDirectory) {
    try {
      return AtomicFiles.readValue(
              disk, dataDirectory.resolve(FILE_NAME), FORMAT, ActiveProcess.class)
          .filter(active -> active.bootId.equals(clock.getBootId()));
    } catch (IOException damaged) {
      return Optional.empty();
    }
  }

  /** A spare is optional, so it is missing only if this process has had one or was one. */
  private void watchSpare(Agent agent) {
    long heartbeat = readHeartbeat(getSpareFile(ownHeartbeatFile)).count();
    boolean isRunning = heartbeat != 0 && heartbeat != lastSpareHeartbeat.orElse(heartbeat);
    lastSpareHeartbeat = OptionalLong.of(heartbeat);
    hasSeenSpare |= isRunning;
    missedSpareHeartbeatCount = isRunning ? 0 : missedSpareHeartbeatCount + 1;
    agent.setSpareMissing(
        (hasSeenSpare || agent.hasTakenOver())
            && missedSpareHeartbeatCount > MAX_MISSED_SPARE_HEARTBEATS);
  }

  private static Path getSpareFile(Path heartbeatFile) {
    return Path.of(heartbeatFile + ".spare");
  }

  private boolean isCaughtUp(@Nullable AgentReport report) {
    return report != null
        && report.state() == AgentState.SHIPPING
        && report.seeding() == null
        && report.markerEpoch() - report.sendingEpoch() <= epochsPerSecond;
  }

  public void watchHeartbeat() {
    Heartbeat heartbeat = readHeartbeat(watchedHeartbeatFile);
    missedHeartbeatCount = heartbeat.equals(lastHeartbeat) ? missedHeartbeatCount + 1 : 0;
    lastHeartbeat = heartbeat;
    if (missedHeartbeatCount > MAX_MISSED_HEARTBEATS - MIN_BLOCKED_COUNT) {
      Optional<ActiveProcess> active =
          readActiveProcess(platform.disk(), platform.clock(), dataDirectory);
      active.ifPresent(process -> watchedHeartbeatFile = Path.of(process.heartbeatFile));
      LockHolder.findProcess(DataDirectory.getLockFile(dataDirectory))
          .or(() -> active.flatMap(ActiveProcess::findProcess))
          .ifPresentOrElse(this::killIfHung, () -> missedHeartbeatCount = 0);
    } else {
      blockedCount = 0;
      spinDetector.clearSamples();
    }
  }

  /**
   * Returns {@code NONE} if the file is absent, as it stays if it is deleted while the process
   * hangs.
   */
  private static Heartbeat readHeartbeat(Path file) {
    ByteBuffer heartbeat = ByteBuffer.allocate(Heartbeat.BYTES);
    try (FileChannel channel = FileChannel.open(file)) {
      channel.read(heartbeat, 0);
    } catch (NoSuchFileException absent) {
      return Heartbeat.NONE;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Heartbeat(heartbeat.getLong(0), heartbeat.getLong(Long.BYTES));
  }

  private void killIfHung(ProcessHandle process) {
    if (process.pid() != blockedPid) {
      blockedPid = process.pid();
      blockedCount = 0;
      spinDetector.clearSamples();
    }
    blockedCount += hasRunnableThread(process.pid()) ? 0 : 1;
    if (blockedCount >= MIN_BLOCKED_COUNT
        || isSpinning(process.pid())
        || missedHeartbeatCount >= MAX_MISSED_HEARTBEATS_WHILE_RUNNABLE) {
      missedHeartbeatCount = 0;
      LOGGER.warn("the active agent process {} has stopped responding; killing it", process.pid());
      process.destroyForcibly();
    }
  }

  private boolean isSpinning(long pid) {
    Path loopThread = getTaskDirectory(pid).resolve(Long.toString(lastHeartbeat.loopThreadId()));
    return readStatField(loopThread, USER_TICKS_FIELD_INDEX)
        .map(ticks -> Long.parseLong(ticks) * TICK_NANOS)
        .map(cpuNanos -> spinDetector.recordSample(platform.clock().getMonotonicNanos(), cpuNanos))
        .orElse(false);
  }

  public void sendHeartbeat(boolean isCaughtUp) {
    sendHeartbeat(ownHeartbeatFile, isCaughtUp);
  }

  /** Opens the file by name each time, so that it returns after a deletion. */
  private void sendHeartbeat(Path file, boolean isCaughtUp) {
    sentHeartbeatCount++;
    caughtUpHeartbeatCount = isCaughtUp ? caughtUpHeartbeatCount + 1 : 0;
    if (caughtUpHeartbeatCount == MIN_CAUGHT_UP_HEARTBEATS) {
      ownThreadId = readThreadId();
    }
    long loopThreadId = caughtUpHeartbeatCount >= MIN_CAUGHT_UP_HEARTBEATS ? ownThreadId : 0;
    try {
      if (!Files.exists(file)) {
        PrivateFiles.createDirectories(requireNonNull(file.getParent()));
      }
      try (FileChannel channel =
          FileChannel.open(file, StandardOpenOption.WRITE, StandardOpenOption.CREATE)) {
        channel.write(
            ByteBuffer.allocate(Heartbeat.BYTES)
                .putLong(sentHeartbeatCount)
                .putLong(loopThreadId)
                .flip(),
            0);
      }
    } catch (NoSuchFileException deletedConcurrently) {
      // The next heartbeat creates the directory again.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public ActiveProcess writeActiveProcess(long pid) throws IOException {
    ActiveProcess self =
        new ActiveProcess(
            platform.clock().getBootId(),
            pid,
            readStartTicks(pid).orElseThrow(),
            ownHeartbeatFile.toString());
    AtomicFiles.writeValue(platform.disk(), dataDirectory.resolve(FILE_NAME), FORMAT, self);
    return self;
  }

  /**
   * Reads field 22 of the process's stat file. ProcessHandle's start time moves with the wall
   * clock.
   */
  private static OptionalLong readStartTicks(long pid) {
    return readStatField(Path.of("/proc", Long.toString(pid)), START_TICKS_FIELD_INDEX).stream()
        .mapToLong(Long::parseLong)
        .findFirst();
  }

  /** Returns the kernel's id of the current thread, or 0 if /proc does not show it. */
  private static long readThreadId() {
    try {
      Path thread = Files.readSymbolicLink(Path.of("/proc/thread-self"));
      return Long.parseLong(requireNonNull(thread.getFileName()).toString());
    } catch (IOException unavailable) {
      return 0;
    }
  }

  private static Path getTaskDirectory(long pid) {
    return Path.of("/proc", Long.toString(pid), "task");
  }

  static boolean hasRunnableThread(long pid) {
    try (Stream<Path> threads = Files.list(getTaskDirectory(pid))) {
      return threads.anyMatch(
          thread -> readStatField(thread, STATE_FIELD_INDEX).equals(Optional.of("R")));
    } catch (IOException | UncheckedIOException processEnded) {
      return false;
    }
  }

  /** Counts {@code index} from the field after the command name. Empty if the task has ended. */
  private static Optional<String> readStatField(Path taskDirectory, int index) {
    try {
      String stat = Files.readString(taskDirectory.resolve("stat"));
      return Optional.of(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[index]);
    } catch (IOException taskEnded) {
      return Optional.empty();
    }
  }
}

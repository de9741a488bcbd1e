package io.crosscut.agent;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.platform.Platform;
import io.crosscut.platform.PrivateFiles;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.protocol.config.ClusterConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a spare end an active agent process that hangs, so that its lock is released. The active
 * process counts heartbeats in a file of the control directory, and names itself and that file in
 * its data directory, which outlasts the deletion of the other. It can stop before that, so the
 * spare first asks for the {@link LockHolder}. Killing is the only safe fence: a paused process
 * could otherwise resume in the middle of appending to the marker journal.
 */
public final class AgentWatchdog {
  private static final Logger LOGGER = LoggerFactory.getLogger(AgentWatchdog.class);
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  /** Counted in the spare's own intervals, so that a pause of the whole host causes no kill. */
  private static final int MAX_MISSED_HEARTBEATS = 6;

  /** How many of those intervals must find all threads of the active process blocked or stopped. */
  private static final int MIN_BLOCKED_COUNT = 3;

  /**
   * The limit for a process that runs or waits for a processor. Its spare would be as slow, and a
   * takeover adds to the overload and restarts any seeding.
   */
  private static final int MAX_MISSED_HEARTBEATS_WHILE_RUNNABLE = 200;

  private static final int STATE_FIELD_INDEX = 0;
  private static final int START_TICKS_FIELD_INDEX = 19;
  private static final FileFormat FORMAT = new FileFormat("XACT", 1);
  private static final String FILE_NAME = "active-process";

  /** The boot id and the start time tell the agent from a later process with the same id. */
  record ActiveProcess(UUID bootId, long pid, long startTicks, String heartbeatFile) {
    Optional<ProcessHandle> findProcess() {
      return ProcessHandle.of(pid)
          .filter(_ -> readStartTicks(pid).equals(OptionalLong.of(startTicks)));
    }
  }

  private final Platform platform;
  private final Path dataDirectory;
  private final Path ownHeartbeatFile;

  /** Differs from {@link #ownHeartbeatFile} after an edit of {@code control_directory}. */
  private Path watchedHeartbeatFile;

  private long sentHeartbeatCount;
  private long lastHeartbeat;
  private int missedHeartbeatCount;
  private int blockedCount;
  private long blockedPid;
  private boolean isRegistered;

  public AgentWatchdog(Platform platform, ClusterConfig config, String agentName) {
    this.platform = platform;
    dataDirectory = config.getAgent(agentName).dataDirectory();
    ownHeartbeatFile =
        config.getControlDirectory().resolve(agentName + ".heartbeat").toAbsolutePath();
    watchedHeartbeatFile = ownHeartbeatFile;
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
                platform.loop().createWorker("watchdog").submit(this::writeActiveProcess, _ -> {});
              }
              if (agent.mayHoldLock()) {
                sendHeartbeat();
              } else {
                watchHeartbeat();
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

  private void watchHeartbeat() {
    long heartbeat = readHeartbeat();
    missedHeartbeatCount = heartbeat == lastHeartbeat ? missedHeartbeatCount + 1 : 0;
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
    }
  }

  /** Returns 0 if the file is absent, as it stays if it is deleted while the process hangs. */
  private long readHeartbeat() {
    ByteBuffer heartbeat = ByteBuffer.allocate(Long.BYTES);
    try (FileChannel channel = FileChannel.open(watchedHeartbeatFile)) {
      channel.read(heartbeat, 0);
    } catch (NoSuchFileException absent) {
      return 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return heartbeat.getLong(0);
  }

  private void killIfHung(ProcessHandle process) {
    if (process.pid() != blockedPid) {
      blockedPid = process.pid();
      blockedCount = 0;
    }
    blockedCount += hasRunnableThread(process.pid()) ? 0 : 1;
    if (blockedCount >= MIN_BLOCKED_COUNT
        || missedHeartbeatCount >= MAX_MISSED_HEARTBEATS_WHILE_RUNNABLE) {
      missedHeartbeatCount = 0;
      LOGGER.warn("the active agent process {} has stopped responding; killing it", process.pid());
      process.destroyForcibly();
    }
  }

  /** Opens the file by name each time, so that it returns after a deletion. */
  private void sendHeartbeat() {
    sentHeartbeatCount++;
    try {
      if (!Files.exists(ownHeartbeatFile)) {
        PrivateFiles.createDirectories(requireNonNull(ownHeartbeatFile.getParent()));
      }
      try (FileChannel channel =
          FileChannel.open(ownHeartbeatFile, StandardOpenOption.WRITE, StandardOpenOption.CREATE)) {
        channel.write(ByteBuffer.allocate(Long.BYTES).putLong(0, sentHeartbeatCount), 0);
      }
    } catch (NoSuchFileException deletedConcurrently) {
      // The next heartbeat creates the directory again.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ActiveProcess writeActiveProcess() throws IOException {
    long pid = ProcessHandle.current().pid();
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

  static boolean hasRunnableThread(long pid) {
    try (Stream<Path> threads = Files.list(Path.of("/proc", Long.toString(pid), "task"))) {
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

package io.crosscut.platform.storage;

import io.crosscut.platform.Disk;
import io.crosscut.platform.Role;
import io.crosscut.platform.UsageException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/** Ties a directory to one node of one cluster, and to one process at a time. */
public final class DataDirectory {
  /**
   * The owner of a data directory.
   *
   * @param timeline {@link #ANY_TIMELINE} for a node that outlasts a promotion, and in a directory
   *     whose timeline is not proven yet
   */
  public record Identity(UUID clusterId, Role role, String name, int timeline) {
    public static final int ANY_TIMELINE = 0;

    public Identity(UUID clusterId, Role role, String name) {
      this(clusterId, role, name, ANY_TIMELINE);
    }

    public Identity withTimeline(int newTimeline) {
      return new Identity(clusterId, role, name, newTimeline);
    }

    /**
     * Returns whether {@code other} is the same node, and is not known to be of another timeline.
     */
    public boolean isCompatibleWith(Identity other) {
      return isSameNode(other)
          && (timeline == other.timeline
              || timeline == ANY_TIMELINE
              || other.timeline == ANY_TIMELINE);
    }

    private boolean isSameNode(Identity other) {
      return equals(other.withTimeline(timeline));
    }
  }

  /**
   * A node reads and replaces this file first, so a new version makes earlier releases refuse the
   * directory before they change it. Raise it in each release that stores what they cannot read.
   */
  private static final FileFormat FORMAT = new FileFormat("XIDN", 7, 1, 2);

  private static final String IDENTITY_FILE = "identity";
  private static final String LOCK_FILE = "lock";
  private static final Set<String> NAMES_IN_UNUSED_DIRECTORY =
      Set.of(
          LOCK_FILE,
          IDENTITY_FILE + AtomicFiles.TEMPORARY_SUFFIX,
          IDENTITY_FILE + MirroredFile.COPY_SUFFIX + AtomicFiles.TEMPORARY_SUFFIX,
          "lost+found");

  private DataDirectory() {}

  /**
   * Locks {@code directory} until the result is closed, and claims it if it is absent or empty, or
   * if both identity files are damaged and an operator has confirmed the configuration. Only an
   * absent or empty directory gets the timeline of {@code identity}; see {@link #hasTimeline}.
   *
   * @throws UsageException if another process, another node or unrelated files occupy it
   */
  public static Closeable lock(Disk disk, Path directory, Identity identity) throws IOException {
    return tryClaim(disk, directory, identity)
        .orElseThrow(
            () ->
                new UsageException(
                    "data_directory "
                        + directory
                        + " is in use; stop the process that uses it first"));
  }

  /** Acts like {@link #lock}, but returns empty if another process has the lock. */
  public static Optional<Closeable> tryClaim(Disk disk, Path directory, Identity identity)
      throws IOException {
    // Listed first: a concurrent claim writes the identity before any other file.
    List<String> names = disk.listNames(directory);
    Optional<Identity> owner =
        getIdentityFile(disk, directory)
            .readValueOrConfirmedReplacement(identity.withTimeline(Identity.ANY_TIMELINE));
    if (owner.isPresent() && !owner.get().isSameNode(identity)) {
      throw new UsageException(
          String.format(
              "data_directory %s belongs to %s '%s' of cluster %s; give '%s' a directory of its"
                  + " own",
              directory,
              owner.get().role(),
              owner.get().name(),
              owner.get().clusterId(),
              identity.name()));
    }
    if (owner.isPresent() && !owner.get().isCompatibleWith(identity)) {
      throw new UsageException(describeOtherTimeline(directory, owner.get(), identity.timeline()));
    }
    if (owner.isEmpty() && !NAMES_IN_UNUSED_DIRECTORY.containsAll(names)) {
      throw new UsageException(
          "data_directory "
              + directory
              + " contains unrelated files or an unfinished restore; use an empty directory");
    }
    disk.createDirectories(directory);
    Optional<Closeable> lock = tryLock(disk, directory);
    if (lock.isPresent()) {
      getIdentityFile(disk, directory).repairFiles(owner.orElse(identity));
    }
    return lock;
  }

  /**
   * Returns whether the claimed {@code directory} is bound to a timeline. Otherwise its node calls
   * {@link #writeIdentity} once it has evidence of one.
   */
  public static boolean hasTimeline(Disk disk, Path directory) throws IOException {
    return readIdentity(disk, directory)
        .filter(owner -> owner.timeline() != Identity.ANY_TIMELINE)
        .isPresent();
  }

  /**
   * Returns the error message for {@code directory} of {@code owner} on {@code configuredTimeline}.
   */
  public static String describeOtherTimeline(
      Path directory, Identity owner, int configuredTimeline) {
    return "data_directory %s belongs to timeline %d, but the configuration has timeline %d; use the configuration of timeline %2$d, or give '%s' %s"
        .formatted(
            directory,
            owner.timeline(),
            configuredTimeline,
            owner.name(),
            owner.role() == Role.AGENT
                ? "an empty directory"
                : "its directory of timeline " + configuredTimeline);
  }

  /** Locks {@code directory} whatever its identity; empty if a process is using it. */
  public static Optional<Closeable> tryLock(Disk disk, Path directory) throws IOException {
    return disk.tryLock(getLockFile(directory));
  }

  public static Path getLockFile(Path directory) {
    return directory.resolve(LOCK_FILE);
  }

  /** Returns whether another process is using {@code directory}, which may be read-only. */
  public static boolean isLocked(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory.resolve(LOCK_FILE))) {
      return channel.tryLock(0, Long.MAX_VALUE, true) == null;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  public static Optional<Identity> readIdentity(Disk disk, Path directory) throws IOException {
    return getIdentityFile(disk, directory).readValue();
  }

  /**
   * Assigns {@code directory} to a node. A restore does this last, to make its result startable.
   */
  public static void writeIdentity(Disk disk, Path directory, Identity identity)
      throws IOException {
    getIdentityFile(disk, directory).writeValue(identity);
  }

  private static MirroredFile<Identity> getIdentityFile(Disk disk, Path directory) {
    return new MirroredFile<>(disk, directory.resolve(IDENTITY_FILE), FORMAT, Identity.class);
  }
}

package io.crosscut.postgres.restore;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.connector.source.RebuildOrigin;
import io.crosscut.platform.Address;
import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.postgres.base.BackupDirectory;
import io.crosscut.postgres.wal.TimelineHistory;
import io.crosscut.postgres.wal.UnloggedSequence;
import io.crosscut.postgres.wal.WalFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a restored {@link BackupDirectory} into a data directory whose first start recovers to the
 * cut. After a crash, every step can be repeated.
 *
 * <p>The WAL is zero after the cut, and no recovery target is set: {@code recovery_target_lsn}
 * applies one record too many, or fails at the end of the WAL.
 */
final class DataDirectoryBuilder {
  private static final String RECOVERY_FILE = "crosscut-recovery.conf";
  private static final String SEQUENCE_DIRECTORY = "crosscut-sequences";
  private static final String ORIGINAL_SUFFIX = ".production";

  private static final int TIMELINES_PER_PROMOTION = 16;

  /** Each skipped timeline costs a file, and the recovery a call of restore_command. */
  private static final int PROMOTION_CYCLE_LENGTH = 32;

  private static final Pattern ADDRESS_PATTERN =
      Pattern.compile("(?m)^listen_addresses = '.*'\\nport = \\d+$");

  /** They can name production's data directory, tablespaces, WAL archive and primary. */
  private static final List<String> RENAMED_FILES =
      List.of("postgresql.conf", "postgresql.auto.conf", "tablespace_map");

  private static final String DEFAULT_ACCESS =
      """
      local all all peer
      host all all samehost scram-sha-256
      host replication all samehost scram-sha-256
      """;

  /**
   * The server can copy a replayed initial fork before it has flushed it, which leaves the sequence
   * unreadable. Its checkpoint precedes this script, so the loop repeats that copy.
   */
  private static final String INSTALL_SCRIPT_START =
      """
      set -e
      install_page() {
        [ ! -s "$2_init" ] || [ "$(tail -c %d "$2_init" | od -An -tx4 -N4)" != ' %08x' ] ||
          dd if="$1" of="$2" conv=notrunc,fsync status=none
      }
      for file in base/*/*_init pg_tblspc/*/*/*/*_init; do
        install_page "$file" "${file%%_init}"
      done
      """
          .formatted(SequencePage.SPECIAL_BYTES, SequencePage.SEQUENCE_MAGIC);

  private final Disk disk;
  private final BackupDirectory backup;
  private final Path files;

  DataDirectoryBuilder(Disk disk, BackupDirectory backup) {
    this.disk = disk;
    this.backup = backup;
    files = backup.getFilesDirectory();
  }

  /** {@code backupTimeline} is that of the backup in which the copy continues. */
  void buildAt(
      Path dataDirectory, Address address, int backupTimeline, @Nullable RebuildOrigin origin)
      throws IOException {
    backup.extractBase();
    // An extended marker can name a timeline that starts after it.
    TimelineHistory history = backup.getHistory();
    history = history.truncateAt(history.findTimelineAt(backup.getWalEndLsn() - 1));
    RestoredWal wal = new RestoredWal(disk, backup, history);
    writeSettings(address, history.timeline(), wal.readChangedLimits());
    writeFile(
        PostgresRebuild.SETTINGS_FILE,
        "%s = '%s'\n%s"
            .formatted(
                TimelineHistory.RESTORE_SETTING,
                TimelineHistory.formatRestoreSetting(history.timeline(), backup.getWalEndLsn()),
                origin == null ? "" : PostgresRebuild.formatSetting(origin)));
    writeSkippedTimelines(history.timeline(), backupTimeline);
    writeSequences();
    writeOmissions(wal);
    linkTablespaces(dataDirectory);
    moveSegments(wal, history);
    restrictAccess();
    disk.syncDirectory(files);
    disk.rename(files, dataDirectory);
    disk.syncDirectory(dataDirectory.toAbsolutePath().resolve(".."));
  }

  private void writeSettings(Address address, long timeline, Map<String, Integer> changedLimits)
      throws IOException {
    // It is outside the base backup, which can have any file of an earlier restore.
    Path renamedMarker = files.resolveSibling("settings-renamed");
    if (!disk.exists(renamedMarker)) {
      for (String name : RENAMED_FILES) {
        if (disk.exists(files.resolve(name))) {
          disk.rename(files.resolve(name), files.resolve(name + ORIGINAL_SUFFIX));
        }
      }
      disk.syncDirectory(files);
      AtomicFiles.replace(disk, renamedMarker, ByteBuffer.allocate(0));
    }
    writeFile(RECOVERY_FILE, formatRecoverySettings(timeline));
    StringBuilder text = new StringBuilder(formatFixedSettings(address));
    Map<String, String> settings = new TreeMap<>(backup.getServerDescription().settings());
    changedLimits.forEach(
        (name, value) ->
            settings.put(
                name,
                Integer.toString(
                    Math.max(value, Integer.parseInt(settings.getOrDefault(name, "0"))))));
    // The server refuses less than two segments. These are the values of initdb.
    int segmentMib = backup.getServerDescription().walFormat().segmentBytes() >> 20;
    settings.put("min_wal_size", 5 * segmentMib + "MB");
    settings.put("max_wal_size", 64 * segmentMib + "MB");
    settings.forEach((name, value) -> text.append(name + " = '" + value + "'\n"));
    writeFile("postgresql.conf", text.toString());
    // Debian keeps this file outside the data directory.
    if (!disk.exists(files.resolve("pg_hba.conf"))) {
      writeFile("pg_hba.conf", DEFAULT_ACCESS);
    }
    disk.delete(files.resolve("standby.signal"));
    writeFile("recovery.signal", "");
  }

  private static String formatFixedSettings(Address address) {
    return """
    # Written by 'crosscut restore'. Production's settings are in the *%s files, if they were
    # in its data directory.
    %s
    unix_socket_directories = '/tmp'

    # A subscription would take its changes from production's publisher. Raise this after a failover.
    max_logical_replication_workers = 0

    include_if_exists = '%s'

    """
        .formatted(ORIGINAL_SUFFIX, formatAddress(address), RECOVERY_FILE);
  }

  private static String formatAddress(Address address) {
    return "listen_addresses = '%s'\nport = %d".formatted(address.host(), address.port());
  }

  /** A resumed restore allocates new ports, also for the directories that it has completed. */
  static void updateAddress(Disk disk, Path dataDirectory, Address address) throws IOException {
    Path file = dataDirectory.resolve("postgresql.conf");
    if (!disk.exists(dataDirectory.resolve(RECOVERY_FILE))) {
      return;
    }
    String text = Files.readString(file, ISO_8859_1);
    String newText =
        ADDRESS_PATTERN
            .matcher(text)
            .replaceFirst(Matcher.quoteReplacement(formatAddress(address)));
    if (!newText.equals(text)) {
      AtomicFiles.replace(disk, file, ISO_8859_1.encode(newText));
    }
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    Files.setOwner(file, Files.getOwner(dataDirectory));
  }

  private static String formatRecoverySettings(long timeline) {
    return """
    # The first start replays pg_wal, refuses connections until the cut, and deletes this file.
    hot_standby = off
    restore_command = 'false'
    recovery_target_timeline = '%d'
    recovery_end_command = 'sh %s/install.sh && rm -r %2$s %3$s'
    """
        .formatted(timeline, SEQUENCE_DIRECTORY, RECOVERY_FILE);
  }

  /**
   * The server takes the first timeline without a history file, and a replica requests each file up
   * to that one. The history that a promotion drops can have used the next timelines, whose
   * positions must be missing.
   */
  private void writeSkippedTimelines(long timeline, int backupTimeline) throws IOException {
    int count =
        backupTimeline <= 1
            ? 0
            : TIMELINES_PER_PROMOTION * (1 + (backupTimeline - 2) % PROMOTION_CYCLE_LENGTH);
    for (long skipped = timeline + 1; skipped <= timeline + count; skipped++) {
      writeFile("pg_wal/%08X.history".formatted(skipped), "");
    }
  }

  /**
   * The recovery resets the unlogged sequences, then runs {@code recovery_end_command}, and only
   * then accepts connections. A file without a sequence's initial fork was created after the cut,
   * or dropped before it.
   */
  private void writeSequences() throws IOException {
    disk.deleteRecursively(files.resolve(SEQUENCE_DIRECTORY));
    disk.createDirectories(files.resolve(SEQUENCE_DIRECTORY));
    StringBuilder script = new StringBuilder(INSTALL_SCRIPT_START);
    // An exact value overwrites an estimate.
    for (UnloggedSequence sequence :
        backup.listSequences().stream()
            .sorted(Comparator.comparing(each -> !each.isEstimated()))
            .toList()) {
      String pageFile = SEQUENCE_DIRECTORY + "/" + sequence.path().replace('/', '-');
      AtomicFiles.replace(disk, files.resolve(pageFile), SequencePage.encodePage(sequence));
      // The database can have moved to another tablespace since the last read.
      String name = sequence.getDatabaseOid() + "/" + Path.of(sequence.path()).getFileName();
      script.append(
          "for file in %s; do install_page %s \"$file\"; done\n"
              .formatted(
                  sequence.isEstimated()
                      ? "base/" + name + " pg_tblspc/*/*/" + name
                      : sequence.path(),
                  pageFile));
    }
    writeFile(SEQUENCE_DIRECTORY + "/install.sh", script.toString());
  }

  /** Only the running server knows the names of the relations. */
  private void writeOmissions(RestoredWal wal) throws IOException {
    List<String> lines = new ArrayList<>();
    lines.add("It has default settings instead of postgresql.conf, and no replication slot.");
    boolean hasUnloggedFile;
    try (Stream<Path> paths = Files.walk(files)) {
      hasUnloggedFile = paths.anyMatch(path -> path.toString().matches(".*/\\d+/\\d+_init"));
    }
    if (hasUnloggedFile || wal.createsUnloggedFile()) {
      lines.add(
          "Its unlogged tables are empty. List them in each database with:"
              + " SELECT oid::regclass FROM pg_class WHERE relpersistence = 'u' AND relkind = 'r'");
    }
    for (UnloggedSequence sequence : backup.listSequences()) {
      if (sequence.isEstimated()) {
        lines.add(
            "The unlogged sequence with pg_relation_filepath %s could not be read, and skips to %d."
                .formatted(sequence.path(), sequence.lastValue()));
      }
    }
    writeFile(PostgresRestoreTarget.OMISSIONS_FILE, String.join("\n", lines) + "\n");
  }

  /** The links are absolute, because a base backup of the copy misreads relative ones. */
  private void linkTablespaces(Path dataDirectory) throws IOException {
    for (String oid : disk.listNames(files.resolve(BackupDirectory.TABLESPACE_DIRECTORY))) {
      Path link = files.resolve("pg_tblspc").resolve(oid);
      disk.delete(link);
      Files.createSymbolicLink(
          link, dataDirectory.toAbsolutePath().resolve(BackupDirectory.TABLESPACE_DIRECTORY, oid));
    }
    disk.syncDirectory(files.resolve("pg_tblspc"));
  }

  private void moveSegments(RestoredWal wal, TimelineHistory history) throws IOException {
    WalFormat format = backup.getServerDescription().walFormat();
    Path walDirectory = files.resolve("pg_wal");
    long endLsn = backup.getWalEndLsn();
    for (long lsn = backup.getWalStartLsn(); lsn < endLsn; lsn += format.segmentBytes()) {
      long usedBytes = Math.min(format.segmentBytes(), endLsn - lsn);
      Path segment = wal.getFinalSegmentFile(lsn);
      if (disk.exists(segment)) {
        continue;
      }
      if (usedBytes < format.segmentBytes()) {
        try (DiskFile file = disk.openForWriting(backup.getSegmentFile(lsn))) {
          // An interrupted restore of a later cut can have written more.
          file.truncate(usedBytes);
          file.write(ByteBuffer.allocate(1), format.segmentBytes() - 1L);
          file.sync();
        }
      }
      disk.rename(backup.getSegmentFile(lsn), segment);
    }
    if (history.timeline() > 1) {
      writeFile("pg_wal/%08X.history".formatted(history.timeline()), history.formatFile());
    }
    disk.syncDirectory(walDirectory);
  }

  /** Gives the files the modes of a server's own, which they keep if they are moved or copied. */
  private void restrictAccess() throws IOException {
    try (Stream<Path> paths = Files.walk(files)) {
      for (Iterator<Path> iterator = paths.iterator(); iterator.hasNext(); ) {
        Path path = iterator.next();
        if (!Files.isSymbolicLink(path)) {
          Files.setPosixFilePermissions(
              path,
              PosixFilePermissions.fromString(Files.isDirectory(path) ? "rwx------" : "rw-------"));
        }
      }
    }
  }

  private void writeFile(String name, String content) throws IOException {
    AtomicFiles.replace(disk, files.resolve(name), UTF_8.encode(content));
  }
}

package io.crosscut.postgres.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.connector.source.SourceDamagedException;
import io.crosscut.postgres.PostgresConfig;
import io.crosscut.postgres.base.BackupDirectory;
import io.crosscut.postgres.base.BaseFiles;
import io.crosscut.postgres.base.ServerDescription;
import io.crosscut.postgres.base.TarExtractor;
import io.crosscut.postgres.wal.Lsn;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;

/** Runs BASE_BACKUP, which also verifies the checksums of the pages that it sends (rule 17). */
public final class BaseBackupReader {
  /** How the server writes the checkpoint that precedes its first reply. */
  public enum Checkpoint {
    FAST(Duration.ofMinutes(10)),
    /** It follows the one in progress, and each can take a {@code checkpoint_timeout} of a day. */
    SPREAD(Duration.ofDays(2));

    private final long timeoutMs;

    Checkpoint(Duration timeout) {
      timeoutMs = timeout.toMillis();
    }
  }

  private static final Duration DATA_TIMEOUT = Duration.ofMinutes(1);

  /** PROGRESS adds the sizes. The agent streams the WAL, so it waits for no archiver. */
  private static final String OPTIONS = "PROGRESS, WAIT false";

  /**
   * Without TABLESPACE_MAP, a tablespace's path is limited to 99 bytes. With it, version 15 omits
   * the tablespaces of {@code allow_in_place_tablespaces}.
   */
  private static final String TABLESPACE_MAP_QUERY =
      """
      SELECT current_setting('server_version_num')::int >= 160000 OR NOT EXISTS (
        SELECT FROM pg_tablespace WHERE starts_with(pg_tablespace_location(oid), 'pg_tblspc/'))\
      """;

  /** A WAL sender that waits for a checkpoint does not notice that its client has left. */
  private static final String TERMINATE_QUERY =
      """
      SELECT count(pg_terminate_backend(pid, ?::bigint)) FROM pg_stat_activity
      WHERE usename = current_user AND state = 'active' AND starts_with(query, ?)\
      """;

  /** Recovery needs these to be at least as high as in production. */
  private static final String SETTINGS_QUERY =
      """
      SELECT name, setting FROM pg_settings
      WHERE name IN ('max_connections', 'max_locks_per_transaction', 'max_prepared_transactions',
                     'max_replication_slots', 'max_active_replication_origins', 'max_wal_senders',
                     'max_worker_processes', 'max_slot_wal_keep_size', 'track_commit_timestamp',
                     'wal_level', 'wal_log_hints')\
      """;

  private static final char COPY_OUT_RESPONSE = 'H';

  private BaseBackupReader() {}

  public static ServerDescription describeServer(PrimarySession session) throws IOException {
    SortedMap<String, String> settings = new TreeMap<>();
    for (List<String> row : session.getSqlConnection().queryRows(SETTINGS_QUERY)) {
      settings.put(row.get(0), row.get(1));
    }
    return new ServerDescription(ServerDescription.FORMAT_VERSION, session.getFormat(), settings);
  }

  /**
   * Checks the free space before a checkpoint loads the server, and ends the earlier base backups
   * with {@code label}, each of which occupies a WAL sender. Returns the options for {@link
   * #copyFiles}.
   */
  public static String prepareCopy(
      PostgresConfig config, PrimarySession session, String label, BaseFiles directory)
      throws IOException {
    SqlConnection sql = session.getSqlConnection();
    sql.queryRow(
        TERMINATE_QUERY,
        Long.toString(config.getTimeout().toMillis() / 2),
        formatCommandPrefix(label));
    directory.requireFreeBytes(ContentInspector.estimateBackupBytes(config, sql));
    return OPTIONS
        + ", TABLESPACE_MAP "
        + sql.queryRow(TABLESPACE_MAP_QUERY).getFirst().equals("t");
  }

  private static String formatCommandPrefix(String label) {
    return "BASE_BACKUP (LABEL '" + label + "', ";
  }

  /**
   * Writes the server's files to {@code directory}, and returns where their recovery starts.
   *
   * @param label the same for all agents of one source, and different for any other backup
   */
  public static long copyFiles(
      ReplicationConnection connection,
      String label,
      String options,
      Checkpoint checkpoint,
      BaseFiles directory)
      throws IOException {
    try {
      connection.setTimeout(Duration.ofMillis(checkpoint.timeoutMs));
      connection.sendCommand(
          "%s%s, CHECKPOINT '%s')"
              .formatted(
                  formatCommandPrefix(label), options, checkpoint.name().toLowerCase(Locale.ROOT)));
      long startLsn = readHeader(connection, directory);
      connection.setTimeout(DATA_TIMEOUT);
      readArchives(connection, directory);
      return startLsn;
    } catch (ServerException e) {
      if (e.isCorruptData()) {
        throw new SourceDamagedException(String.valueOf(e.getMessage()));
      }
      throw e;
    }
  }

  /** Reads a row with the start LSN, and then one with the size of each tablespace in KiB. */
  private static long readHeader(ReplicationConnection connection, BaseFiles directory)
      throws IOException {
    long startLsn = 0;
    long totalBytes = 0;
    for (var message = connection.receiveMessage();
        message.type() != COPY_OUT_RESPONSE;
        message = connection.receiveMessage()) {
      if (message.type() == ReplicationConnection.DATA_ROW) {
        List<String> row = message.decodeRow();
        if (startLsn == 0) {
          startLsn = Lsn.parseLsn(row.getFirst());
        } else {
          totalBytes += Long.parseLong(row.get(2)) * 1024;
        }
      }
    }
    directory.requireFreeBytes(totalBytes);
    return startLsn;
  }

  private static void readArchives(ReplicationConnection connection, BaseFiles directory)
      throws IOException {
    TarExtractor extractor = new TarExtractor(directory, "");
    for (var message = connection.receiveMessage();
        message.type() != ReplicationConnection.READY_FOR_QUERY;
        message = connection.receiveMessage()) {
      if (message.type() == ReplicationConnection.COPY_DATA) {
        ByteBuffer body = message.body();
        switch (body.get()) {
          case 'n' -> extractor = new TarExtractor(directory, createArchiveRoot(body, directory));
          case 'd' -> extractor.extractBytes(body);
          default -> {} // A progress report.
        }
      }
    }
  }

  /** The archives are {@code base.tar}, and {@code OID.tar} for each other tablespace. */
  private static String createArchiveRoot(ByteBuffer body, BaseFiles directory) throws IOException {
    String fields = UTF_8.decode(body).toString();
    String name = fields.substring(0, fields.indexOf(".tar\0"));
    if (name.equals("base")) {
      return "";
    }
    directory.createDirectory(BackupDirectory.TABLESPACE_DIRECTORY);
    directory.createDirectory(BackupDirectory.TABLESPACE_DIRECTORY + "/" + name);
    return BackupDirectory.TABLESPACE_DIRECTORY + "/" + name + "/";
  }
}

package io.crosscut.postgres.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.connector.source.SourceDamagedException;
import io.crosscut.postgres.base.BackupDirectory;
import io.crosscut.postgres.base.TarExtractor;
import io.crosscut.postgres.wal.Lsn;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;

/** Runs BASE_BACKUP, which also verifies the checksums of the pages that it sends (rule 17). */
public final class BaseBackupReader {
  /** The first reply follows a checkpoint, which writes all dirty buffers. */
  private static final Duration CHECKPOINT_TIMEOUT = Duration.ofMinutes(10);

  private static final Duration DATA_TIMEOUT = Duration.ofMinutes(1);

  /**
   * PROGRESS adds the sizes. Without TABLESPACE_MAP, a tablespace's path is limited to 99 bytes.
   * The agent streams the WAL, so it waits for no archiver.
   */
  private static final String COMMAND =
      "BASE_BACKUP (LABEL 'crosscut', CHECKPOINT 'fast', PROGRESS, TABLESPACE_MAP, WAIT false)";

  private static final char COPY_OUT_RESPONSE = 'H';

  private BaseBackupReader() {}

  /** Writes the server's files to {@code directory}, and returns where their recovery starts. */
  public static long copyFiles(ReplicationConnection connection, BackupDirectory directory)
      throws IOException {
    try {
      connection.setTimeout(CHECKPOINT_TIMEOUT);
      connection.sendCommand(COMMAND);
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
  private static long readHeader(ReplicationConnection connection, BackupDirectory directory)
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

  private static void readArchives(ReplicationConnection connection, BackupDirectory directory)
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
  private static String createArchiveRoot(ByteBuffer body, BackupDirectory directory)
      throws IOException {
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

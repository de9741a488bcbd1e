package io.crosscut.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.restore.RestoreTarget;
import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.postgres.source.PostgresSource;
import io.crosscut.servers.postgres.PostgresCluster;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One bit flips in the agent's spool, or in the output of a restore or a follower. */
@Timeout(600)
class DamagedCopyTest {
  @TempDir static Path directory;
  private static PostgresCluster cluster;
  private static TestBackup backup;
  private static String tableFile;

  @BeforeAll
  static void seedServer() throws Exception {
    cluster = PostgresCluster.startServer(directory);
    cluster
        .getPrimary()
        .executeSql("CREATE TABLE payment AS SELECT generate_series(1, 10000) AS id");
    tableFile =
        "files/" + cluster.getPrimary().queryValue("SELECT pg_relation_filepath('payment')");
    backup = new TestBackup(cluster, directory);
    backup.seedSource();
    cluster.getPrimary().executeSql("INSERT INTO payment SELECT generate_series(1, 10000)");
    backup.saveCut();
  }

  @AfterAll
  static void stopServer() throws IOException {
    backup.close();
    cluster.close();
  }

  @Test
  void scanOfAnOutputFindsAFlippedBitInEachKindOfFile() throws Exception {
    Path output = writeOutput(backup.listRecords(backup.lastMarker));
    Path partial = output.resolve("ledger.postgres-partial");
    List<Path> files = new ArrayList<>(List.of(findLastEntry(partial.resolve("wal"))));
    Stream.of(tableFile, "state.json", "wal-index", "file-index")
        .map(partial::resolve)
        .forEach(files::add);

    for (Path file : files) {
      for (long offset : List.of(0L, Files.size(file) / 2, Files.size(file) - 1)) {
        flipBit(file, offset);
        assertThatThrownBy(() -> scanOutput(output), "offset %d of %s", offset, file)
            .isInstanceOf(CorruptDataException.class);
        flipBit(file, offset);
      }
    }
    assertThat(scanOutput(output).equals(joinRecords(backup.listRecords(backup.lastMarker))))
        .isTrue();
    Files.delete(partial.resolve("files/pg_notify"));
    assertThatThrownBy(() -> scanOutput(output)).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void invalidWalRecordFailsTheCompletion() throws Exception {
    Path output = writeOutput(backup.listRecords(backup.lastMarker));
    Path segment = findLastEntry(output.resolve("ledger.postgres-partial/wal"));
    flipBit(segment, Files.size(segment) - Long.BYTES);

    try (RestoreTarget target = TestBackup.openTarget(output)) {
      assertThatThrownBy(() -> target.completeRestore(backup.view))
          .hasMessageContaining("fails its checksum");
    }
  }

  @Test
  void damagedSpoolIsNotShipped() throws Exception {
    try (PostgresSource source = backup.createSource();
        SourceSnapshot snapshot = source.openSnapshot()) {
      flipBit(findLastEntry(directory.resolve("spool")).resolve(tableFile), 8000);

      assertThatThrownBy(() -> TestBackup.readSnapshot(snapshot))
          .isInstanceOf(CorruptDataException.class)
          .hasMessageContaining(tableFile);
    }
  }

  /** The digest of {@code restore --read-back} distinguishes keys from entries. */
  @Test
  void filesThatAreStoredAsKeysAreScannedAsKeys() throws Exception {
    ByteWriter record = new ByteWriter();
    MutationWriter mutations = new MutationWriter(record);
    mutations.put(ByteBuffer.wrap(new byte[] {'a', 0}), ByteBuffer.allocate(0));
    mutations.put(
        ByteBuffer.wrap(Arrays.copyOf(new byte[] {'a', '/', 'b'}, 12)), ByteBuffer.allocate(5));

    Path output = writeOutput(List.of(Arrays.copyOf(record.getArray(), record.getSize())));

    assertThat(scanOutput(output)).isEqualTo(record.asByteBuffer());
  }

  private static Path writeOutput(List<byte[]> records) throws IOException {
    Path output = backup.createOutputDirectory();
    try (RestoreTarget target = TestBackup.openTarget(output)) {
      SourceWriter writer = backup.openWriter(target);
      TestBackup.commitBatch(writer, records, new byte[] {1});
      writer.syncRecords();
    }
    return output;
  }

  private static ByteBuffer scanOutput(Path output) throws IOException {
    ByteWriter scanned = new ByteWriter();
    try (RestoreTarget target = TestBackup.openTarget(output)) {
      backup.openWriter(target).scanStream(0, new MutationWriter(scanned));
    }
    return scanned.asByteBuffer();
  }

  private static ByteBuffer joinRecords(List<byte[]> records) {
    ByteWriter joined = new ByteWriter();
    records.forEach(record -> joined.writeBytes(record, 0, record.length));
    return joined.asByteBuffer();
  }

  private static Path findLastEntry(Path parent) throws IOException {
    try (Stream<Path> entries = Files.list(parent)) {
      return entries.max(Path::compareTo).orElseThrow();
    }
  }

  private static void flipBit(Path path, long offset) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(offset);
      int value = file.read();
      file.seek(offset);
      file.write(value ^ 1);
    }
  }
}

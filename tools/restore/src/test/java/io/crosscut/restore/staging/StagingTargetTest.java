package io.crosscut.restore.staging;

import static io.crosscut.restore.staging.StagedRecords.commitRecord;
import static io.crosscut.restore.staging.StagedRecords.writeBlob;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.system.SystemDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StagingTargetTest {
  private static final SourceTopology SOURCE =
      new SourceTopology("bus", "queue", List.of("a", "b"));

  @TempDir Path directory;

  @Test
  void reopenedSourceScansInSnapshotOrder() throws IOException {
    try (StagingTarget target = new StagingTarget(new SystemDisk(), directory)) {
      SourceWriter writer = target.openSource(SOURCE);
      commitRecord(
          writer,
          0,
          new byte[] {1},
          record -> {
            record.append(5, encode(""), encode("trimmed"));
            record.append(300, encode("k"), encode("kept"));
            record.put(encode("é"), encode("old"));
            record.put(encode("deleted"), encode("value"));
          });
      commitRecord(writer, 1, new byte[] {2}, record -> record.append(0, encode(""), encode("b")));
      commitRecord(
          writer,
          0,
          new byte[] {3},
          record -> {
            record.put(encode("é"), encode("new"));
            record.put(encode("z"), encode("first"));
            record.delete(encode("deleted"));
            record.trim(6);
          });
    }
    ByteWriter expected = new ByteWriter();
    MutationWriter mutations = new MutationWriter(expected);
    mutations.put(encode("z"), encode("first"));
    mutations.put(encode("é"), encode("new"));
    mutations.trim(6);
    mutations.append(300, encode("k"), encode("kept"));

    try (StagingTarget target = new StagingTarget(new SystemDisk(), directory)) {
      ByteWriter scanned = new ByteWriter();
      target.openSource(SOURCE).scanStream(0, new MutationWriter(scanned));

      assertThat(scanned.asByteBuffer()).isEqualTo(expected.asByteBuffer());
      assertThat(target.openSource(SOURCE).readProgress()).containsExactly(3);
      assertThat(target.listSourceNames()).containsExactly("bus");
      target.deleteSource("bus");
      assertThat(directory).isEmptyDirectory();
    }
  }

  @Test
  void replacedBlobsAreDeletedAndDamagedOnesReported() throws IOException {
    try (StagingTarget target = new StagingTarget(new SystemDisk(), directory)) {
      SourceWriter writer = target.openSource(SOURCE);
      BlobReference first = writeBlob(writer, "first");
      BlobReference second = writeBlob(writer, "second");
      BlobReference third = writeBlob(writer, "third");
      commitRecord(writer, 0, new byte[] {1}, record -> record.putBlob(encode("key"), first));
      commitRecord(
          writer,
          0,
          new byte[] {2},
          record -> {
            record.putBlob(encode("key"), second);
            record.putBlob(encode("key"), third);
          });

      Path blobDirectory = directory.resolve("bus.staged/blobs");
      assertThat(new SystemDisk().listNames(blobDirectory)).containsExactly(third.id().toString());
      writer.verifyBlob(third);
      Files.writeString(blobDirectory.resolve(third.id().toString()), "thirD");
      assertThatThrownBy(() -> writer.verifyBlob(third)).isInstanceOf(CorruptDataException.class);
      assertThatThrownBy(() -> writer.verifyBlob(first)).isInstanceOf(CorruptDataException.class);
    }
  }

  private static ByteBuffer encode(String text) {
    return UTF_8.encode(text);
  }
}

package io.crosscut.systemtests.restore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.admin.DeltaRange;
import io.crosscut.admin.RestorePlan;
import io.crosscut.admin.RestorePlan.SourcePlan;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.restore.Restorer;
import io.crosscut.standin.StandinRestoreTarget;
import io.crosscut.standin.store.BlobFiles;
import io.crosscut.systemtests.restore.FakeBackup.Write;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Continues restores whose output was damaged after an earlier run wrote it. */
class DamagedCopyTest {
  private static final SequenceId SEQUENCE = new SequenceId("source", 1, 1, 0);
  private static final SourceTopology SOURCE =
      new SourceTopology("source", "objects", List.of("objects/0"));

  private final FakeBackup backup = new FakeBackup();
  private final Random random = new Random(1);

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "blobs, *, false",
    "blobs, *, true",
    "state, *.sst, false",
    "state, *.sst, true",
    "state, *.blob, false",
    "state, *.blob, true",
    "state, MANIFEST-*, true"
  })
  void damagedSourceIsRestoredAgain(String subdirectory, String glob, boolean deletesFiles)
      throws IOException {
    Write blob = createBlob();
    RestorePlan plan =
        addDelta(
            blob,
            Write.createRecord(
                0, writer -> writer.put(UTF_8.encode("small"), ByteBuffer.wrap(createContent()))));
    String expectedDigest = restoreCut(plan);
    damageFiles(subdirectory, glob, deletesFiles);

    assertThat(restoreCut(plan)).isEqualTo(expectedDigest);

    assertBlobIsIntact(blob);
  }

  /** {@code follow} and {@code promote} first open each source to compare its cut. */
  @ParameterizedTest
  @ValueSource(strings = {"MANIFEST-*", "CURRENT"})
  void sourceThatFailedToOpenIsRestoredAgain(String glob) throws IOException {
    Write blob = createBlob();
    RestorePlan plan = addDelta(blob);
    String expectedDigest = restoreCut(plan);
    damageFiles("state", glob, false);

    try (StandinRestoreTarget target =
        new StandinRestoreTarget(new SystemDisk(), directory, true)) {
      assertThatThrownBy(() -> target.openSource(SOURCE)).isInstanceOf(CorruptDataException.class);

      assertThat(
              new Restorer(_ -> plan, backup, target, Duration.ZERO)
                  .restoreCut(plan, directory.resolve("digest.tmp"), false))
          .isEqualTo(expectedDigest);
    }
    assertBlobIsIntact(blob);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void sourceWithoutAnIntactLayoutIsVerified(boolean deletesLayout) throws IOException {
    Write blob = createBlob();
    RestorePlan plan = addDelta(blob);
    restoreCut(plan);
    damageFiles("blobs", "*", false);
    Path layoutFile = directory.resolve(SOURCE.name(), "layout");
    if (deletesLayout) {
      Files.delete(layoutFile);
    } else {
      Files.write(layoutFile, new byte[0]);
    }

    restoreCut(plan);

    assertBlobIsIntact(blob);
  }

  /** A kill can lose a batch whose replaced blobs are already deleted. */
  @Test
  void absentBlobThatTheCutReplacesCausesNoRebuild() throws IOException {
    restoreCut(addDelta(createBlob()));
    damageFiles("blobs", "*", true);
    backup.answeredReads.clear();
    Write replacement = createBlob();

    restoreCut(addDelta(replacement));

    assertThat(backup.answeredReads).allMatch(query -> query.epoch() == 2);
    assertBlobIsIntact(replacement);
  }

  private void assertBlobIsIntact(Write blob) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(blob.blobContent().length);
    BlobFiles blobs = new BlobFiles(new SystemDisk(), directory.resolve(SOURCE.name()));
    assertThat(blobs.readBlob(blob.blobId(), 0, content)).as("the blob exists").isTrue();
    assertThat(content.array()).isEqualTo(blob.blobContent());
  }

  private void damageFiles(String subdirectory, String glob, boolean deletesFiles)
      throws IOException {
    int fileCount = 0;
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory.resolve(SOURCE.name(), subdirectory), glob)) {
      for (Path file : files) {
        fileCount++;
        if (deletesFiles) {
          Files.delete(file);
        } else {
          byte[] content = Files.readAllBytes(file);
          content[content.length / 50] ^= 1;
          Files.write(file, content);
        }
      }
    }
    assertThat(fileCount).as("the number of damaged files").isPositive();
  }

  private String restoreCut(RestorePlan plan) throws IOException {
    try (StandinRestoreTarget target =
        new StandinRestoreTarget(new SystemDisk(), directory, true)) {
      return new Restorer(_ -> plan, backup, target, Duration.ZERO)
          .restoreCut(plan, directory.resolve("digest.tmp"), false);
    }
  }

  private RestorePlan addDelta(Write... writes) {
    DeltaRange range = backup.addDelta(SEQUENCE, 1, List.of(writes));
    return new RestorePlan(
        range.last(), List.of(new SourcePlan(SOURCE, List.of(range))), List.of());
  }

  private Write createBlob() {
    return Write.createBlob(0, UTF_8.encode("receipt"), createContent());
  }

  private byte[] createContent() {
    byte[] content = new byte[50_000];
    random.nextBytes(content);
    return content;
  }
}

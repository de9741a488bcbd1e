package io.crosscut.standin.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.platform.system.SystemDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlobFilesTest {
  private static final int BLOCK_BYTES = 256 << 10;
  private static final UUID ID = new UUID(1, 2);

  private final Random random = new Random(1);
  private final byte[] content = new byte[2 * BLOCK_BYTES + 1000];
  @TempDir private Path directory;
  private BlobFiles blobs;

  @BeforeEach
  void createDirectories() throws IOException {
    random.nextBytes(content);
    blobs = new BlobFiles(new SystemDisk(), directory);
    blobs.createDirectories();
  }

  @Test
  void readsAnyRangeOfABlobThatReplacedALongerOne() throws IOException {
    for (int size : new int[] {content.length, 2 * BLOCK_BYTES, BLOCK_BYTES + 1, 1, 0}) {
      writeBlob(size);
      for (int attempt = 0; attempt < 20; attempt++) {
        int offset = attempt == 0 ? 0 : random.nextInt(size + 1);
        int length = attempt == 0 ? size : random.nextInt(size - offset + 1);
        assertThat(
                Arrays.mismatch(
                    readRange(ID, offset, length),
                    Arrays.copyOfRange(content, offset, offset + length)))
            .isEqualTo(-1);
      }
      assertThat(blobs.readBlob(ID, size, ByteBuffer.allocate(1))).isFalse();
    }
  }

  @Test
  void refusesAFlippedBitInTheHeaderTheContentOrAChecksum() throws IOException {
    writeBlob(content.length);
    byte[] stored = Files.readAllBytes(getFile(ID));
    for (int offset : new int[] {0, 7, 8, BLOCK_BYTES + 8, stored.length - 5, stored.length - 1}) {
      byte[] damaged = stored.clone();
      damaged[offset] ^= 1;
      Files.write(getFile(ID), damaged);
      assertThatThrownBy(() -> readRange(ID, 0, content.length))
          .isInstanceOf(CorruptDataException.class);
    }
  }

  @Test
  void refusesTheFileOfAnotherBlob() throws IOException {
    writeBlob(100);
    UUID otherId = new UUID(1, 3);
    Files.move(getFile(ID), getFile(otherId));

    assertThatThrownBy(() -> readRange(otherId, 0, 100)).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void offersOnlyTheCompleteBlocksOfAnUpload() throws IOException {
    try (BlobFiles.Writer writer = blobs.beginUpload(ID)) {
      writer.writeChunk(0, ByteBuffer.wrap(content, 0, BLOCK_BYTES + 10));
      assertThat(blobs.findVerifiableSize(ID)).hasValue(BLOCK_BYTES);
    }
  }

  @Test
  void readsVersion1WithoutChecksums() throws IOException {
    Files.write(getFile(ID), new FileFormat("XBLB", 1).encodeHeader().array());
    Files.write(getFile(ID), content, StandardOpenOption.APPEND);

    assertThat(readRange(ID, BLOCK_BYTES - 5, 10))
        .isEqualTo(Arrays.copyOfRange(content, BLOCK_BYTES - 5, BLOCK_BYTES + 5));
    assertThat(blobs.findVerifiableSize(ID)).isEmpty();
  }

  private void writeBlob(int size) throws IOException {
    try (BlobFiles.Writer writer = blobs.openWriter(ID)) {
      for (int offset = 0; offset < size; offset += 100_000) {
        writer.writeChunk(
            offset, ByteBuffer.wrap(content, offset, Math.min(100_000, size - offset)));
      }
      writer.syncBlob();
    }
  }

  private byte[] readRange(UUID blobId, long offset, int length) throws IOException {
    ByteBuffer range = ByteBuffer.allocate(length);
    assertThat(blobs.readBlobOnce(blobId, offset, range)).isTrue();
    return range.array();
  }

  private Path getFile(UUID blobId) {
    return directory.resolve("blobs").resolve(blobId.toString());
  }
}

package io.crosscut.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.simulation.Simulation;
import io.crosscut.standin.store.BlobFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Writes a blob in pieces over several epochs, and then commits it, deletes it or leaves it
 * unfinished.
 */
final class BlobUpload {
  /** Blocking work on a service's blob files. */
  @FunctionalInterface
  interface Step {
    void run(BlobFiles blobs) throws IOException;
  }

  private static final int MAX_BYTES = 3 * Frames.TARGET_BYTES;
  private static final int MIN_PIECE_BYTES = 200_000;
  private static final int MAX_RANDOM_BYTES = 4096;
  private static final long MAX_PIECE_DELAY_NANOS = MILLISECONDS.toNanos(150);

  private final Simulation simulation;
  private final ModelService service;
  private final Consumer<BlobReference> committer;
  private final UUID id;
  private final byte[] content;
  private final int pieceBytes;
  private BlobFiles.Writer writer;

  /** Passes the blob to {@code committer} once it is durable. */
  BlobUpload(
      Simulation simulation,
      ModelService service,
      int byteCount,
      Consumer<BlobReference> committer) {
    this.simulation = simulation;
    this.service = service;
    this.committer = committer;
    RandomGenerator random = simulation.getRandom();
    id = new UUID(random.nextLong(), random.nextLong());
    content = createContent(id, byteCount);
    pieceBytes = Math.max(MIN_PIECE_BYTES, byteCount / 4);
  }

  static int selectSize(RandomGenerator random) {
    return random.nextInt(4) == 0
        ? Frames.TARGET_BYTES * random.nextInt(3)
        : random.nextInt(MAX_BYTES);
  }

  /** Returns compressible content that depends only on the arguments. */
  static byte[] createContent(UUID id, int byteCount) {
    RandomGenerator random = new SplittableRandom(id.getLeastSignificantBits());
    byte[] content = new byte[byteCount];
    for (int offset = 0; offset < byteCount; offset += 1 + byteCount / MAX_RANDOM_BYTES) {
      content[offset] = (byte) random.nextInt();
    }
    return content;
  }

  void start() {
    service.runUploadStep(blobs -> writer = blobs.beginUpload(id), () -> writePiece(0));
  }

  private void writePiece(int offset) {
    if (offset < content.length) {
      ByteBuffer piece =
          ByteBuffer.wrap(content, offset, Math.min(pieceBytes, content.length - offset));
      service.runUploadStep(
          _ -> writer.writeChunk(offset, piece),
          () ->
              simulation.schedule(
                  simulation.getRandom().nextLong(MAX_PIECE_DELAY_NANOS),
                  () -> writePiece(offset + pieceBytes)));
      return;
    }
    switch (simulation.getRandom().nextInt(6)) {
      case 0 -> service.runUploadStep(blobs -> blobs.endUpload(id, false), () -> {});
      case 1 -> {
        /* The upload stays unfinished. */
      }
      default ->
          service.runUploadStep(
              _ -> writer.syncBlob(),
              () ->
                  committer.accept(
                      new BlobReference(
                          id, content.length, Hashes.createSha256().digest(content))));
    }
  }
}

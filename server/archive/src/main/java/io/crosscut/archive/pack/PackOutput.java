package io.crosscut.archive.pack;

import io.crosscut.archive.key.Keyring;
import io.crosscut.archive.store.ObjectStore;
import io.crosscut.platform.codec.CorruptDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;

/** Encrypts and uploads the bytes of one pack, and reads each object back (rule 33). */
final class PackOutput implements AutoCloseable {
  private static final int MAX_PENDING_UPLOADS = 3;

  private final ObjectStore store;
  private final Keyring keyring;
  private final Pack emptyPack;
  private final TaskWindow<String> uploads;
  private final ByteBuffer page = ByteBuffer.allocate(Pack.PAGE_BYTES);
  private final List<byte[]> encryptedPages = new ArrayList<>();
  private long pageCount;

  PackOutput(ObjectStore store, Keyring keyring, Executor executor, Pack emptyPack) {
    this.store = store;
    this.keyring = keyring;
    this.emptyPack = emptyPack;
    uploads = new TaskWindow<>(executor, MAX_PENDING_UPLOADS);
  }

  /** Returns the offset of {@code bytes} in the pack. */
  long appendBytes(byte[] bytes) throws IOException {
    long offset = pageCount * Pack.PAGE_BYTES + page.position();
    for (int index = 0; index < bytes.length; ) {
      int length = Math.min(page.remaining(), bytes.length - index);
      page.put(bytes, index, length);
      index += length;
      if (!page.hasRemaining()) {
        endPage();
      }
      if (encryptedPages.size() == Pack.PAGES_PER_OBJECT) {
        startUpload();
      }
    }
    return offset;
  }

  /** Appends {@code directory}, and returns the pack once all its objects are verified. */
  Pack finishPack(byte[] directory, Pack.TimeRange markerTimes) throws IOException {
    long offset = appendBytes(directory);
    if (page.position() > 0) {
      endPage();
    }
    if (!encryptedPages.isEmpty()) {
      startUpload();
    }
    uploads.consumeAllResults();
    return new Pack(
        emptyPack.indexNumber(), emptyPack.id(), offset, offset + directory.length, markerTimes);
  }

  private void endPage() {
    encryptedPages.add(
        keyring.encryptContent(
            Arrays.copyOf(page.array(), page.position()), emptyPack.describePage(pageCount++)));
    page.clear();
  }

  private void startUpload() throws IOException {
    ByteBuffer content =
        ByteBuffer.allocate(encryptedPages.stream().mapToInt(bytes -> bytes.length).sum());
    encryptedPages.forEach(content::put);
    encryptedPages.clear();
    String name = emptyPack.formatObjectName((pageCount - 1) / Pack.PAGES_PER_OBJECT);
    uploads.addTask(() -> uploadObject(name, content.array()), _ -> {});
  }

  private String uploadObject(String name, byte[] content) throws IOException {
    // The object exists if the response to an earlier attempt was lost.
    var _ = store.tryCreateObject(name, content);
    if (!Arrays.equals(store.readRange(name, 0, content.length), content)) {
      throw new CorruptDataException(
          "the archive " + store + " returned wrong bytes for the new object " + name);
    }
    return name;
  }

  @Override
  public void close() {
    uploads.close();
  }
}

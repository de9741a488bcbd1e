package io.crosscut.bench.emulation;

import io.crosscut.bench.Cbor;
import io.crosscut.platform.system.SystemDisk;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * What is needed to undo a node's disk changes, in a directory on the same file system. Each
 * process appends to its own file. Deleted and replaced files stay there as hard links, which also
 * keeps their inode numbers from being reused.
 */
final class UndoJournal implements Closeable {
  private static final String RECORD_DIRECTORY = "records";

  private final Path linkDirectory;
  private final OutputStream output;
  private final AtomicLong linkCount = new AtomicLong();

  UndoJournal(Path directory) throws IOException {
    String processId = UUID.randomUUID().toString();
    linkDirectory = Files.createDirectories(directory.resolve(processId));
    output =
        Files.newOutputStream(
            Files.createDirectories(directory.resolve(RECORD_DIRECTORY)).resolve(processId));
  }

  void appendRecord(UndoRecord undoRecord) throws IOException {
    byte[] body = Cbor.encode(undoRecord);
    byte[] entry =
        ByteBuffer.allocate(Integer.BYTES + body.length).putInt(body.length).put(body).array();
    synchronized (this) {
      output.write(entry);
    }
  }

  /** Returns a new hard link to {@code file}; null if that does not exist or is a directory. */
  @Nullable String retainFile(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      return null;
    }
    try {
      return Files.createLink(
              linkDirectory.resolve(Long.toString(linkCount.incrementAndGet())), file)
          .toString();
    } catch (NoSuchFileException absent) {
      return null;
    }
  }

  static long readInode(Path file) throws IOException {
    return (long) Files.getAttribute(file, "unix:ino");
  }

  /** Returns the records of all processes in {@code directory}, oldest first. */
  static List<UndoRecord> readRecords(Path directory) throws IOException {
    List<UndoRecord> records = new ArrayList<>();
    Path recordDirectory = directory.resolve(RECORD_DIRECTORY);
    for (String name : new SystemDisk().listNames(recordDirectory)) {
      try (DataInputStream input =
          new DataInputStream(
              new BufferedInputStream(Files.newInputStream(recordDirectory.resolve(name))))) {
        while (true) {
          byte[] body = new byte[input.readInt()];
          input.readFully(body);
          records.add(Cbor.decode(body, UndoRecord.class));
        }
      } catch (EOFException _) {
        // The operation of an incomplete last record was not started or not reported.
      }
    }
    records.sort(Comparator.comparingLong(UndoRecord::startNanos));
    return records;
  }

  @Override
  public void close() throws IOException {
    output.close();
  }
}

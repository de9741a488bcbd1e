package io.crosscut.standin.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.crosscut.platform.PrivateFiles;
import io.crosscut.platform.storage.FileFormat;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Control blocks as memory-mapped files. */
public final class MappedControlBlockDirectory implements ControlBlockDirectory {
  private static final FileFormat FORMAT = new FileFormat("XCTL", 1);
  private static final int BLOCK_BYTES = 4096;
  private static final VarHandle LONG_FIELD = ValueLayout.JAVA_LONG.varHandle();

  private final Path directory;

  public MappedControlBlockDirectory(Path directory) {
    this.directory = directory;
  }

  /** Also deletes the same stand-in's blocks of earlier boots. */
  @Override
  public ControlBlock openOrCreateBlock(String name) throws IOException {
    PrivateFiles.createDirectories(directory);
    String prefix = name.substring(0, name.lastIndexOf('.') + 1);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        String fileName = String.valueOf(file.getFileName());
        if (fileName.startsWith(prefix) && !fileName.equals(name)) {
          Files.deleteIfExists(file);
        }
      }
    }
    try (FileChannel channel = FileChannel.open(directory.resolve(name), CREATE, WRITE)) {
      if (channel.size() < BLOCK_BYTES) {
        // Writing allocates the page now; on a full file system a mapped store would be fatal.
        channel.write(ByteBuffer.allocate(BLOCK_BYTES).put(FORMAT.encodeHeader()).clear(), 0);
      }
    }
    return findBlock(name)
        .orElseThrow(
            () -> new IOException("cannot create control block " + directory.resolve(name)));
  }

  @Override
  public Optional<ControlBlock> findBlock(String name) throws IOException {
    Path file = directory.resolve(name);
    Object fileKey = readFileKey(file);
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      if (fileKey == null || channel.size() < BLOCK_BYTES) {
        return Optional.empty();
      }
      MemorySegment memory =
          channel.map(FileChannel.MapMode.READ_WRITE, 0, BLOCK_BYTES, Arena.ofAuto());
      if (!memory
          .asSlice(0, FileFormat.HEADER_BYTES)
          .asByteBuffer()
          .equals(FORMAT.encodeHeader())) {
        throw new IOException(file + " is not a control block of version " + FORMAT.version());
      }
      return Optional.of(new MappedBlock(file, fileKey, memory));
    } catch (NoSuchFileException absent) {
      return Optional.empty();
    }
  }

  @Override
  public void deleteBlock(String name) throws IOException {
    Files.deleteIfExists(directory.resolve(name));
  }

  private static @Nullable Object readFileKey(Path file) throws IOException {
    try {
      return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
    } catch (NoSuchFileException absent) {
      return null;
    }
  }

  private record MappedBlock(Path file, Object fileKey, MemorySegment memory)
      implements ControlBlock {
    @Override
    public long load(Field field) {
      return (long) LONG_FIELD.getVolatile(memory, getOffset(field));
    }

    @Override
    public void store(Field field, long value) {
      LONG_FIELD.setVolatile(memory, getOffset(field), value);
    }

    @Override
    public void raise(Field field, long value) {
      long current = load(field);
      while (value > current
          && !LONG_FIELD.compareAndSet(memory, getOffset(field), current, value)) {
        current = load(field);
      }
    }

    /** The mapping keeps the inode allocated, so a new file cannot have the same key. */
    @Override
    public boolean isCurrent() throws IOException {
      return fileKey.equals(readFileKey(file));
    }

    @SuppressWarnings("EnumOrdinal") // The declared order is the stored format.
    private static long getOffset(Field field) {
      return FileFormat.HEADER_BYTES + (long) Long.BYTES * field.ordinal();
    }
  }
}

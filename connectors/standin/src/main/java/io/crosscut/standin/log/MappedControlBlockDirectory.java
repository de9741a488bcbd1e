package io.crosscut.standin.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Control blocks as memory-mapped files. */
public final class MappedControlBlockDirectory implements ControlBlockDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(MappedControlBlockDirectory.class);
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

  private record Mapping(Object fileKey, MemorySegment memory) {}

  /**
   * A repair copies the fields into a new file, switches to its mapping, and only then gives it the
   * name. So an access that overlaps the repair is repeated, and no other takes a lock.
   */
  private static final class MappedBlock implements ControlBlock {
    private final Path file;
    private volatile Mapping mapping;

    /** Written under the lock of this. */
    private volatile boolean isCopying;

    /** The consecutive calls of {@link #repairDeletedName} that have found no file. */
    private int missingCount;

    MappedBlock(Path file, Object fileKey, MemorySegment memory) {
      this.file = file;
      mapping = new Mapping(fileKey, memory);
    }

    @Override
    public long load(Field field) {
      while (true) {
        Mapping used = mapping;
        long value = (long) LONG_FIELD.getVolatile(used.memory(), getOffset(field));
        if (isInUse(used)) {
          return value;
        }
      }
    }

    @Override
    public void store(Field field, long value) {
      Mapping used;
      do {
        used = mapping;
        LONG_FIELD.setVolatile(used.memory(), getOffset(field), value);
      } while (!isInUse(used));
    }

    @Override
    public void raise(Field field, long value) {
      Mapping used;
      do {
        used = mapping;
        long current;
        do {
          current = (long) LONG_FIELD.getVolatile(used.memory(), getOffset(field));
        } while (value > current
            && !LONG_FIELD.compareAndSet(used.memory(), getOffset(field), current, value));
      } while (!isInUse(used));
    }

    /** Returns whether an access to {@code used} has preceded any copy of it. */
    @SuppressWarnings("ReferenceEquality") // Each repair creates one instance.
    private boolean isInUse(Mapping used) {
      if (isCopying) {
        synchronized (this) {
          return used == mapping;
        }
      }
      return used == mapping;
    }

    /** The mapping keeps the inode allocated, so a new file cannot have the same key. */
    @Override
    public boolean isCurrent() throws IOException {
      return mapping.fileKey().equals(readFileKey(file));
    }

    /**
     * An agent checks {@link #isCurrent} after its stores for a marker. So each store on which a
     * marker relies precedes the deletion, and is copied.
     */
    @Override
    public void repairDeletedName() throws IOException {
      missingCount = readFileKey(file) == null ? missingCount + 1 : 0;
      // After one miss, the deletion of the directory may still be running, and would fail.
      if (missingCount < 2) {
        return;
      }
      missingCount = 0;
      PrivateFiles.createDirectories(requireNonNull(file.getParent()));
      Path temporaryFile = file.resolveSibling(file.getFileName() + ".repair");
      try (FileChannel channel = FileChannel.open(temporaryFile, CREATE, READ, WRITE)) {
        // Writing allocates the page, as in openOrCreateBlock.
        channel.write(ByteBuffer.allocate(BLOCK_BYTES), 0);
        switchMapping(
            new Mapping(
                Files.readAttributes(temporaryFile, BasicFileAttributes.class).fileKey(),
                channel.map(FileChannel.MapMode.READ_WRITE, 0, BLOCK_BYTES, Arena.ofAuto())));
        // Unlike a rename, this replaces no block that another process has created meanwhile.
        Files.createLink(file, temporaryFile);
      } finally {
        Files.deleteIfExists(temporaryFile);
      }
      LOGGER.warn("{} was deleted, and has been written again", file);
    }

    private synchronized void switchMapping(Mapping created) {
      isCopying = true;
      for (long offset = 0; offset < BLOCK_BYTES; offset += Long.BYTES) {
        LONG_FIELD.setVolatile(
            created.memory(), offset, (long) LONG_FIELD.getVolatile(mapping.memory(), offset));
      }
      mapping = created;
      isCopying = false;
    }

    @SuppressWarnings("EnumOrdinal") // The declared order is the stored format.
    private static long getOffset(Field field) {
      return FileFormat.HEADER_BYTES + (long) Long.BYTES * field.ordinal();
    }
  }
}

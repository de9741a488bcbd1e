package io.crosscut.archive.store;

import static java.util.Objects.requireNonNull;

import io.crosscut.platform.system.SystemDisk;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** Objects as files. A hard link publishes each, because a rename would replace an existing one. */
public record DirectoryStore(Path root) implements ObjectStore {
  @Override
  public List<String> listNames(String directory) throws IOException {
    try (Stream<Path> files = Files.list(root.resolve(directory))) {
      return files.map(file -> directory + "/" + file.getFileName()).sorted().toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  @Override
  public byte[] readRange(String name, long offset, int maxLength) throws IOException {
    try (FileChannel channel = FileChannel.open(root.resolve(name))) {
      byte[] bytes = new byte[Math.clamp(channel.size() - offset, 0, maxLength)];
      int length =
          Channels.newInputStream(channel.position(offset)).readNBytes(bytes, 0, bytes.length);
      return length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
    }
  }

  @Override
  public boolean tryCreateObject(String name, byte[] content) throws IOException {
    Path file = root.resolve(name).toAbsolutePath();
    Path directory = requireNonNull(file.getParent());
    new SystemDisk().createDirectories(directory);
    // The listing shows what a killed writer leaves, so that it is deleted like any unused object.
    Path temporaryFile = directory.resolve(file.getFileName() + "." + UUID.randomUUID() + ".tmp");
    try {
      Files.write(temporaryFile, content, StandardOpenOption.CREATE_NEW);
      syncPath(temporaryFile);
      Files.createLink(file, temporaryFile);
      return true;
    } catch (FileAlreadyExistsException _) {
      return false;
    } finally {
      Files.deleteIfExists(temporaryFile);
      syncPath(directory);
    }
  }

  @Override
  public void deleteObject(String name) throws IOException {
    Path file = root.resolve(name).toAbsolutePath();
    Files.deleteIfExists(file);
    try {
      Files.deleteIfExists(requireNonNull(file.getParent()));
    } catch (DirectoryNotEmptyException _) {
      // It is deleted with its last object.
    }
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  @Override
  public String toString() {
    return root.toString();
  }
}

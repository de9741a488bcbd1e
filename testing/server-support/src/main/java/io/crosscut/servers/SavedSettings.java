package io.crosscut.servers;

import io.crosscut.platform.Address;
import io.crosscut.platform.system.PortReservation;
import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Properties;

/**
 * The values that a launcher draws once, such as ports and passwords. They are kept in its
 * directory, so that the servers can start there again.
 */
public final class SavedSettings {
  private final Path file;
  private final Properties values = new Properties();

  /** Creates a value. */
  @FunctionalInterface
  public interface ValueFactory {
    Object createValue() throws IOException;
  }

  public SavedSettings(Path directory) throws IOException {
    file = Files.createDirectories(directory).resolve("launcher.properties");
    if (Files.exists(file)) {
      try (Reader reader = Files.newBufferedReader(file)) {
        values.load(reader);
      }
    }
  }

  /** Returns the text of {@code key}, which the first call takes from {@code factory}. */
  public synchronized String getOrCreateValue(String key, ValueFactory factory) throws IOException {
    if (!values.containsKey(key)) {
      values.setProperty(key, factory.createValue().toString());
      try (Writer writer = Files.newBufferedWriter(file)) {
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
        values.store(writer, null);
      }
    }
    return values.getProperty(key);
  }

  public Address getOrAllocateAddress(String key, PortReservation ports) throws IOException {
    return Address.parse(getOrCreateValue(key, ports::allocateAddress));
  }
}

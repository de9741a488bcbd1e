package io.crosscut.restore.directory;

import io.crosscut.connector.Connector;
import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.connector.restore.RestoreTarget;
import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.connector.source.Position;
import io.crosscut.connector.source.Source;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.system.PortReservation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Completes a restore by renaming NAME.partial to NAME. A source's name selects its behaviour. */
public final class StagingConnector implements Connector {
  static final String SERVICE = "staging";

  /**
   * If the output directory has this file, {@code completeRestore} fails once after its renames.
   */
  static final String CRASH_FILE = "crash";

  public record Config(String name) implements SourceConfig {
    @Override
    public String service() {
      return SERVICE;
    }

    @Override
    public List<String> streams() {
      return List.of(name);
    }

    @Override
    public String getHost() {
      return "127.0.0.1";
    }

    @Override
    public String describeLocation() {
      return name;
    }
  }

  @Override
  public String getTableName() {
    return SERVICE;
  }

  @Override
  public Class<Config> getConfigType() {
    return Config.class;
  }

  @Override
  public Set<String> listServices() {
    return Set.of(SERVICE);
  }

  @Override
  public Object describePosition(Position position) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Source createSource(
      Supplier<? extends ClusterView> cluster, String sourceName, Clock clock, Disk disk) {
    if (sourceName.equals("password-file")) {
      throw new UncheckedIOException(new NoSuchFileException("password"));
    }
    return (Source)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Source.class},
            (_, method, _) -> {
              if (sourceName.equals("lazy-connection")) {
                throw new AssertionError(method.getName() + " was called without a connection");
              }
              return null;
            });
  }

  @Override
  public RestoreTarget openRestoreTarget(Disk disk, Path directory, boolean isBulkLoad) {
    return new Target(directory);
  }

  @Override
  public Config createRestoredConfig(
      SourceTopology source, ClusterView production, PortReservation ports) {
    return new Config(source.name());
  }

  private record Target(Path directory) implements RestoreTarget {
    @Override
    public List<String> listSourceNames() {
      throw new UnsupportedOperationException();
    }

    @Override
    public SourceWriter openSource(SourceTopology source) {
      return new Writer(source.name(), directory.resolve(source.name() + ".partial"));
    }

    @Override
    public List<SourceWriter> listOpenWriters() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void deleteSource(String sourceName) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void completeRestore(ClusterView config) throws IOException {
      for (Config source : config.listSources(Config.class)) {
        Path file = directory.resolve(source.name());
        if (!Files.exists(file)) {
          Files.move(directory.resolve(source.name() + ".partial"), file);
        }
      }
      if (Files.deleteIfExists(directory.resolve(CRASH_FILE))) {
        throw new IOException("injected crash");
      }
    }

    @Override
    public void close() {}
  }

  private record Writer(String sourceName, Path file) implements SourceWriter {
    @Override
    public byte @Nullable [] readProgress() {
      return null;
    }

    @Override
    public Batch createBatch() {
      throw new UnsupportedOperationException();
    }

    @Override
    public BlobWriter createBlob(UUID blobId) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void syncRecords() {}

    @Override
    public void scanStream(int streamIndex, MutationVisitor visitor) throws IOException {
      if (!Files.exists(file)) {
        throw new CorruptDataException(file + " is missing");
      }
      byte[] value = Files.readAllBytes(file);
      try {
        if (value.length > 0) {
          visitor.put(ByteBuffer.allocate(1), ByteBuffer.wrap(value));
        }
      } catch (IOException e) {
        switch (sourceName) {
          case "wrapped-scan" -> throw new IOException("cannot scan " + file, e);
          case "unchecked-scan" -> throw new UncheckedIOException(e);
          default -> throw e;
        }
      }
    }
  }
}

package io.crosscut.restore.directory;

import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.connector.restore.ServerConnector;
import io.crosscut.connector.restore.StagedSource;
import io.crosscut.connector.source.Position;
import io.crosscut.connector.source.Source;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.platform.UsageException;
import io.crosscut.restore.BlobVisitor;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** A connector whose server is a file, which a load fills with the blobs of stream 0. */
public final class FileServerConnector implements ServerConnector {
  static final String CRASH_FILE = "crash";
  private static final String SERVICE = "file_server";

  /** A {@code [[file_server]]} table. */
  public record Config(String name, Path file) implements SourceConfig {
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
      return file.toString();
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
    throw new UnsupportedOperationException();
  }

  @Override
  public void validateDestination(
      SourceConfig destination, ClusterView production, Path stateDirectory) {
    if (Files.exists(((Config) destination).file) && !Files.exists(stateDirectory)) {
      throw new UsageException("the destination is not empty");
    }
  }

  @Override
  public List<String> loadSource(StagedSource source, SourceConfig destination, Path stateDirectory)
      throws IOException {
    Path file = ((Config) destination).file;
    Files.writeString(file, "partial");
    if (Files.deleteIfExists(file.resolveSibling(CRASH_FILE))) {
      throw new IOException("injected crash");
    }
    BlobVisitor visitor =
        (_, blob) -> {
          try (InputStream input = source.openBlob(blob)) {
            Files.write(file, input.readAllBytes());
          }
        };
    source.scanStream(0, visitor);
    return List.of("the cut ended at " + source.getCutEndTime().orElseThrow());
  }
}

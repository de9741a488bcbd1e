package example.textlog;

import io.crosscut.connector.Connector;
import io.crosscut.connector.audit.CopyInspector;
import io.crosscut.connector.audit.DrillSupport;
import io.crosscut.connector.audit.StrandedWriteReader;
import io.crosscut.connector.audit.StrandedWriteSupport;
import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.restore.RestoreTarget;
import io.crosscut.connector.source.Position;
import io.crosscut.connector.source.Source;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.platform.system.PortReservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * A connector that uses only the connector API, and reads a whole file in each call. It lacks
 * {@code DumpSupport}, so that a test sees how a command treats a missing capability.
 */
public final class TextLogConnector implements Connector, DrillSupport, StrandedWriteSupport {
  @Override
  public String getTableName() {
    return "text_log";
  }

  @Override
  public Class<TextLogConfig> getConfigType() {
    return TextLogConfig.class;
  }

  @Override
  public Set<String> listServices() {
    return Set.of(TextLogConfig.SERVICE);
  }

  @Override
  public String describePosition(Position position) {
    return LinePosition.decode(position).describe();
  }

  @Override
  public Source createSource(
      Supplier<? extends ClusterView> cluster, String sourceName, Clock clock, Disk disk) {
    TextLogConfig config = cluster.get().getSource(sourceName, TextLogConfig.class);
    if (!Files.isDirectory(config.file().resolveSibling("."))) {
      throw new IllegalStateException("this host lacks the directory of " + config.file());
    }
    return new TextLogSource(config);
  }

  @Override
  public RestoreTarget openRestoreTarget(Disk disk, Path directory, boolean isBulkLoad) {
    return new TextLogRestoreTarget(disk, directory);
  }

  @Override
  public TextLogConfig createRestoredConfig(
      SourceTopology source, ClusterView production, PortReservation ports) throws IOException {
    return new TextLogConfig(
        source.name(),
        ports.allocateAddress().host(),
        Path.of(source.name() + TextLogRestoreTarget.FILE_SUFFIX),
        new TextLogConfig.Limits(Integer.MAX_VALUE));
  }

  @Override
  public CopyInspector inspectCopy(Path directory, List<SourceTopology> sources) {
    return new TextLogInspector(directory);
  }

  @Override
  public StrandedWriteReader openWriteReader(ClusterView cluster, Path temporaryDirectory) {
    return new TextLogWriteReader(cluster);
  }
}

package io.crosscut.kafka;

import io.crosscut.connector.audit.StrandedWrite.Change;
import io.crosscut.connector.audit.WriteDecoding;
import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.connector.external.WaitSupport;
import io.crosscut.connector.restore.ServerConnector;
import io.crosscut.connector.restore.StagedSource;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import io.crosscut.connector.source.Source;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.kafka.cut.CutCodec;
import io.crosscut.kafka.cut.CutCoverage;
import io.crosscut.kafka.cut.MessageCollector;
import io.crosscut.kafka.restore.KafkaRestore;
import io.crosscut.kafka.source.KafkaSource;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.platform.InvalidKeyException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Backs up the topics and group offsets of an unmodified Kafka cluster; see
 * docs/reference/kafka.md. This class and its table load without Kafka's client library.
 */
public final class KafkaConnector implements ServerConnector, WriteDecoding, WaitSupport {
  @Override
  public String getTableName() {
    return KafkaConfig.SERVICE;
  }

  @Override
  public Class<KafkaConfig> getConfigType() {
    return KafkaConfig.class;
  }

  @Override
  public Set<String> listServices() {
    return Set.of(KafkaConfig.SERVICE);
  }

  @Override
  public void validateSources(ClusterView cluster, List<SourceTopology> committedSources) {
    List<KafkaConfig> tables = cluster.listSources(KafkaConfig.class);
    for (int index = 0; index < tables.size(); index++) {
      KafkaConfig table = tables.get(index);
      String key = "kafka[" + index + "]";
      if (table.topics().isEmpty()) {
        throw new InvalidKeyException(key, "has no topics; list those to back up in that key");
      }
      for (KafkaConfig other : tables.subList(0, index)) {
        if (other.sharesBrokerWith(table)) {
          throw new InvalidKeyException(
              key + ".bootstrap_servers",
              ("and those of '%s' name the same broker; list all topics of a cluster in one"
                      + " table, because a transaction can span them")
                  .formatted(other.name()));
        }
      }
    }
  }

  @Override
  public Object describePosition(Position position) {
    return CutCodec.describePosition(position);
  }

  @Override
  public MarkerContent decodeContent(Marker marker) throws IOException {
    return new CutCoverage(CutCodec.decodeMarker(marker));
  }

  @Override
  public Source createSource(
      Supplier<? extends ClusterView> cluster, String sourceName, Clock clock, Disk disk) {
    return new KafkaSource(() -> cluster.get().getSource(sourceName, KafkaConfig.class));
  }

  @Override
  public List<Change> decodeWrites(String stream, byte[] bytes, int offset, int length)
      throws IOException {
    return new MessageCollector().collectChanges(bytes, offset, length);
  }

  @Override
  public void validateDestination(
      SourceConfig destination, ClusterView production, Path stateDirectory) throws IOException {
    try (KafkaRestore restore = new KafkaRestore((KafkaConfig) destination, stateDirectory)) {
      restore.validateDestination(production.listSources(KafkaConfig.class));
    }
  }

  @Override
  public List<String> loadSource(StagedSource source, SourceConfig destination, Path stateDirectory)
      throws IOException {
    try (KafkaRestore restore = new KafkaRestore((KafkaConfig) destination, stateDirectory)) {
      return restore.loadSource(source);
    }
  }
}

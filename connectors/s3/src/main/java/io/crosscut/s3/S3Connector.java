package io.crosscut.s3;

import io.crosscut.connector.audit.ChangeCollector;
import io.crosscut.connector.audit.StrandedWrite.Change;
import io.crosscut.connector.audit.WriteDecoding;
import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.connector.external.ItemCoverage;
import io.crosscut.connector.external.WaitSupport;
import io.crosscut.connector.restore.ServerConnector;
import io.crosscut.connector.restore.StagedSource;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import io.crosscut.connector.source.Source;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.platform.InvalidKeyException;
import io.crosscut.s3.restore.BucketLoader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;

/** The connector of {@code [[s3]]} tables. It loads no driver class before it contacts a server. */
public final class S3Connector
    implements ServerConnector, WriteDecoding, ItemCoverage, WaitSupport {
  @Override
  public String getTableName() {
    return "s3";
  }

  @Override
  public Class<S3Config> getConfigType() {
    return S3Config.class;
  }

  @Override
  public Set<String> listServices() {
    return Set.of(S3Config.SERVICE);
  }

  @Override
  public void validateSources(ClusterView cluster, List<SourceTopology> committedSources) {
    Map<String, String> sourceNamesByBucket = new HashMap<>();
    List<S3Config> sources = cluster.listSources(S3Config.class);
    for (int index = 0; index < sources.size(); index++) {
      S3Config source = sources.get(index);
      String otherName = sourceNamesByBucket.put(source.bucket(), source.name());
      if (otherName != null) {
        throw new InvalidKeyException(
            "s3[" + index + "].bucket",
            "'%s' is also that of '%s'; tokens name a bucket only by its name, so remove one table"
                .formatted(source.bucket(), otherName));
      }
    }
  }

  @Override
  public String describePosition(Position position) {
    S3Position decoded = S3Position.decodePosition(position);
    return "journal %d, marker %d, %s"
        .formatted(
            decoded.journalOffset(),
            decoded.node().offset(),
            decoded.allItemsEpoch() == 0
                ? "not listed yet"
                : "all objects as of cut " + decoded.allItemsEpoch());
  }

  @Override
  public OptionalLong getAllItemsEpoch(Marker marker) {
    long epoch = S3Position.fromMarker(marker).allItemsEpoch();
    return epoch == 0 ? OptionalLong.empty() : OptionalLong.of(Math.min(epoch, marker.epoch()));
  }

  @Override
  public MarkerContent decodeContent(Marker marker) {
    return S3Position.fromMarker(marker)::findDependency;
  }

  @Override
  public Source createSource(
      Supplier<? extends ClusterView> cluster, String sourceName, Clock clock, Disk disk) {
    return new S3Source(cluster.get().getSource(sourceName, S3Config.class));
  }

  @Override
  public List<Change> decodeWrites(String stream, byte[] bytes, int offset, int length)
      throws IOException {
    return new ChangeCollector().collectChanges(bytes, offset, length);
  }

  @Override
  public void validateDestination(
      SourceConfig destination, ClusterView production, Path stateDirectory) throws IOException {
    BucketLoader.validateDestination(
        (S3Config) destination, production.listSources(S3Config.class), stateDirectory);
  }

  @Override
  public List<String> loadSource(StagedSource source, SourceConfig destination, Path stateDirectory)
      throws IOException {
    return BucketLoader.loadSource(source, (S3Config) destination, stateDirectory);
  }
}

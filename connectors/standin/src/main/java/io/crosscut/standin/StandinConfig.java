package io.crosscut.standin;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.config.KeyConstraints;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.platform.Address;
import io.crosscut.platform.Role;
import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.protocol.config.NodeConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A {@code [[standin]]} table. A stand-in is both a source and a node that Crosscut runs.
 *
 * @param service {@code database}, {@code queue} or {@code objects}
 * @param streams names of the form {@code db/N}, {@code queue/TOPIC/N} or {@code objects/N}
 * @param retentionS how long a queue keeps a message; without limit if null
 * @param backlogLimitBytes the most log and deleted blobs to keep for the backup
 * @param restoreId if set, a restored {@code dataDirectory} must have been written with this id
 */
public record StandinConfig(
    String name,
    String service,
    Address address,
    Path dataDirectory,
    List<String> streams,
    @Nullable Double retentionS,
    @Nullable Long backlogLimitBytes,
    @Nullable Address httpAddress,
    @Nullable UUID restoreId)
    implements SourceConfig, NodeConfig {
  /** Creates a table without {@code restore_id}. */
  public StandinConfig(
      String name,
      String service,
      Address address,
      Path dataDirectory,
      List<String> streams,
      @Nullable Double retentionS,
      @Nullable Long backlogLimitBytes,
      @Nullable Address httpAddress) {
    this(
        name,
        service,
        address,
        dataDirectory,
        streams,
        retentionS,
        backlogLimitBytes,
        httpAddress,
        null);
  }

  /** Creates a table with the default {@code backlog_limit_bytes} and {@code http_address}. */
  public StandinConfig(
      String name,
      String service,
      Address address,
      Path dataDirectory,
      List<String> streams,
      @Nullable Double retentionS) {
    this(name, service, address, dataDirectory, streams, retentionS, null, null);
  }

  public long getBacklogLimitBytes() {
    return requireNonNullElse(backlogLimitBytes, 100_000_000_000L);
  }

  /** Returns the identity of this stand-in's data directory in {@code cluster}. */
  public DataDirectory.Identity getIdentity(ClusterView cluster) {
    return new DataDirectory.Identity(cluster.clusterId(), getRole(), name, cluster.getTimeline());
  }

  @Override
  public Role getRole() {
    return Role.STANDIN;
  }

  @Override
  public Optional<Address> findAddress() {
    return Optional.of(address);
  }

  @Override
  public String getHost() {
    return address.host();
  }

  @Override
  public String describeLocation() {
    return address.toString();
  }

  @Override
  public void validateKeys() {
    KeyConstraints.requireAtLeast(
        "backlog_limit_bytes", backlogLimitBytes, KeyConstraints.MIN_LIMIT_BYTES);
    KeyConstraints.validateRetention("retention_s", retentionS);
  }
}

package io.crosscut.protocol.config;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Address;
import io.crosscut.platform.Role;
import io.crosscut.platform.UsageException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the configuration of every node with a data directory has. */
public sealed interface NodeConfig {
  String name();

  Path dataDirectory();

  /** Returns where the node serves metrics and health, if not at the default address. */
  @Nullable Address httpAddress();

  /** Returns where the node accepts connections. An agent accepts none. */
  default Optional<Address> findAddress() {
    return switch (this) {
      case CoordinatorConfig coordinator -> Optional.of(coordinator.address());
      case AgentConfig _ -> Optional.empty();
      case StandbyConfig standby -> Optional.of(standby.address());
      case StandinConfig standin -> Optional.of(standin.address());
    };
  }

  default Role getRole() {
    return switch (this) {
      case CoordinatorConfig _ -> Role.COORDINATOR;
      case AgentConfig _ -> Role.AGENT;
      case StandbyConfig _ -> Role.STANDBY;
      case StandinConfig _ -> Role.STANDIN;
    };
  }

  /** A {@code [[coordinator]]} table. */
  record CoordinatorConfig(
      String name, Address address, Path dataDirectory, @Nullable Address httpAddress)
      implements NodeConfig {
    /** Creates a table without the optional keys. */
    public CoordinatorConfig(String name, Address address, Path dataDirectory) {
      this(name, address, dataDirectory, null);
    }
  }

  /**
   * An {@code [[agent]]} table.
   *
   * @param source the name of the stand-in on the same host
   * @param group the replica group that is to save the source
   */
  record AgentConfig(
      String name,
      String source,
      Path dataDirectory,
      @Nullable Integer group,
      @Nullable Address httpAddress)
      implements NodeConfig {
    /** Creates a table without the optional keys. */
    public AgentConfig(String name, String source, Path dataDirectory) {
      this(name, source, dataDirectory, null, null);
    }

    public int getGroup() {
      return requireNonNullElse(group, ClusterConfig.CATALOG_GROUP);
    }
  }

  /**
   * A {@code [[standby]]} table.
   *
   * @param linkAddress where the primary region reaches this node, if not at {@code address}
   * @param diskLimitBytes the most that the node stores; the capacity of its file system if null
   * @param waitAddress where applications wait for saved cuts over HTTPS; not served if null
   */
  record StandbyConfig(
      String name,
      Address address,
      @Nullable Address linkAddress,
      Path dataDirectory,
      @Nullable Long diskLimitBytes,
      @Nullable Integer group,
      @Nullable Address httpAddress,
      @Nullable Address waitAddress)
      implements NodeConfig {
    /** Creates a table without {@code group}, {@code http_address} and {@code wait_address}. */
    public StandbyConfig(
        String name,
        Address address,
        @Nullable Address linkAddress,
        Path dataDirectory,
        @Nullable Long diskLimitBytes) {
      this(name, address, linkAddress, dataDirectory, diskLimitBytes, null, null, null);
    }

    /** Throws a {@link UsageException} if {@code standbys} is empty. */
    public static void requireNonEmpty(List<StandbyConfig> standbys) {
      if (standbys.isEmpty()) {
        throw new UsageException(
            "the configuration has no [[standby]] table; use the file of the cluster that is backed"
                + " up");
      }
    }

    /** Returns {@code standbys} by replica group, in increasing order. */
    public static NavigableMap<Integer, List<StandbyConfig>> indexByGroup(
        List<StandbyConfig> standbys) {
      return standbys.stream()
          .collect(
              Collectors.groupingBy(StandbyConfig::getGroup, TreeMap::new, Collectors.toList()));
    }

    public int getGroup() {
      return requireNonNullElse(group, ClusterConfig.CATALOG_GROUP);
    }

    /** Returns the address that agents and coordinators connect to. */
    public Address getAddressFromPrimary() {
      return requireNonNullElse(linkAddress, address);
    }
  }

  /**
   * A {@code [[standin]]} table.
   *
   * @param service {@code database}, {@code queue} or {@code objects}
   * @param streams names of the form {@code db/N}, {@code queue/TOPIC/N} or {@code objects/N}
   * @param retentionS how long a queue keeps a message; without limit if null
   * @param backlogLimitBytes the most log and deleted blobs to keep for the backup
   */
  record StandinConfig(
      String name,
      String service,
      Address address,
      Path dataDirectory,
      List<String> streams,
      @Nullable Double retentionS,
      @Nullable Long backlogLimitBytes,
      @Nullable Address httpAddress)
      implements NodeConfig {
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

    public SourceTopology toSourceTopology() {
      return new SourceTopology(name, service, streams);
    }
  }
}

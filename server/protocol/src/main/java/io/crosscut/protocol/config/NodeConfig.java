package io.crosscut.protocol.config;

import static java.util.Objects.requireNonNullElse;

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
public interface NodeConfig {
  String name();

  Path dataDirectory();

  /** Returns where the node serves metrics and health, if not at the default address. */
  @Nullable Address httpAddress();

  /** Returns where the node accepts connections. An agent accepts none. */
  Optional<Address> findAddress();

  Role getRole();

  /** A {@code [[coordinator]]} table. */
  record CoordinatorConfig(
      String name, Address address, Path dataDirectory, @Nullable Address httpAddress)
      implements NodeConfig {
    /** Creates a table without the optional keys. */
    public CoordinatorConfig(String name, Address address, Path dataDirectory) {
      this(name, address, dataDirectory, null);
    }

    @Override
    public Optional<Address> findAddress() {
      return Optional.of(address);
    }

    @Override
    public Role getRole() {
      return Role.COORDINATOR;
    }
  }

  /**
   * An {@code [[agent]]} table.
   *
   * @param source the name of a source
   * @param group the replica group that is to save the source
   * @param inheritedBreak describes a break that flagged the cut from which the source was promoted
   * @param promotedEmpty the source had no data in that cut
   * @param host where the agent of an external source runs; the host of the source if null
   */
  record AgentConfig(
      String name,
      String source,
      Path dataDirectory,
      @Nullable Integer group,
      @Nullable Address httpAddress,
      @Nullable String inheritedBreak,
      @Nullable Boolean promotedEmpty,
      @Nullable String host)
      implements NodeConfig {

    /** Creates a table without {@code host}. */
    public AgentConfig(
        String name,
        String source,
        Path dataDirectory,
        @Nullable Integer group,
        @Nullable Address httpAddress,
        @Nullable String inheritedBreak,
        @Nullable Boolean promotedEmpty) {
      this(name, source, dataDirectory, group, httpAddress, inheritedBreak, promotedEmpty, null);
    }

    /** Creates a table without the keys that a promotion writes. */
    public AgentConfig(
        String name,
        String source,
        Path dataDirectory,
        @Nullable Integer group,
        @Nullable Address httpAddress) {
      this(name, source, dataDirectory, group, httpAddress, null, null);
    }

    /** Creates a table without the optional keys. */
    public AgentConfig(String name, String source, Path dataDirectory) {
      this(name, source, dataDirectory, null, null);
    }

    @Override
    public Optional<Address> findAddress() {
      return Optional.empty();
    }

    @Override
    public Role getRole() {
      return Role.AGENT;
    }

    public AgentConfig withPromotedEmpty() {
      return new AgentConfig(
          name,
          source,
          dataDirectory,
          group,
          httpAddress,
          inheritedBreak,
          /* promotedEmpty= */ true,
          host);
    }

    /** Returns the name under which the topology lists all agents of {@link #source}. */
    public String getBaseName() {
      return AgentNames.getBaseName(name);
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

    @Override
    public Optional<Address> findAddress() {
      return Optional.of(address);
    }

    @Override
    public Role getRole() {
      return Role.STANDBY;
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
}

package io.crosscut.servers.postgres;

import io.crosscut.platform.Address;
import io.crosscut.platform.PrivateFiles;
import io.crosscut.platform.ResourceStack;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.servers.SavedSettings;
import io.crosscut.servers.ServerUser;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** A primary and its streaming replicas, with the settings and the role that a backup needs. */
public final class PostgresCluster implements Closeable {
  /** Has the privileges of docs/reference/postgres.md, and no others. */
  public static final String BACKUP_USER = "crosscut";

  /** Can create tables in the schema {@code public} of the database {@code postgres}. */
  public static final String APPLICATION_USER = "application";

  /** With {@code SYNCHRONOUS}, each commit waits for any one replica. */
  public enum Replication {
    SYNCHRONOUS,
    ASYNCHRONOUS
  }

  private static final List<String> DEFAULT_SETTINGS =
      List.of(
          "shared_buffers = 32MB",
          "max_prepared_transactions = 20",
          "max_slot_wal_keep_size = 4GB",
          // The replicas have no slots.
          "wal_keep_size = 256MB",
          "wal_retrieve_retry_interval = 50ms");

  private final ResourceStack resources = new ResourceStack();
  private final PortReservation ports = resources.add(new PortReservation());
  private final SavedSettings savedSettings;
  private final String password;
  private final List<PostgresServer> servers = new ArrayList<>();
  private final Set<PostgresServer> pastAndPresentPrimaries = new HashSet<>();
  private final PostgresPrograms programs = PostgresPrograms.findOrInstall();
  private final Path directory;
  private final Replication replication;
  private PostgresServer primary;

  private PostgresCluster(Path directory, int replicaCount, Replication replication)
      throws IOException {
    this.directory = directory;
    this.replication = replication;
    PrivateFiles.createDirectories(directory);
    savedSettings = new SavedSettings(directory);
    password = savedSettings.getOrCreateValue("password", UUID::randomUUID);
    for (int index = 0; index <= replicaCount; index++) {
      addServer();
    }
    primary =
        servers.stream()
            .filter(PostgresServer::hasPrimaryDirectory)
            .findFirst()
            .orElse(servers.getFirst());
    pastAndPresentPrimaries.add(primary);
  }

  /** Starts one server. See {@link #startCluster}. */
  public static PostgresCluster startServer(Path directory, String... settings)
      throws IOException, SQLException {
    return startCluster(directory, 0, Replication.ASYNCHRONOUS, settings);
  }

  /**
   * Starts the servers in {@code directory}, whose ownership passes to the {@link ServerUser}. An
   * existing primary's data directory is used as it is.
   *
   * @param settings lines of {@code postgresql.conf}
   */
  public static PostgresCluster startCluster(
      Path directory, int replicaCount, Replication replication, String... settings)
      throws IOException, SQLException {
    PostgresCluster cluster = new PostgresCluster(directory, replicaCount, replication);
    try {
      cluster.startPrimary(settings);
      for (PostgresServer server : cluster.servers) {
        if (server != cluster.primary) {
          // An earlier data directory can have WAL from beyond a fork.
          new SystemDisk().deleteRecursively(server.getDataDirectory());
          server.createReplica(cluster.primary);
          server.start();
        }
      }
      cluster.awaitReplicas();
      return cluster;
    } catch (IOException | SQLException | RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  public PostgresServer getPrimary() {
    return primary;
  }

  /** Returns the running servers that have never been the primary. */
  public List<PostgresServer> listReplicas() {
    return servers.stream()
        .filter(server -> !pastAndPresentPrimaries.contains(server) && server.isRunning())
        .toList();
  }

  public List<PostgresServer> listServers() {
    return List.copyOf(servers);
  }

  public List<Address> listAddresses() {
    return servers.stream().map(PostgresServer::getAddress).toList();
  }

  /** Returns a file with the password of every role. */
  public Path getPasswordFile() {
    return directory.resolve("password");
  }

  /**
   * Promotes the replica that has received the most WAL, and makes the others follow it. The former
   * primary stays as it is.
   */
  public PostgresServer promoteReplica() throws IOException, SQLException {
    PostgresServer successor = null;
    long highestLsn = -1;
    for (PostgresServer replica : listReplicas()) {
      long lsn =
          Long.parseLong(replica.queryValue("SELECT pg_last_wal_receive_lsn() - '0/0'::pg_lsn"));
      if (lsn > highestLsn) {
        highestLsn = lsn;
        successor = replica;
      }
    }
    if (successor == null) {
      throw new IOException("no replica is running");
    }
    primary = successor;
    pastAndPresentPrimaries.add(primary);
    // Before the promotion, so that no commit is acknowledged without a replica.
    requireSynchronousReplica();
    primary.promote();
    for (PostgresServer replica : listReplicas()) {
      replica.followPrimary(primary);
    }
    awaitReplicas();
    return primary;
  }

  /** Starts a server on a restored copy of this cluster. {@link #close} also closes it. */
  public PostgresServer startCopy(Path dataDirectory) throws IOException {
    PostgresServer copy =
        resources.add(
            new PostgresServer(programs, dataDirectory, ports.allocateAddress(), password));
    copy.start();
    return copy;
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }

  private void addServer() throws IOException {
    String name = "server" + servers.size();
    servers.add(
        resources.add(
            new PostgresServer(
                programs,
                directory.resolve(name),
                savedSettings.getOrAllocateAddress(name, ports),
                password)));
  }

  private void startPrimary(String... settings) throws IOException, SQLException {
    if (Files.exists(primary.getDataDirectory())) {
      primary.start();
      return;
    }
    Files.writeString(getPasswordFile(), password + "\n");
    ServerUser.transferOwnership(directory);
    List<String> allSettings = new ArrayList<>(DEFAULT_SETTINGS);
    allSettings.addAll(List.of(settings));
    primary.createPrimary(getPasswordFile(), allSettings);
    primary.start();
    primary.executeSql(
        "CREATE ROLE %s LOGIN REPLICATION IN ROLE pg_read_all_data PASSWORD '%s'"
            .formatted(BACKUP_USER, password),
        "CREATE ROLE %s LOGIN PASSWORD '%s'".formatted(APPLICATION_USER, password),
        "GRANT CREATE ON SCHEMA public TO " + APPLICATION_USER);
  }

  private void requireSynchronousReplica() throws IOException, SQLException {
    List<String> names = listReplicas().stream().map(PostgresServer::getName).toList();
    if (replication == Replication.SYNCHRONOUS && !names.isEmpty()) {
      primary.changeSetting(
          "synchronous_standby_names", "ANY 1 (" + String.join(", ", names) + ")");
    }
  }

  private void awaitReplicas() throws IOException, SQLException {
    requireSynchronousReplica();
    String replicaCount = Integer.toString(listReplicas().size());
    primary.waitUntil(
        () ->
            primary
                .queryValue(
                    "SELECT count(*) FROM pg_stat_replication"
                        + " WHERE state = 'streaming' AND flush_lsn IS NOT NULL")
                .equals(replicaCount));
  }
}

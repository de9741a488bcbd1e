package io.crosscut.realservices;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.crosscut.admin.Cut;
import io.crosscut.bench.hosts.AddressAllocator;
import io.crosscut.bench.local.ClusterPlan;
import io.crosscut.bench.local.Directories;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.local.Workspace;
import io.crosscut.bench.services.RestoreDestination;
import io.crosscut.bench.services.ServerSet;
import io.crosscut.bench.services.ServerType;
import io.crosscut.bench.services.Services;
import io.crosscut.bench.workload.client.ServiceDriver;
import io.crosscut.bench.workload.history.History;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.kafka.KafkaConfig;
import io.crosscut.kafkaclient.KafkaDependencies;
import io.crosscut.platform.ResourceStack;
import io.crosscut.postgres.PostgresConfig;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.s3.S3Config;
import io.crosscut.s3client.BucketNames;
import io.crosscut.servers.ServerGroup;
import io.crosscut.servers.kafka.KafkaCluster;
import io.crosscut.servers.postgres.PostgresCluster;
import io.crosscut.servers.postgres.PostgresServer;
import io.crosscut.servers.postgres.PostgresSupervisor;
import io.crosscut.servers.s3.S3Server;
import io.crosscut.standin.ServiceType;
import io.crosscut.standinclient.ServiceDirectory;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.jspecify.annotations.Nullable;

/** The PostgreSQL, Kafka and S3 servers of a cluster's primary region. */
final class RealServers implements Services {
  static final String BUCKET = "objects";

  /** Above the largest message of a workload, and below the connector's limit. */
  static final int MAX_MESSAGE_BYTES = 4 << 20;

  private static final int MIN_KAFKA_STREAM_COUNT = 128;
  private static final int MAX_KAFKA_STREAM_COUNT = 4096;

  /** With three nodes, an object that was written while one was down would have no parity. */
  private static final int S3_NODE_COUNT = 4;

  private static final String CREDENTIALS_FILE = "s3-credentials";

  private final ResourceStack resources = new ResourceStack();
  private final Path directory;
  private final StreamLayout layout;
  private final Map<String, Integer> partitionCountsByTopic;
  private final PostgresCluster database;
  private final KafkaCluster queue;
  private final S3Server objects;
  private final int replicaCount;
  private final PostgresSupervisor supervisor;
  private final List<ServerSet> serverSets;
  private final Sources sources;
  private final NavigableSet<Long> forkLsns = new TreeSet<>();
  private @Nullable MarkerTopicReader markerTopic;
  private @Nullable DestinationServers destinationServers;

  /**
   * Starts the servers in {@code directory}, and creates those parts of {@code layout} they lack.
   */
  RealServers(Path directory, StreamLayout layout, int replicaCount)
      throws IOException, InterruptedException {
    this.directory = directory;
    this.layout = layout;
    this.replicaCount = replicaCount;
    partitionCountsByTopic = new ConcurrentHashMap<>(layout.topics());
    ServerAccess.grantAccess(directory);
    CompletableFuture<PostgresCluster> startedDatabase = new CompletableFuture<>();
    CompletableFuture<KafkaCluster> startedQueue = new CompletableFuture<>();
    CompletableFuture<S3Server> startedObjects = new CompletableFuture<>();
    try {
      ParallelTasks.runAll(
          List.<Callable<Boolean>>of(
              () -> startedDatabase.complete(startDatabase()),
              () -> startedQueue.complete(startQueue()),
              () -> startedObjects.complete(startObjects())));
    } catch (IOException | InterruptedException | RuntimeException e) {
      resources.close();
      throw e;
    }
    database = startedDatabase.join();
    queue = startedQueue.join();
    objects = startedObjects.join();
    sources = describeSources();
    supervisor = resources.add(new PostgresSupervisor(database));
    Admin admin = queue.createAdmin();
    resources.add(() -> admin.close(Duration.ZERO));
    serverSets =
        List.of(
            new ServerSet(
                Sources.DATABASE,
                ServiceType.DATABASE,
                supervisor,
                streams -> StreamLeaders.findPrimary(supervisor, streams)),
            new ServerSet(
                Sources.QUEUE,
                ServiceType.QUEUE,
                queue,
                _ -> StreamLeaders.findBrokers(admin, layout)),
            new ServerSet(
                Sources.OBJECTS,
                ServiceType.OBJECTS,
                objects,
                streams -> StreamLeaders.assignNodes(objects, streams)));
  }

  @Override
  public ServerType getType() {
    return ServerType.REAL;
  }

  @Override
  public List<SourceConfig> createSources(ClusterPlan plan, Path dataRoot, AddressAllocator ports) {
    return List.of(sources.database(), sources.queue(), sources.objects());
  }

  @Override
  public List<String> listAgentNames(String source) {
    return IntStream.range(0, replicaCount)
        .mapToObj(index -> "agent-" + source + (replicaCount == 1 ? "" : "." + index))
        .toList();
  }

  @Override
  public synchronized ServiceDriver createDriver(ClusterConfig config) throws IOException {
    if (markerTopic == null && !config.agents().isEmpty()) {
      markerTopic = new MarkerTopicReader(sources.objects());
      resources.add(markerTopic::close);
    }
    return new RealDriver(config, layout);
  }

  @Override
  public ServiceDirectory readDirectory(ClusterConfig config) {
    return layout.createDirectory(config, partitionCountsByTopic);
  }

  @Override
  public void addPartition(LocalCluster cluster, String topic, String stream)
      throws IOException, InterruptedException {
    int partitionCount = requireNonNull(partitionCountsByTopic.get(topic)) + 1;
    try (Admin admin = queue.createAdmin()) {
      admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(partitionCount))).all().get();
    } catch (ExecutionException e) {
      throw new IOException("cannot add a partition to topic " + topic + ": " + e.getCause(), e);
    }
    partitionCountsByTopic.put(topic, partitionCount);
  }

  @Override
  public Map<String, Long> readMarkerPositions(Cut cut) {
    return MarkerPositions.readPositions(cut, sources, layout);
  }

  @Override
  public synchronized void resolvePositions(History history, List<Cut> cuts) throws IOException {
    readForkLsns();
    RowPositions.limitToForks(history, forkLsns);
    ObjectPositions.resolvePositions(
        history,
        cuts.stream().map(cut -> MarkerPositions.readNodeOffset(cut, sources)).toList(),
        requireNonNull(markerTopic).finishReading());
  }

  @Override
  public synchronized RestoreDestination createDestination(
      Workspace workspace, Path restoreDirectory) throws IOException, InterruptedException {
    if (destinationServers == null) {
      destinationServers = resources.add(new DestinationServers(directory.resolve("destination")));
    }
    return destinationServers.createDestination(
        restoreDirectory, sources, layout, database::startCopy);
  }

  @Override
  public List<Server> listServers() {
    List<Server> servers = new ArrayList<>();
    for (ServerSet set : serverSets) {
      for (int index = 0; index < set.group().getServerCount(); index++) {
        servers.add(
            new Server(
                replicaCount == 1 ? set.source() : ServerSet.formatHost(set.source(), index),
                set.group().getProcess(index).getPid(),
                set.group().getDataDirectory(index)));
      }
    }
    return servers;
  }

  @Override
  public List<ServerSet> listServerSets() {
    return serverSets;
  }

  /** Kafka goes last, because the checks need the end of the marker topic. */
  @Override
  public synchronized void destroyServers() throws IOException {
    supervisor.close();
    readForkLsns();
    for (PostgresServer server : database.listServers()) {
      server.close();
    }
    killServers(objects);
    if (markerTopic != null) {
      var _ = markerTopic.finishReading();
    }
    killServers(queue);
    for (Server server : listServers()) {
      Directories.deleteRecursively(server.dataDirectory());
    }
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }

  /** Adds nothing once the servers are destroyed. */
  private void readForkLsns() throws IOException {
    forkLsns.addAll(
        RowPositions.readForkLsns(supervisor.getDataDirectory(supervisor.getPrimaryIndex())));
  }

  private static void killServers(ServerGroup group) throws IOException {
    for (int index = 0; index < group.getServerCount(); index++) {
      group.killServer(index);
    }
  }

  private PostgresCluster startDatabase() throws IOException, SQLException {
    PostgresCluster cluster =
        resources.add(
            PostgresCluster.startCluster(
                directory.resolve(Sources.DATABASE),
                replicaCount - 1,
                PostgresCluster.Replication.SYNCHRONOUS,
                "shared_buffers = 256MB",
                // A client that times out leaves a backend, which may wait for a lock or a replica.
                "max_connections = 300",
                "client_connection_check_interval = 200ms"));
    try (InputStream schema = requireNonNull(RealServers.class.getResourceAsStream("schema.sql"));
        Connection connection =
            cluster
                .getPrimary()
                .createDataSource(PostgresCluster.APPLICATION_USER)
                .getConnection();
        Statement statement = connection.createStatement()) {
      if (cluster.getPrimary().queryValue("SELECT to_regclass('layout') IS NULL").equals("t")) {
        statement.execute(
            new String(schema.readAllBytes(), UTF_8)
                + "INSERT INTO layout VALUES (%d, %d)"
                    .formatted(layout.shardCount(), layout.objectPartitionCount()));
      }
    }
    return cluster;
  }

  private KafkaCluster startQueue() throws IOException, InterruptedException, ExecutionException {
    KafkaCluster cluster =
        resources.add(
            KafkaCluster.startCluster(
                directory.resolve(Sources.QUEUE),
                replicaCount,
                Map.of("message.max.bytes", Integer.toString(MAX_MESSAGE_BYTES))));
    BucketNames names = new BucketNames(BUCKET);
    Map<String, Integer> missingTopics = new HashMap<>(layout.topics());
    Stream.of(KafkaDependencies.COMMIT_TOKEN_TOPIC, names.getJournalTopic(), names.getMarkerTopic())
        .forEach(topic -> missingTopics.put(topic, 1));
    try (Admin admin = cluster.createAdmin()) {
      missingTopics.keySet().removeAll(admin.listTopics().names().get());
    }
    for (Map.Entry<String, Integer> topic : missingTopics.entrySet()) {
      cluster.createTopic(topic.getKey(), topic.getValue(), Map.of());
    }
    return cluster;
  }

  private S3Server startObjects() throws IOException {
    S3Server server =
        resources.add(
            S3Server.startNodes(
                directory.resolve(Sources.OBJECTS), replicaCount == 1 ? 1 : S3_NODE_COUNT, false));
    // The file is written last, so it shows that the bucket exists.
    Path credentialsFile = directory.resolve(Sources.OBJECTS).resolve(CREDENTIALS_FILE);
    if (!Files.exists(credentialsFile)) {
      server.createVersionedBucket(BUCKET);
      S3Server.writeCredentialsFile(credentialsFile, server.getRootCredentials());
    }
    return server;
  }

  private Sources describeSources() {
    String host = database.getPrimary().getAddress().host();
    int partitionCount = layout.topics().values().stream().mapToInt(count -> count).sum();
    return new Sources(
        new PostgresConfig(
            Sources.DATABASE,
            host,
            database.listAddresses(),
            PostgresCluster.BACKUP_USER,
            database.getPasswordFile(),
            directory.resolve("spool"),
            null,
            null,
            null,
            null,
            null,
            null,
            null),
        // The connector needs a topic, and the spare streams are for add_partitions.
        new KafkaConfig(
            Sources.QUEUE,
            null,
            queue.listAddresses(),
            layout.topics().isEmpty()
                ? List.of(KafkaDependencies.COMMIT_TOKEN_TOPIC)
                : List.copyOf(layout.topics().keySet()),
            Math.clamp(2L * partitionCount, MIN_KAFKA_STREAM_COUNT, MAX_KAFKA_STREAM_COUNT),
            null,
            null),
        new S3Config(
            Sources.OBJECTS,
            host,
            BUCKET,
            objects.listEndpoints().stream().map(URI::toString).toList(),
            S3Server.REGION,
            directory.resolve(Sources.OBJECTS).resolve(CREDENTIALS_FILE),
            null,
            queue.listAddresses(),
            null,
            null,
            null,
            null,
            null));
  }
}

package io.crosscut.servers.kafka;

import io.crosscut.platform.Address;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.servers.SavedSettings;
import io.crosscut.servers.ServerGroup;
import io.crosscut.servers.ServerProcess;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * Unmodified KRaft brokers on loopback addresses, each in its own process. Topics get a replica on
 * every broker, and a write with {@code acks=all} needs a majority of them.
 */
public final class KafkaCluster implements ServerGroup, Closeable {
  private static final Duration TOPIC_TIMEOUT = Duration.ofSeconds(60);

  private final PortReservation ports = new PortReservation();
  private final SavedSettings savedSettings;
  private final String clusterId;
  private final List<Address> addresses = new ArrayList<>();
  private final List<Address> securedAddresses = new ArrayList<>();
  private final List<KafkaBroker> brokers = new ArrayList<>();

  private KafkaCluster(Path directory) throws IOException {
    savedSettings = new SavedSettings(directory);
    clusterId = savedSettings.getOrCreateValue("cluster-id", Uuid::randomUuid);
  }

  /**
   * Starts {@code brokerCount} brokers in {@code directory}, which may have their data, and waits
   * until all serve.
   */
  public static KafkaCluster startCluster(Path directory, int brokerCount) throws IOException {
    return startCluster(directory, brokerCount, Map.of());
  }

  /**
   * Also passes {@code settings} to each broker. To add TLS or SASL to the listener {@code
   * SECURED}, map it in {@code listener.security.protocol.map}, beside {@code PLAINTEXT} and {@code
   * CONTROLLER}.
   */
  public static KafkaCluster startCluster(
      Path directory, int brokerCount, Map<String, String> settings) throws IOException {
    KafkaCluster cluster = new KafkaCluster(directory);
    try {
      cluster.createBrokers(directory, brokerCount, settings);
      cluster.restartAllBrokers();
      return cluster;
    } catch (IOException | RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  public String getClusterId() {
    return clusterId;
  }

  /** Returns the addresses of the listener {@code PLAINTEXT}, indexed by node id. */
  public List<Address> listAddresses() {
    return List.copyOf(addresses);
  }

  /** Returns the addresses of the listener {@code SECURED}, indexed by node id. */
  public List<Address> listSecuredAddresses() {
    return List.copyOf(securedAddresses);
  }

  /** Returns the value of a client's {@code bootstrap.servers}. */
  public String getBootstrapServers() {
    return addresses.stream().map(Address::toString).collect(Collectors.joining(","));
  }

  /** Returns the broker with {@code nodeId}, which counts from 0. */
  public KafkaBroker getBroker(int nodeId) {
    return brokers.get(nodeId);
  }

  @Override
  public int getServerCount() {
    return brokers.size();
  }

  @Override
  public Path getDataDirectory(int index) {
    return brokers.get(index).getDataDirectory();
  }

  @Override
  public ServerProcess getProcess(int index) {
    return brokers.get(index).getProcess();
  }

  @Override
  public void startServer(int index) throws IOException {
    brokers.get(index).launchProcess();
  }

  /** Returns a client that the caller closes. */
  public Admin createAdmin() {
    return Admin.create(Map.of("bootstrap.servers", getBootstrapServers()));
  }

  /** Creates a topic with a replica on every broker, like {@link #createTopic(NewTopic)}. */
  public void createTopic(String name, int partitionCount, Map<String, String> settings)
      throws IOException {
    createTopic(new NewTopic(name, partitionCount, (short) brokers.size()).configs(settings));
  }

  /**
   * Creates a topic, and waits until every unfenced broker knows it, and each of its partitions has
   * a leader that serves it.
   */
  public void createTopic(NewTopic topic) throws IOException {
    String name = topic.name();
    long deadlineNanos = System.nanoTime() + TOPIC_TIMEOUT.toNanos();
    try (Admin admin = createAdmin()) {
      int partitionCount = admin.createTopics(List.of(topic)).numPartitions(name).get();
      while (!admin.describeCluster().nodes().get().stream()
          .allMatch(node -> brokers.get(node.id()).hasTopic(name))) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException("a broker lacks topic " + name + " after " + TOPIC_TIMEOUT);
        }
        Thread.sleep(10);
      }
      admin
          .listOffsets(
              IntStream.range(0, partitionCount)
                  .boxed()
                  .collect(
                      Collectors.toMap(
                          index -> new TopicPartition(name, index), _ -> OffsetSpec.latest())))
          .all()
          .get();
    } catch (ExecutionException e) {
      throw new IOException("cannot create topic " + name, e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while creating topic " + name);
    }
  }

  /** Kills the brokers that run, starts all on their present data, and waits until they serve. */
  public void restartAllBrokers() throws IOException {
    for (KafkaBroker broker : brokers) {
      broker.launchProcess();
    }
    for (KafkaBroker broker : brokers) {
      broker.waitUntilReady();
    }
  }

  /** Kills the brokers, and leaves their directories. */
  @Override
  public void close() throws IOException {
    try (ports) {
      for (KafkaBroker broker : brokers) {
        broker.killProcess();
      }
    }
  }

  private void createBrokers(Path directory, int brokerCount, Map<String, String> overrides)
      throws IOException {
    List<Address> controllerAddresses = new ArrayList<>();
    for (int nodeId = 0; nodeId < brokerCount; nodeId++) {
      addresses.add(savedSettings.getOrAllocateAddress("plaintext-" + nodeId, ports));
      securedAddresses.add(savedSettings.getOrAllocateAddress("secured-" + nodeId, ports));
      controllerAddresses.add(savedSettings.getOrAllocateAddress("controller-" + nodeId, ports));
    }
    for (int nodeId = 0; nodeId < brokerCount; nodeId++) {
      Map<String, String> settings = createCommonSettings(controllerAddresses);
      settings.put(
          "listeners",
          "PLAINTEXT://%s,SECURED://%s,CONTROLLER://%s"
              .formatted(
                  addresses.get(nodeId),
                  securedAddresses.get(nodeId),
                  controllerAddresses.get(nodeId)));
      settings.putAll(overrides);
      brokers.add(
          new KafkaBroker(
              nodeId,
              addresses.get(nodeId),
              directory.resolve("broker-" + nodeId),
              clusterId,
              settings));
    }
  }

  private static Map<String, String> createCommonSettings(List<Address> controllerAddresses) {
    int brokerCount = controllerAddresses.size();
    String replicaCount = Integer.toString(brokerCount);
    String majority = Integer.toString(brokerCount / 2 + 1);
    Map<String, String> settings = new HashMap<>();
    settings.put("process.roles", "broker,controller");
    settings.put(
        "controller.quorum.voters",
        IntStream.range(0, brokerCount)
            .mapToObj(nodeId -> nodeId + "@" + controllerAddresses.get(nodeId))
            .collect(Collectors.joining(",")));
    settings.put("controller.listener.names", "CONTROLLER");
    settings.put("inter.broker.listener.name", "PLAINTEXT");
    settings.put(
        "listener.security.protocol.map",
        "PLAINTEXT:PLAINTEXT,SECURED:PLAINTEXT,CONTROLLER:PLAINTEXT");
    settings.put("auto.create.topics.enable", "false");
    settings.put("default.replication.factor", replicaCount);
    settings.put("min.insync.replicas", majority);
    settings.put("offsets.topic.replication.factor", replicaCount);
    settings.put("transaction.state.log.replication.factor", replicaCount);
    settings.put("transaction.state.log.min.isr", majority);
    // These shorten the first use of a group or transaction, and a failover.
    settings.put("offsets.topic.num.partitions", "3");
    settings.put("transaction.state.log.num.partitions", "3");
    settings.put("group.initial.rebalance.delay.ms", "0");
    settings.put("broker.heartbeat.interval.ms", "500");
    settings.put("broker.session.timeout.ms", "4000");
    // Each partition preallocates two indexes, which saveImages copies in full.
    settings.put("log.index.size.max.bytes", "262144");
    return settings;
  }
}

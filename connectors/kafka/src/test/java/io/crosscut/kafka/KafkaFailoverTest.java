package io.crosscut.kafka;

import static io.crosscut.kafka.KafkaClients.createProducer;
import static io.crosscut.kafka.KafkaClients.createTopic;
import static io.crosscut.kafka.KafkaClients.createTransactionalProducer;
import static io.crosscut.kafka.KafkaClients.readValues;
import static io.crosscut.kafka.KafkaClients.sendValues;
import static io.crosscut.kafka.KafkaClients.waitUntil;
import static io.crosscut.kafka.restore.CutContents.listValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.external.WaitSupport.MarkerContent;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.kafka.broker.BrokerConnections;
import io.crosscut.kafka.broker.ClusterClient;
import io.crosscut.kafkaclient.KafkaDependencies;
import io.crosscut.kafkaclient.TrackedProducer;
import io.crosscut.platform.Futures;
import io.crosscut.servers.kafka.KafkaCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.UpdateFeaturesOptions;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Uses three brokers. The first test restores the topic of commit tokens, and the last downgrades
 * them.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(600)
class KafkaFailoverTest {
  @TempDir static Path clusterDirectory;
  private static KafkaCluster cluster;

  @TempDir Path directory;

  @BeforeAll
  static void startBrokers() throws IOException {
    cluster = KafkaCluster.startCluster(clusterDirectory, 3);
  }

  @AfterAll
  static void stopBrokers() throws IOException {
    cluster.close();
  }

  @Test
  @Order(1)
  void cutsFollowTheLeadersThroughTheLossOfABroker() throws Exception {
    String topic = createTopic(cluster, 3);
    Set<String> acknowledged = ConcurrentHashMap.newKeySet();
    AtomicBoolean isStopped = new AtomicBoolean();
    try (TestBackup backup = new TestBackup(directory, cluster, topic);
        Producer<String, String> producer = createProducer(cluster, "request.timeout.ms", "2000");
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<?> writer =
          executor.submit(
              () -> {
                for (int index = 0; !isStopped.get(); index++) {
                  String value = Integer.toString(index);
                  producer.send(new ProducerRecord<>(topic, index % 3, "key", value)).get();
                  acknowledged.add(value);
                }
                return null;
              });
      try {
        waitUntil("each partition has records", () -> acknowledged.size() > 30);
        backup.seedSource();
        takeCompleteCuts(backup, topic, acknowledged);
        SourceSnapshot snapshot = backup.callSource(backup.getSource()::openSnapshot);

        cluster.getBroker(0).getProcess().kill();
        takeCompleteCuts(backup, topic, acknowledged);
        backup.readSnapshot(snapshot);
        takeCompleteCuts(backup, topic, acknowledged);

        cluster.getBroker(0).restartBroker();
        waitUntil("all replicas are in sync", () -> isInSync(topic, 3));
        requireCallToFrozenBrokerEndsWithItsFencing(1);
        takeCompleteCuts(backup, topic, acknowledged);
        cluster.getBroker(1).getProcess().resume();
        takeCompleteCuts(backup, topic, acknowledged);
      } finally {
        isStopped.set(true);
      }
      writer.get();
      takeCut(backup);

      assertThat(listValues(backup, topic).stream().sorted().toList())
          .isEqualTo(acknowledged.stream().sorted().toList());
    }
  }

  @Test
  @Order(2)
  void uncleanElectionIsADivergenceAlsoWhenTheLogHasGrownAgain() throws Exception {
    String topic = "unclean";
    Map<String, String> settings =
        Map.of("min.insync.replicas", "1", "unclean.leader.election.enable", "true");
    waitUntil("all brokers are back", () -> isInSync(KafkaDependencies.COMMIT_TOKEN_TOPIC, 3));
    try (TestBackup backup = new TestBackup(directory, cluster, topic);
        Producer<String, String> producer = createProducer(cluster)) {
      cluster.createTopic(new NewTopic(topic, Map.of(0, List.of(0, 1))).configs(settings));
      sendValues(producer, topic, "replicated");
      backup.seedSource();
      assertThat(backup.callSource(backup.getSource()::inspectServer))
          .extracting(finding -> finding.severity() + " " + finding.subject())
          .containsExactly(
              "ERROR unclean.leader.election.enable of topic unclean",
              "WARNING min.insync.replicas of topic unclean");
      cluster.getBroker(1).getProcess().kill();
      sendValues(producer, topic, "lost");
      takeCut(backup);
      assertThat(listValues(backup, topic)).containsExactly("replicated", "lost");

      cluster.getBroker(0).getProcess().kill();
      cluster.getBroker(1).restartBroker();
      sendValues(producer, topic, "replacement", "more");

      assertThatThrownBy(() -> takeCut(backup))
          .isInstanceOf(SourceDivergedException.class)
          .hasMessageContaining("unclean-0 has lost replicated records below offset 2");
      assertThatThrownBy(backup::replaceAgent).isInstanceOf(SourceDivergedException.class);
      backup.seedSource();
      assertThat(listValues(backup, topic)).containsExactly("replicated", "replacement", "more");

      cluster.getBroker(0).restartBroker();
      waitUntil("both replicas are in sync", () -> isInSync(topic, 2));
      requireEvidenceOfALossBeforeAnyMarker(backup, topic);
    } finally {
      cluster.getBroker(1).restartBroker();
    }
  }

  /** Leaves broker 1 killed. */
  private static void requireEvidenceOfALossBeforeAnyMarker(TestBackup backup, String topic)
      throws Exception {
    DependencyContext context = new DependencyContext();
    ExternalDependency kept;
    ExternalDependency lost;
    long lostAtMs;
    try (Producer<String, String> producer =
        new TrackedProducer<>(KafkaClients.createSettings(cluster), null, null, () -> context)) {
      sendValues(producer, topic, "kept");
      kept = context.getToken().dependencies().getFirst();
      takeCut(backup);
      cluster.getBroker(0).getProcess().kill();
      sendValues(producer, topic, "lost");
      lost = context.getToken().dependencies().getFirst();
      lostAtMs = System.currentTimeMillis();
      cluster.getBroker(1).getProcess().kill();
      cluster.getBroker(0).restartBroker();
      sendValues(producer, topic, "reused");
    }

    takeCut(backup);
    assertThat(
            backup
                .callSource(
                    () -> backup.getSource().extendMarker(backup.getMarker(), List.of(kept, lost)))
                .unverifiable())
        .containsExactly(lost);
    backup.replaceAgent();
    takeCut(backup);

    assertThat(listValues(backup, topic)).endsWith("kept", "reused");
    MarkerContent content = new KafkaConnector().decodeContent(backup.getMarker());
    assertThat(content.findPossibleLossMs(kept)).isEmpty();
    assertThat(content.findPossibleLossMs(lost).orElseThrow()).isGreaterThan(lostAtMs);
  }

  @Test
  @Order(3)
  void transactionsOfVersion1AreWholeOrDelayTheCut() throws Exception {
    String debits = createTopic(cluster, 1);
    String credits = createTopic(cluster, 1);
    try (Admin admin = cluster.createAdmin();
        TestBackup backup = new TestBackup(directory, cluster, debits, credits)) {
      FeatureUpdate downgrade =
          new FeatureUpdate((short) 1, FeatureUpdate.UpgradeType.SAFE_DOWNGRADE);
      admin
          .updateFeatures(Map.of("transaction.version", downgrade), new UpdateFeaturesOptions())
          .all()
          .get();
      waitUntil(
          "the downgrade is a finding",
          () ->
              backup.callSource(backup.getSource()::inspectServer).stream()
                  .anyMatch(finding -> finding.subject().equals("transaction.version")));
      backup.seedSource();
      Marker start = backup.getMarker();
      DependencyContext context = new DependencyContext();
      try (Producer<String, String> producer = createTransactionalProducer(cluster, context)) {
        sendTransfer(producer, "first", debits, credits);
        producer.commitTransaction();
        // It names only the first record, which is the debit.
        List<ExternalDependency> commit =
            context.getToken().dependencies().stream()
                .filter(ItemDependency.class::isInstance)
                .toList();
        sendTransfer(producer, "second", debits, credits);

        backup.shipCut(backup.extendMarker(start, commit).marker());
        assertThat(listValues(backup, credits))
            .isEqualTo(listValues(backup, debits))
            .containsExactly("first");
        assertThat(backup.readTokens(start, backup.getMarker()).untrackedCount).isZero();

        backup.takeCut();
        assertThat(listValues(backup, credits)).containsExactly("first");
        producer.commitTransaction();
        backup.takeCut();
        assertThat(listValues(backup, credits))
            .isEqualTo(listValues(backup, debits))
            .containsExactly("first", "second");
      }
      takeCutsDuringTransfers(backup, debits, credits);
      try (Producer<String, String> producer = createTransactionalProducer(cluster, context)) {
        sendTransfer(producer, "half committed", debits, credits);
        // The brokers now refuse the commit's control record in one partition.
        KafkaClients.refuseWrites(cluster, credits);
        producer.commitTransaction();
        assertThatThrownBy(backup::proposeMarker).hasMessageContaining("transaction version 1");
      }
    }
  }

  private static void takeCutsDuringTransfers(TestBackup backup, String debits, String credits)
      throws Exception {
    Set<String> acknowledged = ConcurrentHashMap.newKeySet();
    AtomicBoolean isStopped = new AtomicBoolean();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<?>> writers = new ArrayList<>();
      for (int index = 0; index < 3; index++) {
        writers.add(
            executor.submit(
                () -> {
                  try (Producer<String, String> producer =
                      createTransactionalProducer(cluster, new DependencyContext())) {
                    while (!isStopped.get()) {
                      String id = UUID.randomUUID().toString();
                      sendTransfer(producer, id, debits, credits);
                      producer.commitTransaction();
                      acknowledged.add(id);
                    }
                  }
                  return null;
                }));
      }
      try {
        while (acknowledged.size() < 150 && writers.stream().noneMatch(Future::isDone)) {
          Set<String> expected = Set.copyOf(acknowledged);
          waitUntil("a cut is taken", () -> tryCut(backup));
          assertThat(listValues(backup, credits))
              .containsExactlyInAnyOrderElementsOf(listValues(backup, debits))
              .containsAll(expected);
        }
      } finally {
        isStopped.set(true);
      }
      for (Future<?> writer : writers) {
        writer.get();
      }
    }
  }

  /** On a slow machine, the producers can commit again during each of the agent's attempts. */
  private static boolean tryCut(TestBackup backup) {
    try {
      backup.takeCut();
      return true;
    } catch (IOException e) {
      assertThat(e).hasMessageContaining("transaction version 1");
      return false;
    }
  }

  /** Leaves the transaction open. */
  private static void sendTransfer(
      Producer<String, String> producer, String id, String debits, String credits)
      throws Exception {
    producer.beginTransaction();
    sendValues(producer, debits, id);
    sendValues(producer, credits, id);
  }

  @Test
  @Order(0)
  void loadFollowsTheDestinationsLeaders() throws Exception {
    KafkaCluster production = SharedClusters.getProduction();
    String topic = createTopic(production, 1);
    try (TestBackup backup = new TestBackup(directory, production, topic);
        Producer<String, String> producer =
            createTransactionalProducer(production, new DependencyContext());
        Admin admin = cluster.createAdmin();
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      for (int index = 0; index < 200; index++) {
        producer.beginTransaction();
        sendValues(producer, topic, Integer.toString(index));
        producer.commitTransaction();
      }
      backup.seedSource();
      KafkaConfig table =
          TestBackup.createConfig(
              cluster, new KafkaConfig.RestoreOptions(null, 3, Map.of("min.insync.replicas", "2")));
      Future<?> load = executor.submit(() -> backup.loadInto(table, backup));
      TopicPartition partition = new TopicPartition(topic, 0);
      waitUntil(
          "the load has begun",
          () ->
              load.isDone()
                  || (admin.listTopics().names().get().contains(topic)
                      && readEndOffset(admin, partition) > 0));
      int leaderId =
          admin
              .describeTopics(List.of(topic))
              .allTopicNames()
              .get()
              .get(topic)
              .partitions()
              .getFirst()
              .leader()
              .id();
      cluster.getBroker(leaderId).restartBroker();
      load.get();

      assertThat(readValues(cluster, topic)).hasSize(200).isEqualTo(readValues(production, topic));
    }
  }

  private static long readEndOffset(Admin admin, TopicPartition partition) throws Exception {
    try {
      return admin
          .listOffsets(Map.of(partition, OffsetSpec.latest()))
          .partitionResult(partition)
          .get()
          .offset();
    } catch (ExecutionException _) {
      // Another broker can list the topic before this one does.
      return 0;
    }
  }

  /** Leaves the broker paused. */
  private static void requireCallToFrozenBrokerEndsWithItsFencing(int nodeId) throws IOException {
    try (ClusterClient client = new ClusterClient(TestBackup.createConfig(cluster, null))) {
      Node broker = client.refreshLayout(List.of()).brokersById().get(nodeId);
      List<BrokerConnections.Call> calls =
          List.of(new BrokerConnections.Call(broker, MetadataRequest.Builder.allTopics()));
      cluster.getBroker(nodeId).getProcess().pause();
      assertThatThrownBy(
              () ->
                  client
                      .getConnections()
                      .sendToAll(calls, MetadataResponse.class, Duration.ofMinutes(1)))
          .hasMessageContaining("its cluster has fenced it");
    }
  }

  /** Takes cuts until 30 more writes are acknowledged. Each has all that preceded its proposal. */
  private static void takeCompleteCuts(TestBackup backup, String topic, Set<String> acknowledged) {
    int targetCount = acknowledged.size() + 30;
    waitUntil(
        "a cut has " + targetCount + " writes",
        () -> {
          Set<String> expected = Set.copyOf(acknowledged);
          takeCut(backup);
          assertThat(expected).allMatch(Set.copyOf(listValues(backup, topic))::contains);
          return expected.size() >= targetCount;
        });
  }

  /** Retries after an ordinary failure, as an agent does. */
  private static void takeCut(TestBackup backup) throws IOException {
    long startNanos = System.nanoTime();
    for (boolean hasFailed = false; ; hasFailed = true) {
      try {
        if (hasFailed) {
          backup.replaceAgent();
        }
        backup.takeCut();
        return;
      } catch (IOException e) {
        if (e.getClass() != IOException.class
            || System.nanoTime() - startNanos > Duration.ofMinutes(1).toNanos()) {
          throw e;
        }
        Futures.sleepFor(Duration.ofMillis(25));
      }
    }
  }

  private static boolean isInSync(String topic, int replicaCount) throws Exception {
    try (Admin admin = cluster.createAdmin()) {
      return admin
          .describeTopics(List.of(topic))
          .allTopicNames()
          .get()
          .get(topic)
          .partitions()
          .stream()
          .allMatch(partition -> partition.isr().size() == replicaCount);
    }
  }
}

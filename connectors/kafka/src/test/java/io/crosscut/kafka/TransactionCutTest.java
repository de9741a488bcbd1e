package io.crosscut.kafka;

import static io.crosscut.kafka.KafkaClients.createProducer;
import static io.crosscut.kafka.KafkaClients.createSettings;
import static io.crosscut.kafka.KafkaClients.createTopic;
import static io.crosscut.kafka.KafkaClients.createTransactionalProducer;
import static io.crosscut.kafka.KafkaClients.readValues;
import static io.crosscut.kafka.KafkaClients.sendValues;
import static io.crosscut.kafka.KafkaClients.waitUntil;
import static io.crosscut.kafka.restore.CutContents.getGroupOffset;
import static io.crosscut.kafka.restore.CutContents.listValues;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.external.CutClosure;
import io.crosscut.connector.source.Marker;
import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.kafka.broker.ClusterClient;
import io.crosscut.kafka.broker.TransactionCoordinators;
import io.crosscut.kafka.cut.CutCodec;
import io.crosscut.kafka.cut.CutCoverage;
import io.crosscut.kafkaclient.KafkaDependencies;
import io.crosscut.kafkaclient.TrackedConsumer;
import io.crosscut.kafkaclient.TrackedProducer;
import io.crosscut.servers.kafka.KafkaCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class TransactionCutTest {
  @TempDir Path directory;
  private final DependencyContext context = new DependencyContext();
  private KafkaCluster cluster;
  private String debits;
  private String credits;
  private TestBackup backup;

  @BeforeEach
  void seedTopics() throws IOException {
    cluster = SharedClusters.getProduction();
    debits = createTopic(cluster, 1);
    credits = createTopic(cluster, 1);
    backup = new TestBackup(directory, cluster, debits, credits);
    backup.seedSource();
  }

  @AfterEach
  void closeBackup() {
    backup.close();
  }

  @Test
  void openTransactionHidesNoAcknowledgedWrite() throws Exception {
    try (Producer<String, String> transactional = createTransactionalProducer(cluster, context);
        Producer<String, String> plain = createProducer(cluster)) {
      transactional.beginTransaction();
      sendValues(transactional, debits, "open");
      sendValues(plain, debits, "behind");
      backup.takeCut();
      assertThat(listValues(backup, debits)).containsExactly("behind");

      backup.seedSource();
      assertThat(listValues(backup, debits)).containsExactly("behind");

      transactional.commitTransaction();
      backup.replaceAgent();
      backup.takeCut();
      assertThat(listValues(backup, debits)).containsExactly("open", "behind");
    }
  }

  @Test
  void acknowledgedCommitIsInTheCutBeforeAnyPartitionHasIt() throws Exception {
    try (Producer<String, String> producer = createTransactionalProducer(cluster, context)) {
      producer.beginTransaction();
      sendValues(producer, debits, "1");
      Marker beforeCredit = backup.proposeMarker();
      sendValues(producer, credits, "1");
      // The brokers now refuse the coordinator's control records.
      KafkaClients.refuseWrites(cluster, debits);
      KafkaClients.refuseWrites(cluster, credits);
      producer.commitTransaction();
      assertThat(readValues(cluster, debits, "isolation.level", "read_committed")).isEmpty();

      assertThat(CutCodec.decodeMarker(backup.proposeMarker()).partitions())
          .filteredOn(partition -> partition.id().topic().startsWith("topic-"))
          .flatMap(partition -> partition.prefix().openTransactions())
          .extracting("isCommitted")
          .containsExactly(true, true);

      List<ExternalDependency> commit =
          context.getToken().dependencies().stream()
              .filter(ItemDependency.class::isInstance)
              .toList();
      backup.shipCut(backup.extendMarker(beforeCredit, commit).marker());
      assertThat(listValues(backup, debits)).containsExactly("1");
      assertThat(listValues(backup, credits)).containsExactly("1");
    }
  }

  @Test
  void readOfACommittedRecordIncludesItsWholeTransactionAndNoLaterOne() throws Exception {
    Marker proposed = backup.proposeMarker();
    DependencyContext reader = new DependencyContext();
    try (Producer<String, String> producer = createTransactionalProducer(cluster, context);
        Consumer<String, String> consumer =
            new TrackedConsumer<>(
                createSettings(cluster, "isolation.level", "read_committed"),
                null,
                null,
                () -> reader)) {
      sendTransfer(producer, "read");
      consumer.assign(List.of(new TopicPartition(debits, 0)));
      waitUntil("the debit is read", () -> !consumer.poll(Duration.ofMillis(20)).isEmpty());
      sendTransfer(producer, "later");
    }

    CutClosure.MarkerExtension extension =
        backup.extendMarker(proposed, reader.getToken().dependencies());
    backup.shipCut(extension.marker());

    assertThat(extension.missing()).isEmpty();
    assertThat(listValues(backup, debits)).containsExactly("read");
    assertThat(listValues(backup, credits)).containsExactly("read");
    assertThat(reader.getToken().dependencies())
        .allMatch(new CutCoverage(CutCodec.decodeMarker(extension.marker()))::coversDependency)
        .noneMatch(new CutCoverage(CutCodec.decodeMarker(proposed))::coversDependency);
  }

  @Test
  void commitInARaisedPrefixIncludesTheOtherPartitions() throws Exception {
    Marker proposed = backup.proposeMarker();
    DependencyContext writer = new DependencyContext();
    try (Producer<String, String> producer = createTransactionalProducer(cluster, context);
        Producer<String, String> plain =
            new TrackedProducer<>(createSettings(cluster), null, null, () -> writer)) {
      sendTransfer(producer, "transfer");
      waitUntil(
          "the commit is written",
          () -> !readValues(cluster, debits, "isolation.level", "read_committed").isEmpty());
      sendValues(plain, debits, "unrelated");
    }

    backup.shipCut(backup.extendMarker(proposed, writer.getToken().dependencies()).marker());

    assertThat(listValues(backup, debits)).containsExactly("transfer", "unrelated");
    assertThat(listValues(backup, credits)).containsExactly("transfer");
  }

  @Test
  void commitDependsOnWhatFollowedTheLastSend() throws Exception {
    ExternalDependency row = new PositionDependency(42, 1, 1000);
    try (Producer<String, String> producer = createTransactionalProducer(cluster, context)) {
      producer.beginTransaction();
      sendValues(producer, debits, "1");
      context.addDependency(row);
      producer.commitTransaction();
    }

    assertThat(backup.readTokens(backup.getMarker(), backup.proposeMarker()).dependencies)
        .contains(row);
  }

  @Test
  void claimedCommitOfAnOpenTransactionIsMissing() throws Exception {
    try (Producer<String, String> producer = createTransactionalProducer(cluster, context)) {
      producer.beginTransaction();
      sendValues(producer, debits, "open");
      long streamId = KafkaDependencies.computeStreamId(cluster.getClusterId(), debits, 0);
      ExternalDependency claim = KafkaDependencies.createCommitDependency(streamId, 0);

      CutClosure.MarkerExtension extension =
          backup.extendMarker(backup.proposeMarker(), List.of(claim));
      backup.shipCut(extension.marker());

      assertThat(extension.missing()).containsExactly(claim);
      assertThat(listValues(backup, debits)).isEmpty();
      producer.abortTransaction();
    }
  }

  @Test
  void runningCoordinatorsProveThatAProducerIsUnknown() throws Exception {
    createTransactionalProducer(cluster, context).close();
    try (ClusterClient client = new ClusterClient(TestBackup.createConfig(cluster, null, debits))) {
      TransactionCoordinators.States states =
          KafkaClients.callBrokers(
              () -> {
                var _ = client.refreshLayout(List.of(debits));
                return new TransactionCoordinators(client).readCompleteStates(Set.of(1L << 60));
              });

      assertThat(states.listedProducerIds()).isEmpty();
    }
  }

  @Test
  void transactionalOffsetsFollowTheirTransaction() throws Exception {
    Marker beforeInput = backup.proposeMarker();
    try (Producer<String, String> producer = createTransactionalProducer(cluster, context);
        Producer<String, String> plain = createProducer(cluster)) {
      sendValues(plain, debits, "in-0", "in-1", "in-2");
      startProcessing(producer, 1);
      producer.commitTransaction();
      List<ExternalDependency> firstCommit = context.getToken().dependencies();
      startProcessing(producer, 2);
      producer.abortTransaction();
      startProcessing(producer, 3);

      backup.shipCut(backup.extendMarker(beforeInput, firstCommit).marker());
      assertThat(listValues(backup, debits)).as("the consumed input").containsExactly("in-0");
      assertThat(getGroupOffset(backup, debits, debits)).isEqualTo(1);

      backup.takeCut();
      backup.takeCut();
      assertThat(listValues(backup, credits)).containsExactly("out-1");
      assertThat(getGroupOffset(backup, debits, debits)).isEqualTo(1);

      producer.commitTransaction();
      backup.replaceAgent();
      backup.takeCut();
      assertThat(listValues(backup, credits)).containsExactly("out-1", "out-3");
      assertThat(getGroupOffset(backup, debits, debits)).isEqualTo(3);
    }
  }

  @Test
  void everyCutUnderLoadHasWholeTransactionsAndAllAcknowledgedOnes() throws Exception {
    Set<String> acknowledged = ConcurrentHashMap.newKeySet();
    AtomicBoolean isStopped = new AtomicBoolean();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<?>> writers = new ArrayList<>();
      for (int index = 0; index < 4; index++) {
        writers.add(executor.submit(() -> sendTransfers(acknowledged, isStopped)));
      }
      try {
        for (int cutCount = 0; cutCount < 150 || acknowledged.size() < 200; cutCount++) {
          Set<String> expected = Set.copyOf(acknowledged);
          if (cutCount % 50 == 49) {
            backup.seedSource();
          }
          backup.takeCut();
          Set<String> restoredDebits = new TreeSet<>(listValues(backup, debits));
          assertThat(new TreeSet<>(listValues(backup, credits))).isEqualTo(restoredDebits);
          assertThat(expected).allMatch(restoredDebits::contains);
          assertThat(restoredDebits).doesNotContain("aborted");
          assertThat(writers).noneMatch(Future::isDone);
        }
      } finally {
        isStopped.set(true);
      }
      for (Future<?> writer : writers) {
        writer.get();
      }
    }
  }

  private Void sendTransfers(Set<String> acknowledged, AtomicBoolean isStopped) throws Exception {
    try (Producer<String, String> producer =
        createTransactionalProducer(cluster, new DependencyContext())) {
      for (int index = 0; !isStopped.get(); index++) {
        if (index % 5 == 0) {
          producer.beginTransaction();
          sendValues(producer, debits, "aborted");
          producer.abortTransaction();
        }
        String id = UUID.randomUUID().toString();
        sendTransfer(producer, id);
        acknowledged.add(id);
      }
    }
    return null;
  }

  private void sendTransfer(Producer<String, String> producer, String id) throws Exception {
    producer.beginTransaction();
    sendValues(producer, debits, id);
    sendValues(producer, credits, id);
    producer.commitTransaction();
  }

  private void startProcessing(Producer<String, String> producer, long nextOffset)
      throws Exception {
    producer.beginTransaction();
    sendValues(producer, credits, "out-" + nextOffset);
    try (Consumer<String, String> consumer =
        new KafkaConsumer<>(createSettings(cluster, "group.id", debits))) {
      producer.sendOffsetsToTransaction(
          Map.of(new TopicPartition(debits, 0), new OffsetAndMetadata(nextOffset)),
          consumer.groupMetadata());
    }
  }
}

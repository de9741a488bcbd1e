package io.crosscut.kafka;

import static io.crosscut.kafka.KafkaClients.commitOffset;
import static io.crosscut.kafka.KafkaClients.createProducer;
import static io.crosscut.kafka.KafkaClients.createSettings;
import static io.crosscut.kafka.KafkaClients.createTopic;
import static io.crosscut.kafka.KafkaClients.createTransactionalProducer;
import static io.crosscut.kafka.KafkaClients.sendValues;
import static io.crosscut.kafka.KafkaClients.waitUntil;
import static io.crosscut.kafka.restore.CutContents.getGroupOffset;
import static io.crosscut.kafka.restore.CutContents.listValues;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.external.CutClosure.MarkerExtension;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.PositionDependency;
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
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RecordDeserializationException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.serialization.IntegerDeserializer;
import org.apache.kafka.common.serialization.Serializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks what the wrappers' tokens make a cut include. */
@Timeout(300)
public class TrackedClientsTest {

  /** Public, because the producer creates it from its name. */
  public static final class NonNullSerializer implements Serializer<String> {
    @Override
    public byte[] serialize(String topic, String data) {
      return data.getBytes(UTF_8);
    }
  }

  @TempDir Path directory;
  private final DependencyContext context = new DependencyContext();
  private KafkaCluster cluster;
  private String topic;
  private TopicPartition partition;
  private long streamId;
  private TestBackup backup;

  /** Differs between tests, because they share the topic of commit tokens. */
  private ExternalDependency row;

  @BeforeEach
  void seedTopic() throws IOException {
    cluster = SharedClusters.getProduction();
    topic = createTopic(cluster, 1);
    partition = new TopicPartition(topic, 0);
    streamId = KafkaDependencies.computeStreamId(cluster.getClusterId(), topic, 0);
    row = new PositionDependency(~streamId, 1, 1000);
    backup = new TestBackup(directory, cluster, topic);
    backup.seedSource();
  }

  @AfterEach
  void closeBackup() {
    backup.close();
  }

  @Test
  void sendToAnUnlistedTopicKeepsTheDependencies() throws Exception {
    context.addDependency(row);
    try (Producer<String, String> producer = createTrackedProducer(context)) {
      sendValues(producer, createTopic(cluster, 1), "audit");
      sendValues(producer, topic, "settlement");
    }

    assertThat(readStoredDependencies()).contains(row);
  }

  @Test
  void readerOfAnUnlistedTopicGetsTheRecordsDependencies() throws Exception {
    String unlisted = createTopic(cluster, 1);
    DependencyContext sender = new DependencyContext();
    sender.addDependency(row);
    try (Producer<String, String> producer = createTrackedProducer(sender);
        TrackedConsumer<String, String> consumer = createConsumer(context);
        Producer<String, String> settler = createTrackedProducer(context)) {
      sendValues(producer, unlisted, "command");
      consumer.assign(List.of(new TopicPartition(unlisted, 0)));
      ConsumerRecord<String, String> record = pollRecord(consumer);
      sendValues(settler, topic, "settlement");

      assertThat(consumer.createContext(record).getToken().carriedDependencies()).contains(row);
    }
    assertThat(readStoredDependencies()).contains(row);
  }

  @Test
  void transactionWithAnUnlistedTopicStoresItsDependenciesAndNamesItsCommit() throws Exception {
    String unlisted = createTopic(cluster, 1);
    Marker proposed = backup.proposeMarker();
    try (Producer<String, String> producer = createTransactionalProducer(cluster, context)) {
      producer.beginTransaction();
      sendValues(producer, unlisted, "first");
      sendValues(producer, topic, "settlement");
      context.addDependency(row);
      sendValues(producer, unlisted, "last");
      producer.commitTransaction();
    }

    assertThat(readStoredDependencies()).contains(row);
    Set<Long> streamIds = backup.getSource().listStreamIds();
    List<ExternalDependency> required =
        context.getToken().dependencies().stream()
            .filter(dependency -> streamIds.contains(dependency.streamId()))
            .toList();
    backup.shipCut(backup.extendMarker(proposed, required).marker());
    assertThat(listValues(backup, topic)).containsExactly("settlement");
  }

  @Test
  void transactionalOffsetsStoreTheirDependenciesBesideAnUnlistedTopic() throws Exception {
    context.addDependency(row);
    try (Producer<String, String> producer = createTransactionalProducer(cluster, context);
        Consumer<String, String> consumer = createConsumer(context, "group.id", topic)) {
      producer.beginTransaction();
      sendValues(producer, createTopic(cluster, 1), "audit");
      producer.sendOffsetsToTransaction(
          Map.of(partition, new OffsetAndMetadata(0)), consumer.groupMetadata());
      producer.commitTransaction();
    }

    assertThat(readStoredDependencies()).contains(row);
  }

  @Test
  void repeatedCommitStoresTheTokenThatTheFirstCallFailedToSend() throws Exception {
    AtomicBoolean isFailing = new AtomicBoolean();
    Map<String, Object> settings = createSettings(cluster, "transactional.id", topic);
    try (Producer<String, String> producer =
        new TrackedProducer<>(
            settings,
            null,
            null,
            () -> {
              // The commit asks for the context, and then its send does.
              if (isFailing.get()
                  && StackWalker.getInstance()
                      .walk(
                          frames ->
                              frames.anyMatch(frame -> frame.getMethodName().equals("send")))) {
                throw new IllegalStateException("injected failure");
              }
              return context;
            })) {
      producer.initTransactions();
      producer.beginTransaction();
      sendValues(producer, topic, "settlement");
      context.addDependency(row);
      isFailing.set(true);
      assertThatThrownBy(producer::commitTransaction).hasMessage("injected failure");
      isFailing.set(false);

      producer.commitTransaction();
    }

    assertThat(readStoredDependencies()).contains(row);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void commitNeedsNoSerializerThatAcceptsNull(boolean isConfigured) throws Exception {
    String className = NonNullSerializer.class.getName();
    Map<String, Object> settings =
        createSettings(
            cluster,
            "transactional.id",
            topic,
            "key.serializer",
            className,
            "value.serializer",
            className);
    Serializer<String> serializer = isConfigured ? null : new NonNullSerializer();
    try (Producer<String, String> producer =
        new TrackedProducer<>(settings, serializer, serializer, () -> context)) {
      producer.initTransactions();
      producer.beginTransaction();
      sendValues(producer, topic, "settlement");
      context.addDependency(row);

      producer.commitTransaction();
    }

    assertThat(readStoredDependencies()).contains(row);
    backup.takeCut();
    assertThat(listValues(backup, topic)).containsExactly("settlement");
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void recordInADeserializationErrorIsADependency(String protocol) throws Exception {
    sendUntracked("not an integer");
    try (Consumer<String, String> consumer =
        createConsumer(
            context,
            "group.id",
            topic,
            "group.protocol",
            protocol,
            "value.deserializer",
            IntegerDeserializer.class.getName())) {
      consumer.assign(List.of(partition));

      assertThatThrownBy(() -> consumer.poll(Duration.ofMinutes(2)))
          .isInstanceOf(RecordDeserializationException.class);
    }

    assertThat(context.getToken().dependencies()).containsExactly(createEnd(1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"position", "position after a reset", "offsetsForTimes", "currentLag"})
  void offsetQueryAddsTheRecordsThatItReveals(String method) throws Exception {
    sendUntracked("a");
    try (Consumer<String, String> consumer =
        createConsumer(context, "group.id", topic, "auto.offset.reset", "latest")) {
      consumer.assign(List.of(partition));
      switch (method) {
        case "position" -> {
          consumer.seekToEnd(List.of(partition));
          assertThat(consumer.position(partition)).isOne();
        }
        case "position after a reset" -> assertThat(consumer.position(partition)).isOne();
        case "offsetsForTimes" ->
            assertThat(consumer.offsetsForTimes(Map.of(partition, 0L)).get(partition).offset())
                .isZero();
        default -> {
          consumer.seek(partition, 0);
          consumer.pause(List.of(partition));
          waitUntil(
              "the lag is known",
              () ->
                  consumer.poll(Duration.ofMillis(20)).isEmpty()
                      && consumer.currentLag(partition).isPresent());
        }
      }
    }

    assertThat(context.getToken().dependencies()).containsExactly(createEnd(1));
  }

  @Test
  void positionBeyondTheLogIsNoMissingDependency() throws Exception {
    commitOffset(cluster, topic, topic, 50);
    try (Consumer<String, String> consumer = createConsumer(context, "group.id", topic)) {
      consumer.assign(List.of(partition));
      assertThat(consumer.position(partition)).isEqualTo(50);
      consumer.seek(partition, 70);
      assertThat(consumer.position(partition)).isEqualTo(70);
    }

    assertThat(extendToContext(backup.proposeMarker()).missing()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"committed", "position", "next owner", "idle next owner"})
  void commitOfAnotherConsumerNeedsProposalsThatFollowIt(String reader) throws Exception {
    sendUntracked("a", "b");
    Marker proposed = proposeWithObservation();
    commitOffset(cluster, topic, topic, 1);
    try (Consumer<String, String> consumer = createConsumer(context, "group.id", topic)) {
      consumer.assign(List.of(partition));
      switch (reader) {
        case "committed" -> assertThat(consumer.committed(Set.of(partition))).isNotEmpty();
        case "position" -> assertThat(consumer.position(partition)).isOne();
        case "next owner" -> {
          assertThat(pollRecord(consumer).offset()).isOne();
          consumer.commitSync();
        }
        default -> consumer.commitSync(Map.of(partition, new OffsetAndMetadata(1)));
      }
    }

    MarkerExtension early = extendToContext(proposed);
    MarkerExtension repeated = extendToContext(proposeWithObservation());

    assertThat(early.needsNewProposals()).isTrue();
    assertThat(early.unverifiable()).hasSize(1);
    assertThat(repeated.needsNewProposals()).isFalse();
    assertThat(repeated.unverifiable()).isEmpty();
    backup.shipCut(repeated.marker());
    assertThat(getGroupOffset(backup, topic, topic)).isEqualTo(reader.equals("next owner") ? 2 : 1);
  }

  @Test
  void memberThatRegainsAPartitionNeedsTheCommitsOfItsLastOwner() throws Exception {
    sendUntracked("a");
    try (Consumer<String, String> consumer = createConsumer(context, "group.id", topic)) {
      consumer.subscribe(List.of(topic));
      assertThat(pollRecord(consumer).offset()).isZero();
      consumer.unsubscribe();
      sendUntracked("b", "c");
      Marker proposed = proposeWithObservation();
      waitUntil(
          "the member has left, so that the group accepts another commit",
          () -> {
            try {
              commitOffset(cluster, topic, topic, 2);
              return true;
            } catch (ExecutionException e) {
              assertThat(e).hasCauseInstanceOf(UnknownMemberIdException.class);
              return false;
            }
          });

      consumer.subscribe(List.of(topic));
      assertThat(pollRecord(consumer).offset()).isEqualTo(2);
      consumer.commitSync();

      assertThat(extendToContext(proposed).needsNewProposals()).isTrue();
    }
  }

  @Test
  void ownersLaterCommitsNeedNoNewProposals() throws Exception {
    sendUntracked("a", "b");
    commitOffset(cluster, topic, topic, 1);
    Marker proposed = proposeWithObservation();
    commitOffset(cluster, topic, topic, 1);
    try (Consumer<String, String> consumer = createConsumer(context, "group.id", topic)) {
      consumer.assign(List.of(partition));
      assertThat(pollRecord(consumer).offset()).isOne();
      consumer.commitSync();
    }

    MarkerExtension extension = extendToContext(proposed);

    assertThat(extension.needsNewProposals()).isFalse();
    assertThat(extension.unverifiable()).isEmpty();
    backup.shipCut(extension.marker());
    assertThat(getGroupOffset(backup, topic, topic)).isEqualTo(2);
  }

  private Marker proposeWithObservation() throws IOException {
    Position observedEnds = backup.getSource().observeEnds();
    return backup.getSource().includeObservedEnds(backup.proposeMarker(), observedEnds);
  }

  private MarkerExtension extendToContext(Marker proposed) throws IOException {
    return backup.extendMarker(proposed, context.getToken().dependencies());
  }

  private List<ExternalDependency> readStoredDependencies() throws IOException {
    return backup.readTokens(backup.getMarker(), backup.proposeMarker()).dependencies;
  }

  private PositionDependency createEnd(long offset) {
    return new PositionDependency(streamId, KafkaDependencies.LOG_HISTORY, offset);
  }

  private void sendUntracked(String... values) throws Exception {
    try (Producer<String, String> producer = createProducer(cluster)) {
      sendValues(producer, topic, values);
    }
  }

  private Producer<String, String> createTrackedProducer(DependencyContext writer) {
    return new TrackedProducer<>(createSettings(cluster), null, null, () -> writer);
  }

  private TrackedConsumer<String, String> createConsumer(
      DependencyContext reader, String... settings) {
    return new TrackedConsumer<>(createSettings(cluster, settings), null, null, () -> reader);
  }

  /** Returns the first record of the first poll that has one. */
  private static ConsumerRecord<String, String> pollRecord(Consumer<String, String> consumer) {
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    waitUntil(
        "a record is read",
        () -> {
          consumer.poll(Duration.ofMillis(20)).forEach(records::add);
          return !records.isEmpty();
        });
    return records.getFirst();
  }
}

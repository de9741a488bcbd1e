package io.crosscut.kafka;

import static io.crosscut.kafka.KafkaClients.changeSetting;
import static io.crosscut.kafka.KafkaClients.commitOffset;
import static io.crosscut.kafka.KafkaClients.createProducer;
import static io.crosscut.kafka.KafkaClients.createSettings;
import static io.crosscut.kafka.KafkaClients.createTopic;
import static io.crosscut.kafka.KafkaClients.deleteRecords;
import static io.crosscut.kafka.KafkaClients.readRecords;
import static io.crosscut.kafka.KafkaClients.readSetting;
import static io.crosscut.kafka.KafkaClients.readValues;
import static io.crosscut.kafka.KafkaClients.sendValues;
import static io.crosscut.kafka.KafkaClients.waitUntil;
import static io.crosscut.kafka.restore.CutContents.getGroupOffset;
import static io.crosscut.kafka.restore.CutContents.listValues;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.external.CutClosure;
import io.crosscut.connector.external.CutClosure.MarkerExtension;
import io.crosscut.connector.external.WaitSupport.Presence;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.externalclient.ObservationTimes;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.kafka.cut.CutCodec;
import io.crosscut.kafka.cut.CutCoverage;
import io.crosscut.kafka.cut.CutState;
import io.crosscut.kafka.cut.LeaderHistory;
import io.crosscut.kafka.cut.LogPrefix;
import io.crosscut.kafka.cut.PartitionId;
import io.crosscut.kafka.cut.TopicHistory;
import io.crosscut.kafka.source.KafkaSource;
import io.crosscut.kafkaclient.KafkaDependencies;
import io.crosscut.kafkaclient.TrackedConsumer;
import io.crosscut.kafkaclient.TrackedProducer;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.servers.kafka.KafkaCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(600)
class KafkaSourceTest {
  private static final ExternalDependency ROW = new PositionDependency(42, 1, 1000);

  @TempDir Path directory;
  private final DependencyContext context = new DependencyContext();
  private KafkaCluster cluster;
  private String topic;
  private long streamId;
  private TestBackup backup;
  private Producer<String, String> producer;

  @BeforeEach
  void seedTopic() throws IOException {
    cluster = SharedClusters.getProduction();
    topic = createTopic(cluster, 1);
    streamId = KafkaDependencies.computeStreamId(cluster.getClusterId(), topic, 0);
    backup = new TestBackup(directory, cluster, topic);
    backup.seedSource();
    producer = new TrackedProducer<>(createSettings(cluster), null, null, () -> context);
  }

  @AfterEach
  void closeClients() {
    producer.close();
    backup.close();
  }

  @Test
  void recordCarriesTheTokenAndItsPositionReplacesIt() throws Exception {
    context.addDependency(ROW);
    ProducerRecord<String, String> record = new ProducerRecord<>(topic, "tracked");
    record.headers().add(KafkaDependencies.TOKEN_HEADER, "forwarded".getBytes(UTF_8));
    producer.send(record).get();
    try (Producer<String, String> plain = createProducer(cluster, "compression.type", "gzip")) {
      sendValues(plain, topic, "no token");
      plain.send(record).get();
    }

    TestBackup.Tokens tokens = backup.readTokens(backup.getMarker(), backup.proposeMarker());

    assertThat(tokens.dependencies).containsExactly(ROW);
    assertThat(tokens.untrackedCount).isEqualTo(2);
    assertThat(context.getToken().dependencies())
        .containsExactly(new PositionDependency(streamId, 0, 1));
    assertThat(backup.getSource().listStreamIds()).contains(streamId);
  }

  @Test
  void extensionStopsAtTheDependencyAndReportsFalseOnes() throws Exception {
    Marker proposed = backup.proposeMarker();
    sendValues(producer, topic, "required");
    ExternalDependency required = context.getToken().dependencies().getFirst();
    sendValues(producer, topic, "later");
    List<ExternalDependency> invented =
        List.of(new PositionDependency(streamId, 1, 3), new ItemDependency(streamId, "text"));

    CutClosure.MarkerExtension extension =
        backup.extendMarker(proposed, List.of(required, invented.get(0), invented.get(1)));
    backup.shipCut(extension.marker());

    assertThat(listValues(backup, topic)).containsExactly("required");
    assertThat(extension.missing()).isEqualTo(invented);
    assertThat(backup.extendMarker(extension.marker(), invented).marker())
        .isEqualTo(extension.marker());
  }

  @Test
  void cutHasTheOffsetCommitsBeforeItsObservationAndNoLaterOne() throws Exception {
    sendValues(producer, topic, "a", "b", "c");
    for (long offset : List.of(2L, 1L)) {
      commitOffset(cluster, topic, topic, offset);
      Position observedEnds = backup.callSource(backup.getSource()::observeEnds);
      // Another source can have proposed its marker before this commit's effects.
      commitOffset(cluster, topic, topic, 3);
      backup.replaceAgent();

      Marker proposed = backup.proposeMarker();
      backup.shipCut(
          backup.callSource(() -> backup.getSource().includeObservedEnds(proposed, observedEnds)));

      assertThat(getGroupOffset(backup, topic, topic)).isEqualTo(offset);
    }
  }

  @Test
  void offsetCommitEntersTheCutAfterTheOneThatSawIt() throws Exception {
    sendValues(producer, topic, "a", "b");
    commitOffset(cluster, topic, topic, 2);

    backup.takeCut();
    assertThat(getGroupOffset(backup, topic, topic)).isEqualTo(-1);
    backup.replaceAgent();
    backup.takeCut();
    assertThat(getGroupOffset(backup, topic, topic)).isEqualTo(2);

    commitOffset(cluster, topic, topic, 1);
    backup.takeCut();
    backup.takeCut();
    assertThat(getGroupOffset(backup, topic, topic)).as("after a rewind").isEqualTo(1);

    try (Admin admin = cluster.createAdmin()) {
      admin.deleteConsumerGroups(List.of(topic)).all().get();
    }
    backup.takeCut();
    backup.takeCut();
    assertThat(getGroupOffset(backup, topic, topic)).as("after a deletion").isEqualTo(-1);
  }

  @Test
  void writeAfterALowerOffsetCommitIsUntrackedUntilTheCutHasThatCommit() throws Exception {
    sendValues(producer, topic, "a", "b");
    commitOffset(cluster, topic, topic, 2);
    backup.takeCut();
    backup.takeCut();
    long streamId = context.getToken().dependencies().getFirst().streamId();
    // The second is the token of a process that has made both commits.
    List<ExternalDependency> commits =
        List.of(
            new PositionDependency(streamId, KafkaDependencies.computeGroupHistory(topic), 1),
            new PositionDependency(streamId, KafkaDependencies.computeGroupHistory(topic), 2));
    Marker proposed = backup.proposeMarker();
    assertThat(backup.extendMarker(proposed, commits).unverifiable()).isEmpty();

    commitOffset(cluster, topic, topic, 1);
    assertThat(backup.extendMarker(proposed, commits).unverifiable()).isEqualTo(commits);

    backup.takeCut();
    backup.takeCut();
    assertThat(backup.extendMarker(backup.proposeMarker(), commits).unverifiable()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void writeAfterAnOffsetCommitIncludesOnlyThatCommit(String protocol) throws Exception {
    sendValues(producer, topic, "a");
    Marker proposed = backup.proposeMarker();
    commitOffset(cluster, "other-" + topic, topic, 1);
    DependencyContext reader = new DependencyContext();
    try (TrackedConsumer<String, String> consumer =
        new TrackedConsumer<>(
            createSettings(cluster, "group.id", topic, "group.protocol", protocol),
            null,
            null,
            () -> reader)) {
      consumer.assign(List.of(new TopicPartition(topic, 0)));
      List<ConsumerRecord<String, String>> records = new ArrayList<>();
      waitUntil(
          "the record is read",
          () -> {
            consumer.poll(Duration.ofMillis(20)).forEach(records::add);
            return !records.isEmpty();
          });
      // The two observation times can be in different seconds.
      assertThat(reader.getToken().dependencies()).isEqualTo(context.getToken().dependencies());
      assertThat(reader.getToken().isComplete()).isEqualTo(context.getToken().isComplete());
      assertThat(reader.getToken().carriedDependencies())
          .filteredOn(dependency -> !ObservationTimes.isTime(dependency))
          .containsExactlyElementsOf(
              context.getToken().carriedDependencies().stream()
                  .filter(dependency -> !ObservationTimes.isTime(dependency))
                  .toList());
      assertThat(reader.getToken())
          .isEqualTo(consumer.createContext(records.getFirst()).getToken());
      consumer.commitSync();
    }

    backup.shipCut(backup.extendMarker(proposed, reader.getToken().dependencies()).marker());

    assertThat(getGroupOffset(backup, topic, topic)).isEqualTo(1);
    assertThat(getGroupOffset(backup, "other-" + topic, topic)).isEqualTo(-1);
  }

  /**
   * {@link KafkaFailoverTest} causes such a loss, and checks a write that follows it at once. Here
   * the marker dates it a minute back, and a consumer gets a record with an earlier timestamp.
   */
  @Test
  void lateWriteThatDependsOnAReusedOffsetIsNotTracked() throws Exception {
    long lostAtMs = System.currentTimeMillis() - 60_000;
    producer.send(new ProducerRecord<>(topic, 0, lostAtMs - 1000, "key", "reused")).get();
    DependencyContext reader = new DependencyContext();
    try (TrackedConsumer<String, String> consumer =
        new TrackedConsumer<>(createSettings(cluster), null, null, () -> reader)) {
      consumer.assign(List.of(new TopicPartition(topic, 0)));
      consumer.seek(new TopicPartition(topic, 0), 0);
      waitUntil("the record is read", () -> !consumer.poll(Duration.ofMillis(20)).isEmpty());
    }
    DependencyContext receiver = new DependencyContext();
    receiver.importToken(reader.exportToken());
    List<ExternalDependency> lost = receiver.startWrite().getToken().dependencies();
    List<ExternalDependency> reused = context.startWrite().getToken().dependencies();
    assertThat(reused).as("token of the producer").anyMatch(ObservationTimes::isTime);
    Marker proposed = backup.proposeMarker();
    CutState state = CutCodec.decodeMarker(proposed);
    List<CutState.Partition> partitions =
        state.partitions().stream()
            .map(
                partition ->
                    new CutState.Partition(
                        partition.id(),
                        partition.prefix(),
                        partition.startOffset(),
                        partition.nextStartOffset(),
                        partition.offsetsByGroup(),
                        partition
                            .leaders()
                            .addLeader(
                                partition.leaders().brokerId(),
                                partition.leaders().epoch() + 2,
                                false,
                                0,
                                lostAtMs)))
            .toList();
    Marker afterLoss =
        CutCodec.encodeMarker(
            proposed.epoch(),
            new CutState(state.clusterId(), state.topics(), partitions, state.offsetsLogs()),
            proposed.positions().size());

    MarkerExtension extension =
        backup.callSource(() -> backup.getSource().extendMarker(afterLoss, lost));

    assertThat(Stream.concat(extension.missing().stream(), extension.unverifiable().stream()))
        .as("dependencies that are missing or untracked")
        .containsExactlyElementsOf(reader.getToken().dependencies());
    assertThat(backup.callSource(() -> backup.getSource().extendMarker(afterLoss, reused)))
        .isEqualTo(new MarkerExtension(afterLoss, List.of()));
    assertThat(lost)
        .extracting(new CutCoverage(state)::findDependency)
        .containsOnly(Presence.PRESENT);
  }

  @Test
  void partitionThatFollowsTheProposalIsListedAndIncluded() throws Exception {
    long addedStreamId = KafkaDependencies.computeStreamId(cluster.getClusterId(), topic, 1);
    KafkaConfig config = TestBackup.createConfig(cluster, null, topic);
    try (KafkaSource source = new KafkaSource(() -> config)) {
      Marker previous = backup.getMarker();
      long epoch = previous.epoch() + 1;
      Marker proposed =
          KafkaClients.callBrokers(() -> source.placeMarkers(epoch, epoch, previous)).getFirst();
      try (Admin admin = cluster.createAdmin();
          Producer<String, String> plain = createProducer(cluster)) {
        admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(2))).all().get();
        plain.send(new ProducerRecord<>(topic, 1, "key", "added")).get();
      }

      assertThat(KafkaClients.callBrokers(source::refreshStreamIds)).contains(addedStreamId);
      List<ExternalDependency> required =
          List.of(new PositionDependency(addedStreamId, KafkaDependencies.COMMITTED_HISTORY, 1));
      backup.shipCut(backup.extendMarker(proposed, required).marker());
    }

    assertThat(listValues(backup, topic)).containsExactly("added");
  }

  @Test
  void addedPartitionsAndTopicsAreBackedUpWithoutASeeding() throws Exception {
    String oldTopic = createTopic(cluster, 1);
    sendValues(producer, oldTopic, "expired", "old");
    deleteRecords(cluster, oldTopic, 1);
    commitOffset(cluster, oldTopic, oldTopic, 2);
    backup.takeCut();
    backup.takeCut();
    try (Admin admin = cluster.createAdmin();
        Producer<String, String> plain = createProducer(cluster)) {
      admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(2))).all().get();
      plain.send(new ProducerRecord<>(topic, 1, "key", "added")).get();
    }
    backup.setConfig(TestBackup.createConfig(cluster, null, topic, oldTopic));

    backup.takeCut();

    assertThat(listValues(backup, topic)).containsExactly("added");
    assertThat(listValues(backup, oldTopic)).containsExactly("old");
    assertThat(getGroupOffset(backup, oldTopic, oldTopic)).isEqualTo(2);

    backup.setConfig(
        TestBackup.createConfig(cluster, null, topic, oldTopic, createTopic(cluster, 5)));
    assertThatThrownBy(backup::proposeMarker).hasMessageContaining("max_partitions is 8");
    backup.setConfig(TestBackup.createConfig(cluster, null, topic));
    assertThatThrownBy(backup::proposeMarker).isInstanceOf(SourceTrimmedException.class);
  }

  @Test
  void anyProcessReadsTheSameRecordsAcrossALargeBacklog() throws Exception {
    Marker start = backup.getMarker();
    try (Producer<String, String> bulk = createProducer(cluster, "linger.ms", "5")) {
      for (int index = 0; index < 120_000; index++) {
        var _ = bulk.send(new ProducerRecord<>(topic, Integer.toString(index)));
      }
    }
    backup.takeCut();
    assertThat(listValues(backup, topic)).hasSize(120_000).endsWith("119999");
    ByteBuffer first = backup.callSource(() -> readDelta(start, backup.getMarker()));
    sendValues(producer, topic, "after the marker");
    commitOffset(cluster, topic, topic, 5);
    changeSetting(cluster, topic, "retention.ms", "123456789");

    backup.replaceAgent();

    assertThat(backup.callSource(() -> readDelta(start, backup.getMarker()))).isEqualTo(first);
  }

  @Test
  void retentionTrimsOneCutLaterAndAnUnreadRecordIsAGap() throws Exception {
    sendValues(producer, topic, "expired", "kept");
    backup.takeCut();
    deleteRecords(cluster, topic, 1);
    backup.takeCut();
    assertThat(listValues(backup, topic)).containsExactly("expired", "kept");
    backup.takeCut();
    assertThat(listValues(backup, topic)).containsExactly("kept");

    sendValues(producer, topic, "unread", "last");
    deleteRecords(cluster, topic, 3);

    assertThatThrownBy(backup::takeCut)
        .isInstanceOf(SourceTrimmedException.class)
        .hasMessageContaining("starts at offset 3");
  }

  @Test
  void seedingSkipsWhatExpiresMeanwhile() throws Exception {
    sendValues(producer, topic, "expired", "kept");
    SourceSnapshot snapshot = backup.callSource(backup.getSource()::openSnapshot);
    deleteRecords(cluster, topic, 1);
    sendValues(producer, topic, "after the snapshot");

    backup.readSnapshot(snapshot);
    assertThat(listValues(backup, topic)).containsExactly("kept");
    backup.takeCut();
    assertThat(listValues(backup, topic)).containsExactly("kept", "after the snapshot");
  }

  @Test
  void compactionOfAnUnreadRecordIsAGapAndASeedingKeepsTheOffsets() throws Exception {
    changeSetting(cluster, topic, "cleanup.policy", "compact");
    changeSetting(cluster, topic, "min.cleanable.dirty.ratio", "0.0");
    changeSetting(cluster, topic, "segment.ms", "1");
    waitUntil(
        "the first record is compacted",
        () -> {
          sendValues(producer, topic, "value");
          return readRecords(cluster, topic, 0).getFirst().offset() > 0;
        });
    changeSetting(cluster, topic, "min.compaction.lag.ms", "3600000");

    assertThatThrownBy(backup::takeCut)
        .isInstanceOf(SourceTrimmedException.class)
        .hasMessageContaining("min.compaction.lag.ms");

    List<String> before = readValues(cluster, topic);
    backup.seedSource();
    backup.takeCut();
    List<String> after = readValues(cluster, topic);
    backup.restoreCut(null);
    // A pass of the cleaner can still be running.
    assertThat(readValues(SharedClusters.getDestination(), topic))
        .isSubsetOf(before)
        .containsAll(after);
    waitUntil(
        "the settings are applied",
        () ->
            readSetting(SharedClusters.getDestination(), topic, "cleanup.policy")
                .equals("compact"));
  }

  @Test
  void deletedTopicNeedsASeedingAndItsPositionsAreNoLoss() throws Exception {
    sendValues(producer, topic, "a", "b", "c");
    backup.takeCut();
    List<ExternalDependency> deleted = context.getToken().dependencies();
    long deletedAtMs = System.currentTimeMillis();
    KafkaClients.deleteTopic(cluster, topic);
    assertThatThrownBy(backup::proposeMarker)
        .isInstanceOf(SourceTrimmedException.class)
        .hasMessageEndingWith("was deleted");
    backup.seedSuccessor();
    backup.takeCut();
    assertThat(listValues(backup, topic)).isEmpty();

    cluster.createTopic(topic, 1, Map.of());
    try (Producer<String, String> plain = createProducer(cluster)) {
      sendValues(plain, topic, "new history");
    }
    backup.replaceAgent();
    backup.takeCut();

    assertThat(listValues(backup, topic)).containsExactly("new history");
    ExternalDependency created = new PositionDependency(streamId, 0, 1);
    assertThat(backup.extendMarker(backup.getMarker(), List.of(created, deleted.getFirst())))
        .isEqualTo(new MarkerExtension(backup.getMarker(), List.of(), deleted));
    assertThat(
            new CutCoverage(CutCodec.decodeMarker(backup.getMarker()))
                .findPossibleLossMs(created)
                .orElseThrow())
        .as("time before which a wait cannot confirm that offset")
        .isGreaterThanOrEqualTo(deletedAtMs);
  }

  @Test
  void positionThatNoDeletedTopicExplainsIsMissing() throws Exception {
    Marker proposed = backup.proposeMarker();
    CutState state = CutCodec.decodeMarker(proposed);
    long deletedAtMs = System.currentTimeMillis() - 3_600_000;
    TopicHistory history =
        new TopicHistory(
            1, new TreeMap<>(Map.of(topic, new TopicHistory.Deletion(deletedAtMs, 5))));
    List<CutState.Partition> partitions = new ArrayList<>(state.partitions());
    partitions.replaceAll(
        each ->
            new CutState.Partition(
                each.id(),
                each.prefix(),
                each.startOffset(),
                each.nextStartOffset(),
                each.offsetsByGroup(),
                new LeaderHistory(
                    each.leaders().brokerId(), each.leaders().epoch(), 0, deletedAtMs - 60_000)));
    Marker withoutElection = encodeWithHistory(state, history);
    Marker marker =
        encodeWithHistory(
            new CutState(state.clusterId(), state.topics(), partitions, state.offsetsLogs()),
            history);
    ExternalDependency belowEnd = new PositionDependency(streamId, 0, 5);
    ExternalDependency aboveEnd = new PositionDependency(streamId, 1, 6);
    ExternalDependency oldTime =
        ObservationTimes.createTime(
            KafkaDependencies.computeTimeStreamId(state.clusterId(), topic), deletedAtMs);

    assertThat(
            backup.callSource(
                () -> backup.getSource().extendMarker(withoutElection, List.of(aboveEnd))))
        .as("a carried position that no marker had, without an election")
        .isEqualTo(new MarkerExtension(withoutElection, List.of(), List.of(aboveEnd)));
    assertThat(
            backup.callSource(
                () -> backup.getSource().extendMarker(marker, List.of(belowEnd, aboveEnd))))
        .isEqualTo(new MarkerExtension(marker, List.of(aboveEnd), List.of(belowEnd)));
    assertThat(
            backup.callSource(
                () -> backup.getSource().extendMarker(marker, List.of(aboveEnd, oldTime))))
        .isEqualTo(new MarkerExtension(marker, List.of(), List.of(aboveEnd)));
  }

  @Test
  void recreatedTopicHasDivergedOnlyIfTheClusterHasLostOtherData() throws Exception {
    String otherTopic = createTopic(cluster, 1);
    sendValues(producer, otherTopic, "kept");
    backup.setConfig(TestBackup.createConfig(cluster, null, topic, otherTopic));
    backup.seedSource();
    CutState state = CutCodec.decodeMarker(backup.getMarker());
    assertThat(state.history().metadataOffset()).isPositive();
    KafkaClients.deleteTopic(cluster, topic);
    cluster.createTopic(topic, 1, Map.of());
    sendValues(producer, topic, "new history");
    assertThatThrownBy(backup::proposeMarker)
        .isInstanceOf(SourceTrimmedException.class)
        .hasMessageContaining("deleted and created again");

    Marker withLaterMetadata =
        encodeWithHistory(state, new TopicHistory(Long.MAX_VALUE, new TreeMap<>()));
    assertThatThrownBy(() -> verifyMarker(withLaterMetadata))
        .isInstanceOf(SourceDivergedException.class)
        .hasMessageContaining("controllers have old disks");
    Marker ofEarlierRelease = encodeWithHistory(state, TopicHistory.UNKNOWN);
    assertThatThrownBy(() -> verifyMarker(ofEarlierRelease))
        .isInstanceOf(SourceDivergedException.class)
        .hasMessageContaining("cannot show whether it was deleted or lost");
    List<CutState.Partition> partitions = new ArrayList<>(state.partitions());
    partitions.replaceAll(
        each ->
            each.id().topic().equals(otherTopic)
                ? new CutState.Partition(
                    each.id(), LogPrefix.createAt(2), 0, 0, new TreeMap<>(), each.leaders())
                : each);
    Marker withLostRecord =
        CutCodec.encodeMarker(
            1,
            new CutState(state.clusterId(), state.topics(), partitions, List.of())
                .withHistory(state.history()),
            8);
    assertThatThrownBy(() -> verifyMarker(withLostRecord))
        .isInstanceOf(SourceDivergedException.class)
        .hasMessageContaining("has lost replicated records");
  }

  @Test
  void anotherClusterHasDiverged() throws Exception {
    backup.setConfig(TestBackup.createConfig(SharedClusters.getDestination(), null, topic));
    assertThatThrownBy(backup::replaceAgent)
        .isInstanceOf(SourceDivergedException.class)
        .hasMessageContaining("the backup is of cluster " + cluster.getClusterId());
  }

  /** A cluster with old disks can reach a marker's offset again in the same leader epoch. */
  @Test
  void otherRecordAtTheSameOffsetAndLeaderEpochHasDiverged() throws Exception {
    sendValues(producer, topic, "record");
    CutState state = CutCodec.decodeMarker(backup.proposeMarker());
    LogPrefix prefix = state.partitions().getLast().prefix();
    CutState.Partition lost =
        new CutState.Partition(
            new PartitionId(topic, 0),
            new LogPrefix(1, prefix.leaderEpoch(), prefix.checksum() + 1, List.of()),
            0,
            0,
            new TreeMap<>(),
            LeaderHistory.UNKNOWN);
    Marker marker =
        CutCodec.encodeMarker(
            1, new CutState(state.clusterId(), state.topics(), List.of(lost), List.of()), 1);

    backup.getSource().reconnect();

    assertThatThrownBy(() -> backup.callSource(() -> backup.getSource().placeMarkers(2, 2, marker)))
        .isInstanceOf(SourceDivergedException.class)
        .hasMessageContaining("has another record at offset 0");
  }

  @Test
  void transactionalProducerNamesTheMissingTopic() throws Exception {
    TestBackup.deleteSharedTopic();
    try (Producer<String, String> transactional =
        new TrackedProducer<>(
            createSettings(
                SharedClusters.getDestination(),
                "transactional.id",
                topic,
                "max.block.ms",
                "500"))) {
      waitUntil(
          "the coordinator answers",
          () -> {
            try {
              transactional.initTransactions();
              throw new AssertionError("initTransactions has succeeded without the topic");
            } catch (KafkaException e) {
              return e.getMessage().contains("needs the topic crosscut-commit-tokens");
            }
          });
    }
  }

  @Test
  @KnownBug(ids = "KB1023", failure = "needs the topic crosscut-commit-tokens")
  void transactionalProducerStartsWithoutTheTopic() throws Exception {
    TestBackup.deleteSharedTopic();
    try (Producer<String, String> transactional =
        new TrackedProducer<>(
            createSettings(
                SharedClusters.getDestination(),
                "transactional.id",
                topic,
                "max.block.ms",
                "500"))) {
      waitUntil(
          "the coordinator answers",
          () -> {
            try {
              transactional.initTransactions();
              return true;
            } catch (KafkaException e) {
              assertThat(e.getMessage()).doesNotContain("needs the topic");
              return false;
            }
          });
    }
  }

  private static Marker encodeWithHistory(CutState state, TopicHistory history) throws IOException {
    return CutCodec.encodeMarker(1, state.withHistory(history), 8);
  }

  private void verifyMarker(Marker marker) throws IOException {
    backup.callSource(
        () -> {
          backup.getSource().verifyMarker(marker);
          return null;
        });
  }

  private ByteBuffer readDelta(Marker start, Marker end) throws IOException {
    Map<Integer, ByteWriter> bytesByStream = new TreeMap<>();
    RecordSink sink =
        (streamIndex, bytes, offset, length) ->
            bytesByStream
                .computeIfAbsent(streamIndex, _ -> new ByteWriter())
                .writeBytes(bytes, offset, length);
    SourceCursor cursor = backup.getSource().openCursor(start);
    while (!cursor.readToMarker(end, 100_000, sink)) {}
    ByteWriter all = new ByteWriter();
    bytesByStream.values().forEach(stream -> all.writeSized(stream.asByteBuffer()));
    return all.asByteBuffer();
  }
}

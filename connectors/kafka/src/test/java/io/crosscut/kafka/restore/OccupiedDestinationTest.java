package io.crosscut.kafka.restore;

import static io.crosscut.kafka.KafkaClients.commitOffset;
import static io.crosscut.kafka.KafkaClients.createProducer;
import static io.crosscut.kafka.KafkaClients.createTopic;
import static io.crosscut.kafka.KafkaClients.deleteTopic;
import static io.crosscut.kafka.KafkaClients.readValues;
import static io.crosscut.kafka.KafkaClients.sendValues;
import static io.crosscut.kafka.KafkaClients.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.restore.StagedSource;
import io.crosscut.kafka.KafkaConfig;
import io.crosscut.kafka.SharedClusters;
import io.crosscut.kafka.TestBackup;
import io.crosscut.kafka.broker.BrokerConnections.Call;
import io.crosscut.kafka.broker.ClusterClient;
import io.crosscut.platform.codec.Json;
import io.crosscut.servers.kafka.KafkaCluster;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.StreamsGroupHeartbeatRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.StreamsGroupHeartbeatRequest;
import org.apache.kafka.common.requests.StreamsGroupHeartbeatResponse;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** Applications use the destination, and a restore must refuse it before its first write. */
@Timeout(600)
class OccupiedDestinationTest {
  private static final String INCOMPLETE_TOPIC = KafkaRestore.getIncompleteTopic("bus");

  @TempDir Path directory;
  private KafkaCluster destination;
  private KafkaConfig table;
  private String topic;
  private TestBackup backup;

  @BeforeEach
  void takeCut() throws Exception {
    KafkaCluster production = SharedClusters.getProduction();
    destination = SharedClusters.getDestination();
    table = TestBackup.createConfig(destination, null);
    topic = createTopic(production, 1);
    try (Producer<String, String> producer = createProducer(production)) {
      sendValues(producer, topic, "restored");
    }
    commitOffset(production, topic, topic, 1);
    backup = new TestBackup(directory, production, topic);
    backup.seedSource();
  }

  @AfterEach
  void closeBackup() {
    backup.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void abandonedLoadKeepsATopicThatReplacedItsOwn(boolean isIdRecorded) throws Exception {
    interruptLoad(isIdRecorded);
    deleteTopic(destination, topic);
    destination.createTopic(topic, 1, Map.of());

    requireRefusalKeepsLiveRecord("a client has created topic " + topic);
  }

  @Test
  void abandonedLoadKeepsItsOwnTopicOnceTheOperatorHasReleasedIt() throws Exception {
    interruptLoad(/* isIdRecorded= */ true);
    deleteTopic(destination, INCOMPLETE_TOPIC);

    requireRefusalKeepsLiveRecord("applications may use the unfinished topic " + topic);
    assertThat(listTopics()).doesNotContain(INCOMPLETE_TOPIC);
  }

  @Test
  void loadThatHasNotRecordedTheIdOfItsTopicIsResumed() throws Exception {
    interruptLoad(/* isIdRecorded= */ false);

    backup.loadInto(table, backup);

    assertThat(readValues(destination, topic)).containsExactly("0=restored");
  }

  @Test
  void streamsGroupWithAMemberIsRefused() throws Exception {
    // This creates the destination's log of group offsets.
    String input = createTopic(destination, 1);
    commitOffset(destination, input, input, 0);
    StreamsGroupHeartbeatRequestData join =
        new StreamsGroupHeartbeatRequestData()
            .setGroupId(topic)
            .setMemberId(Uuid.randomUuid().toString())
            .setProcessId("process")
            .setRebalanceTimeoutMs(600_000)
            .setActiveTasks(List.of())
            .setStandbyTasks(List.of())
            .setWarmupTasks(List.of())
            .setTopology(
                new StreamsGroupHeartbeatRequestData.Topology()
                    .setSubtopologies(
                        List.of(
                            new StreamsGroupHeartbeatRequestData.Subtopology()
                                .setSubtopologyId("0")
                                .setSourceTopics(List.of(topic)))));
    TestBackup.deleteSharedTopic();
    try (ClusterClient client = new ClusterClient(table)) {
      Node broker = client.refreshLayout(List.of()).brokersById().get(0);
      List<Call> calls = List.of(new Call(broker, new StreamsGroupHeartbeatRequest.Builder(join)));
      waitUntil(
          "the member has joined",
          () ->
              client
                      .getConnections()
                      .sendToAny(calls, StreamsGroupHeartbeatResponse.class, Duration.ofMinutes(1))
                      .data()
                      .errorCode()
                  == Errors.NONE.code());
    }

    assertThatThrownBy(() -> backup.loadInto(table, backup))
        .hasMessageContaining("group " + topic + " has members");
    assertThat(listTopics()).doesNotContain(topic, INCOMPLETE_TOPIC);
  }

  private void requireRefusalKeepsLiveRecord(String expectedMessage) throws Exception {
    try (Producer<String, String> producer = createProducer(destination)) {
      sendValues(producer, topic, "live");
    }

    assertThatThrownBy(() -> backup.loadInto(table, backup)).hasMessageContaining(expectedMessage);

    assertThat(readValues(destination, topic)).containsExactly("0=live");
  }

  /** Without the id, the progress file is that of an earlier release, or of an early crash. */
  private void interruptLoad(boolean isIdRecorded) throws Exception {
    TestBackup.deleteSharedTopic();
    StagedSource failing =
        (StagedSource)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {StagedSource.class},
                (_, method, arguments) -> {
                  // Stream 1 is the partition of the topic.
                  if (arguments != null && arguments[0].equals(1)) {
                    throw new IOException("injected failure");
                  }
                  return method.invoke(backup, arguments);
                });
    assertThatThrownBy(() -> backup.loadInto(table, failing))
        .hasMessageContaining("injected failure");
    waitUntil("the broker lists the topic", () -> listTopics().contains(topic));
    if (!isIdRecorded) {
      Path file = directory.resolve("bus.load/progress.json");
      ObjectNode progress = (ObjectNode) Json.MAPPER.readTree(Files.readString(file));
      Files.writeString(
          file, progress.without(List.of("unfinished_topic_id", "warnings_by_topic")).toString());
    }
  }

  private Set<String> listTopics() throws Exception {
    try (Admin admin = destination.createAdmin()) {
      return admin.listTopics().names().get();
    }
  }
}

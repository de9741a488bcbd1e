package io.crosscut.externaltests;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.platform.ResourceStack;
import io.crosscut.platform.codec.Json;
import io.crosscut.servers.ServerProcess;
import io.crosscut.servers.kafka.KafkaCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Backs up a busy topic, and judges its restore with Kafka's verifiable producer and consumer. */
class KafkaBackupTest {
  private static final String TOPIC = "payments";
  private static final int PARTITION_COUNT = 4;

  /** A message, as both tools print it. */
  private record Message(int partition, long offset, String key, String value) {
    static Message fromEvent(JsonNode event) {
      return new Message(
          event.get("partition").asInt(),
          event.get("offset").asLong(),
          event.get("key").asString(),
          event.get("value").asString());
    }
  }

  @TempDir Path directory;
  private final ResourceStack resources = new ResourceStack();
  private KafkaCluster production;
  private KafkaCluster destination;
  private BackupCluster backup;

  @AfterEach
  void stopProcesses() throws IOException {
    resources.close();
  }

  @Test
  void restoreHasEachMessageBelowTheCutOnceAndAtItsOffset() throws Exception {
    production = resources.add(KafkaCluster.startCluster(directory.resolve("production"), 1));
    destination = resources.add(KafkaCluster.startCluster(directory.resolve("destination"), 1));
    production.createTopic(TOPIC, PARTITION_COUNT - 1, Map.of());
    Path producerSettings =
        Files.writeString(
            directory.resolve("producer.properties"),
            "enable.idempotence=true\nretries=1000000\nmetadata.max.age.ms=500\n");
    ServerProcess producer =
        startTool(
            "VerifiableProducer",
            production,
            "--throughput",
            "500",
            "--repeating-keys",
            "100",
            "--command-config",
            producerSettings.toString());
    backup = resources.add(new BackupCluster(directory, formatTable(production), "bus"));
    backup.waitUntil("the topic is busy", () -> !listAcknowledgements().isEmpty());
    backup.startNodes();
    backup.awaitNewCut();

    backup.getAgent("bus").kill();
    try (Admin admin = production.createAdmin()) {
      admin.createPartitions(Map.of(TOPIC, NewPartitions.increaseTo(PARTITION_COUNT))).all().get();
    }
    backup.startAgent("bus");
    backup.awaitNewCut();
    production.getBroker(0).restartBroker();
    JsonNode cut = backup.awaitNewCut();
    producer.sendSignal("TERM");
    assertThat(producer.waitForExit(Duration.ofMinutes(2))).isTrue();
    JsonNode cuts = backup.runJsonCommand("cuts", "list");
    assertThat(cuts.get("breaks")).isEmpty();
    assertThat(cuts.get("restorable")).as("ranges of cuts").hasSize(1);

    requireRefusals();
    production.close();
    assertThat(runRestore(cut.get("epoch"), "--destination", writeDestination(destination)))
        .contains("have the cut");

    assertThat(directory.resolve("restored").toFile().list()).containsExactly("crosscut.toml");
    requireMessagesOfCut(cut);
  }

  private void requireRefusals() {
    assertThatThrownBy(() -> runRestore("latest"))
        .hasMessageContainingAll("exited with code 2", "--destination FILE");
    assertThatThrownBy(() -> runRestore("latest", "--destination", writeDestination(production)))
        .hasMessageContainingAll("exited with code 2", "has a broker of production");
    assertThatThrownBy(
            () -> backup.runCommand("promote", "--output", directory.resolve("promoted")))
        .hasMessageContainingAll("exited with code 2", "--destination FILE");
    assertThat(directory.resolve("restored")).doesNotExist();
  }

  private void requireMessagesOfCut(JsonNode cut) throws Exception {
    JsonNode endOffsets = cut.findParent(TOPIC + "-0");
    long openedAtMs = Instant.parse(cut.get("next_epoch_opened_at").asString()).toEpochMilli();
    Set<Message> expected = new HashSet<>();
    for (JsonNode event : listAcknowledgements()) {
      Message message = Message.fromEvent(event);
      if (message.offset < endOffsets.get(TOPIC + "-" + message.partition).asLong()) {
        expected.add(message);
      } else {
        assertThat(event.get("timestamp").asLong())
            .as("the acknowledgement of %s, which the cut lacks", message)
            .isGreaterThanOrEqualTo(openedAtMs);
      }
    }
    assertThat(expected.stream().map(Message::partition).distinct()).hasSize(PARTITION_COUNT);
    assertThat(countRestoredOffsets()).isEqualTo(expected.size());

    ServerProcess consumer =
        startTool(
            "VerifiableConsumer",
            destination,
            "--group-id",
            "check",
            "--verbose",
            "--max-messages",
            Integer.toString(expected.size()));
    assertThat(consumer.waitForExit(Duration.ofMinutes(2))).isTrue();
    List<Message> consumed =
        readEvents("VerifiableConsumer", "record_data").stream().map(Message::fromEvent).toList();
    assertThat(consumed).hasSameSizeAs(expected).allMatch(expected::remove);
  }

  private long countRestoredOffsets() throws Exception {
    Map<TopicPartition, OffsetSpec> queries = new HashMap<>();
    for (int index = 0; index < PARTITION_COUNT; index++) {
      queries.put(new TopicPartition(TOPIC, index), OffsetSpec.latest());
    }
    try (Admin admin = destination.createAdmin()) {
      return admin.listOffsets(queries).all().get().values().stream()
          .mapToLong(end -> end.offset())
          .sum();
    }
  }

  private String runRestore(Object cut, Object... options) throws IOException {
    Stream<Object> arguments =
        Stream.of(
            "restore", "--cut", cut, "--output", directory.resolve("restored"), "--read-back");
    return backup.runCommand(Stream.concat(arguments, Stream.of(options)).toArray());
  }

  private ServerProcess startTool(String name, KafkaCluster cluster, String... options)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                "org.apache.kafka.tools." + name,
                "--bootstrap-server",
                cluster.getBootstrapServers(),
                "--topic",
                TOPIC));
    command.addAll(List.of(options));
    return resources.add(
        ServerProcess.startServer(
            name, new ProcessBuilder(command), directory.resolve(name + ".log")));
  }

  private List<JsonNode> listAcknowledgements() throws IOException {
    return readEvents("VerifiableProducer", "producer_send_success");
  }

  private List<JsonNode> readEvents(String tool, String eventName) throws IOException {
    return Files.readAllLines(directory.resolve(tool + ".log")).stream()
        .filter(line -> line.contains("\"name\":\"" + eventName + "\"") && line.endsWith("}"))
        .map(Json.MAPPER::readTree)
        .toList();
  }

  private Path writeDestination(KafkaCluster cluster) throws IOException {
    return Files.writeString(directory.resolve("destination.toml"), formatTable(cluster));
  }

  static String formatTable(KafkaCluster cluster) {
    return "[[kafka]]\nname = \"bus\"\nbootstrap_servers = [%s]\ntopics = [\"%s\"]\n"
        .formatted(
            cluster.listAddresses().stream()
                .map(address -> "\"" + address + "\"")
                .collect(joining(", ")),
            TOPIC);
  }
}

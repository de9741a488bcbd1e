package io.crosscut.kafkaclient;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.externalclient.ItemLog;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.knownbugs.KnownBug;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The tests of crosscut-kafka run these clients against brokers. */
class KafkaClientTest {
  @ParameterizedTest
  @ValueSource(strings = {"0", "1"})
  void producerRefusesAcknowledgementsThatAFailoverCanLose(String acks) {
    assertThatThrownBy(() -> new TrackedProducer<>(Map.of("acks", acks)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("needs acks=all");
  }

  @Test
  void applicationsInterceptorsFollowTheTrackingOne() {
    Properties settings = new Properties();
    settings.setProperty("interceptor.classes", "a.First, b.Second");

    assertThat(new ClientTracker(settings, DependencyContext::new).createClientConfigs())
        .containsEntry(
            "interceptor.classes", List.of(TrackingInterceptor.class, "a.First", "b.Second"));
  }

  @Test
  void defaultsOfAPropertiesApply() {
    Properties defaults = new Properties();
    defaults.setProperty("isolation.level", "read_committed");
    defaults.setProperty("max.poll.records", "1");
    Properties settings = new Properties(defaults);
    settings.put("max.poll.records", 2);

    assertThat(new ClientTracker(settings, DependencyContext::new).createClientConfigs())
        .containsEntry("isolation.level", "read_committed")
        .containsEntry("max.poll.records", 2);
  }

  /** KB2841. A commit without offsets needs no broker. */
  @Test
  void eachCommitJournalsTheNewItemsOfItsContext() throws IOException {
    DependencyContext context = new DependencyContext();
    List<List<ItemDependency>> entries = new ArrayList<>();
    ItemLog journal =
        items -> {
          entries.add(items);
          return Optional.of(new PositionDependency(2, 0, entries.size()));
        };
    try (ServerSocket broker = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        TrackedConsumer<String, String> consumer =
            new TrackedConsumer<>(
                Map.of(
                    "bootstrap.servers", "127.0.0.1:" + broker.getLocalPort(),
                    "group.id", "settlement",
                    "enable.auto.commit", "false"),
                new StringDeserializer(),
                new StringDeserializer(),
                () -> context)) {
      List<Runnable> commits =
          List.of(
              consumer::commitSync,
              () -> consumer.commitSync(Duration.ofMinutes(1)),
              () -> consumer.commitSync(Map.of()),
              () -> consumer.commitSync(Map.of(), Duration.ofMinutes(1)),
              consumer::commitAsync,
              () -> consumer.commitAsync(null),
              () -> consumer.commitAsync(Map.of(), null));
      for (Runnable commit : commits) {
        ItemDependency item = new ItemDependency(1, "version " + entries.size());
        context.addItem(item, journal);

        commit.run();
        commit.run();

        assertThat(entries).last().isEqualTo(List.of(item));
      }
      assertThat(entries).hasSameSizeAs(commits);
    }
  }

  /** KB2841. Each of these can commit the offsets of the previous poll. */
  @Test
  @SuppressWarnings("deprecation")
  void callsThatCommitAutomaticallyJournalTheItemsFirst() throws IOException {
    List<Consumer<TrackedConsumer<String, String>>> calls =
        List.of(
            consumer ->
                assertThatThrownBy(() -> consumer.poll(Duration.ZERO))
                    .hasMessageContaining("not subscribed"),
            TrackedConsumer::unsubscribe,
            TrackedConsumer::close,
            consumer -> consumer.close(Duration.ZERO));
    for (Consumer<TrackedConsumer<String, String>> call : calls) {
      assertThat(listJournaledItems(/* isAutomatic= */ true, call)).hasSize(1);
      assertThat(listJournaledItems(/* isAutomatic= */ false, call)).isEmpty();
    }
  }

  @Test
  @KnownBug(ids = "KB2841", failure = "journaled items")
  void closeWithOptionsJournalsTheItemsFirst() throws IOException {
    assertThat(
            listJournaledItems(
                /* isAutomatic= */ true,
                consumer -> consumer.close(CloseOptions.timeout(Duration.ZERO))))
        .as("journaled items")
        .hasSize(1);
  }

  /** Returns what {@code call} journals of a context with one item. */
  private static List<ItemDependency> listJournaledItems(
      boolean isAutomatic, Consumer<TrackedConsumer<String, String>> call) throws IOException {
    DependencyContext context = new DependencyContext();
    List<ItemDependency> journaledItems = new ArrayList<>();
    context.addItem(
        new ItemDependency(1, "version"),
        items -> {
          journaledItems.addAll(items);
          return Optional.empty();
        });
    Properties settings = new Properties();
    settings.setProperty("group.id", "settlement");
    if (!isAutomatic) {
      settings.put("enable.auto.commit", false);
    }
    try (ServerSocket broker = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      settings.setProperty("bootstrap.servers", "127.0.0.1:" + broker.getLocalPort());
      try (TrackedConsumer<String, String> consumer =
          new TrackedConsumer<>(
              settings, new StringDeserializer(), new StringDeserializer(), () -> context)) {
        call.accept(consumer);
        return List.copyOf(journaledItems);
      }
    }
  }

  @Test
  void idsMatchTheDocumentedVectors() {
    assertThat(KafkaDependencies.computeStreamId("cluster", "payments", 3))
        .isEqualTo(0xf75eb6e0a9616970L);
    assertThat(KafkaDependencies.computeGroupHistory("settlement")).isEqualTo(170848535914785L);
  }
}

package io.crosscut.kafkaclient;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.externalclient.DependencyContext;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.common.config.ConfigException;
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

  @Test
  void idsMatchTheDocumentedVectors() {
    assertThat(KafkaDependencies.computeStreamId("cluster", "payments", 3))
        .isEqualTo(0xf75eb6e0a9616970L);
    assertThat(KafkaDependencies.computeGroupHistory("settlement")).isEqualTo(170848535914785L);
  }
}

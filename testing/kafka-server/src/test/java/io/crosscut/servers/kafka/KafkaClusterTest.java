package io.crosscut.servers.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KafkaClusterTest {
  @Test
  void killedBrokerRestartsWithItsData(@TempDir Path directory) throws Exception {
    try (KafkaCluster cluster = KafkaCluster.startCluster(directory, 1);
        Producer<String, String> producer =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", cluster.getBootstrapServers()),
                new StringSerializer(),
                new StringSerializer())) {
      cluster.createTopic("events", 1, Map.of());
      assertThat(producer.send(new ProducerRecord<>("events", "a")).get().offset()).isZero();
      long firstPid = cluster.getBroker(0).getProcess().getPid();

      cluster.getBroker(0).restartBroker();

      assertThat(ProcessHandle.of(firstPid)).isEmpty();
      assertThat(producer.send(new ProducerRecord<>("events", "b")).get().offset()).isEqualTo(1);
    }
  }
}

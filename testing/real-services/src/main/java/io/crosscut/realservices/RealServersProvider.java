package io.crosscut.realservices;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.bench.local.ClusterPlan;
import io.crosscut.bench.services.RealServicesProvider;
import io.crosscut.bench.services.Services;
import io.crosscut.bench.workload.client.ServiceDriver;
import io.crosscut.protocol.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;

/** The entry point of {@code --services real}. */
public final class RealServersProvider implements RealServicesProvider {
  @Override
  public Services startServices(Path directory, ClusterPlan plan)
      throws IOException, InterruptedException {
    return new RealServers(
        directory,
        StreamLayout.fromPlan(plan),
        plan.limits() == null ? 1 : requireNonNullElse(plan.limits().sourceReplicas(), 1));
  }

  @Override
  public ServiceDriver createDriver(ClusterConfig config) throws IOException {
    return new RealDriver(config, readLayout(Sources.fromConfig(config)));
  }

  private static StreamLayout readLayout(Sources sources) throws IOException {
    try (Connection connection =
            DatabaseDriver.createDataSource(sources.database()).getConnection();
        Statement statement = connection.createStatement();
        ResultSet row =
            statement.executeQuery("SELECT shard_count, object_partition_count FROM layout");
        KafkaConsumer<String, byte[]> consumer =
            new KafkaConsumer<>(
                QueueDriver.createConsumerSettings(
                    QueueDriver.createClientSettings(sources.queue().bootstrapServers()), null))) {
      row.next();
      Map<String, Integer> topics = new HashMap<>();
      sources
          .queue()
          .topics()
          .forEach(topic -> topics.put(topic, consumer.partitionsFor(topic).size()));
      return new StreamLayout(row.getInt(1), topics, row.getInt(2));
    } catch (SQLException | KafkaException e) {
      throw new IOException(
          "cannot reach the servers; check with 'crosscut local ps' that they run: "
              + e.getMessage(),
          e);
    }
  }
}

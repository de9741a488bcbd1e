import io.crosscut.s3client.BucketNames;
import io.crosscut.servers.kafka.KafkaCluster;
import io.crosscut.servers.postgres.PostgresCluster;
import io.crosscut.servers.s3.S3Server;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Starts the servers of WrapperLoad, and stops them when DIRECTORY/servers.properties is deleted. */
public final class WrapperServers {
  /** Takes the directory and the number of shards. */
  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    List<PostgresCluster> shards = new CopyOnWriteArrayList<>();
    Properties properties = new Properties();
    try (KafkaCluster kafka = KafkaCluster.startCluster(directory.resolve("kafka"), 1,
            Map.of("log.retention.check.interval.ms", "500", "log.initial.task.delay.ms", "0"));
        S3Server objects = S3Server.startServer(directory.resolve("s3"), false)) {
      Map<String, String> retention =
          Map.of("segment.bytes", "8000000", "retention.bytes", "1000000", "file.delete.delay.ms", "0");
      kafka.createTopic("settlement", 64, retention);
      kafka.createTopic(new BucketNames("receipts").getJournalTopic(), 1, retention);
      objects.createVersionedBucket("receipts");
      var starts = IntStream.range(0, Integer.parseInt(arguments[1])).<Callable<Object>>mapToObj(index -> () -> {
        PostgresCluster shard = PostgresCluster.startServer(directory.resolve("shard" + index),
            "shared_buffers = 16MB", "wal_keep_size = 0", "max_wal_size = 48MB", "min_wal_size = 32MB");
        shards.add(shard);
        shard.getPrimary().executeSql("CREATE TABLE ledger (id bigserial PRIMARY KEY, payload bytea)");
        return properties.put("shard" + index, "jdbc:postgresql://%s/postgres?user=postgres&password=%s"
            .formatted(shard.getPrimary().getAddress(), Files.readString(shard.getPasswordFile()).strip()));
      });
      for (var start : Executors.newFixedThreadPool(8).invokeAll(starts.toList())) {
        start.get();
      }
      properties.putAll(Map.of("shardCount", arguments[1], "kafka", kafka.getBootstrapServers(),
          "endpoint", objects.getEndpoint().toString(), "accessKey", objects.getRootCredentials().accessKeyId(),
          "secretKey", objects.getRootCredentials().secretAccessKey()));
      Path file = directory.resolve("servers.properties");
      try (var output = Files.newOutputStream(file)) {
        properties.store(output, null);
      }
      while (Files.exists(file)) {
        Thread.sleep(200);
      }
    } finally {
      for (PostgresCluster shard : shards) {
        shard.close();
      }
    }
    System.exit(0);
  }
}

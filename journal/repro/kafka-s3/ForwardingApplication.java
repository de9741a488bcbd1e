import io.crosscut.externalclient.DependencyContext;
import io.crosscut.kafkaclient.TrackedConsumer;
import io.crosscut.kafkaclient.TrackedProducer;
import io.crosscut.s3client.S3Tracker;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Arguments: MODE SERVERS PAYMENT_COUNT S3_ENDPOINT SECRET_KEY. MODE is pay, pay-without-receipt or forward. */
public final class ForwardingApplication {
  public static void main(String[] arguments) throws Exception {
    Map<String, Object> settings = Map.of("bootstrap.servers", arguments[1]);
    int paymentCount = Integer.parseInt(arguments[2]);
    try (var producer = new TrackedProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      if (arguments[0].equals("forward")) {
        forwardPayments(producer, arguments[1], paymentCount);
        return;
      }
      try (S3Tracker tracker = new S3Tracker(settings, Set.of("receipts"));
          S3Client s3 = tracker.buildClient(S3Client.builder().endpointOverride(URI.create(arguments[3]))
              .region(Region.US_EAST_1).forcePathStyle(true).credentialsProvider(
                  StaticCredentialsProvider.create(AwsBasicCredentials.create("root", arguments[4]))))) {
        for (int index = 0; index < paymentCount; index++) {
          String id = UUID.randomUUID().toString();
          try (var scope = new DependencyContext().makeCurrent()) {
            if (arguments[0].equals("pay")) {
              s3.putObject(request -> request.bucket("receipts").key("receipts/" + id), RequestBody.fromString(id));
            }
            producer.send(new ProducerRecord<>("payments", id, id));
          }
        }
      }
    }
  }

  private static void forwardPayments(TrackedProducer<String, String> producer, String servers, int paymentCount) {
    Map<String, Object> settings = Map.of("bootstrap.servers", servers, "group.id", "settlement", "auto.offset.reset", "earliest");
    try (var consumer = new TrackedConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.subscribe(List.of("payments"));
      for (int forwardedCount = 0; forwardedCount < paymentCount; ) {
        for (var record : consumer.poll(Duration.ofMillis(100))) {
          producer.send(new ProducerRecord<>("settlements", record.key(), record.value()));
          forwardedCount++;
        }
        producer.flush();
      }
    }
  }
}

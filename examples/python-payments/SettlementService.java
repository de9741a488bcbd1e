import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.InvalidDependencyTokenException;
import io.crosscut.kafkaclient.TrackedProducer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Publishes a message for each payment id that is posted with a token, and returns its own. */
public final class SettlementService {
  private static final String TOKEN_HEADER = "Crosscut-Token";
  private static final int MAX_ID_BYTES = 1024;

  public static void main(String[] arguments) throws IOException {
    Producer<String, String> producer =
        new TrackedProducer<>(
            Map.of("bootstrap.servers", System.getenv("KAFKA_SERVERS")),
            new StringSerializer(),
            new StringSerializer());
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(settlePayment(exchange, producer), -1);
          }
        });
    server.start();
    System.out.println("Listening on http://localhost:" + server.getAddress().getPort() + "/");
  }

  /** Returns the HTTP status. */
  private static int settlePayment(HttpExchange exchange, Producer<String, String> producer)
      throws IOException {
    byte[] paymentId = exchange.getRequestBody().readNBytes(MAX_ID_BYTES + 1);
    if (paymentId.length > MAX_ID_BYTES) {
      return 413;
    }
    DependencyContext context = new DependencyContext();
    try (DependencyContext.Scope scope = context.makeCurrent()) {
      context.importToken(Objects.toString(exchange.getRequestHeaders().getFirst(TOKEN_HEADER), ""));
      producer.send(new ProducerRecord<>("payments", new String(paymentId, UTF_8))).get();
    } catch (InvalidDependencyTokenException e) {
      System.err.println(e.getMessage());
      return 400;
    } catch (ExecutionException | InterruptedException e) {
      System.err.println("cannot publish the message: " + e);
      return 503;
    }
    exchange.getResponseHeaders().set(TOKEN_HEADER, context.exportToken());
    return 204;
  }
}

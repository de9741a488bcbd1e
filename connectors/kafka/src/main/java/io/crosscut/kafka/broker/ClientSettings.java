package io.crosscut.kafka.broker;

import io.crosscut.kafka.KafkaConfig;
import io.crosscut.platform.Futures;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;

/** Creates Kafka's clients for a {@code [[kafka]]} table. */
public final class ClientSettings {
  /** Limits one call of an {@link Admin}, with its retries. */
  private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(30);

  private ClientSettings() {}

  public static Admin createAdmin(KafkaConfig config) throws IOException {
    return createClient(config, Admin::create);
  }

  /** Returns the result of an admin call. The cause of a failure is Kafka's own exception. */
  public static <T> T awaitResult(String action, KafkaFuture<T> call) throws IOException {
    try {
      return call.get();
    } catch (ExecutionException e) {
      throw new IOException("cannot " + action + ": " + e.getCause(), e.getCause());
    } catch (InterruptedException _) {
      throw Futures.convertInterruption();
    }
  }

  static <T> T createClient(KafkaConfig config, Function<Properties, T> factory)
      throws IOException {
    Properties settings = readSettings(config);
    try {
      return factory.apply(settings);
    } catch (KafkaException | IllegalArgumentException e) {
      Throwable cause = e;
      while (cause.getCause() != null) {
        cause = cause.getCause();
      }
      // The JAAS parser quotes the text at which it fails, which can be a password.
      String problem =
          cause.toString().contains("JAAS") || cause.toString().contains("control flag")
              ? "sasl.jaas.config is absent or has a syntax error"
              : cause.toString();
      throw new IOException(
          "cannot create a client from bootstrap_servers and client_properties_file of [[kafka]] '%s': %s"
              .formatted(config.name(), problem));
    }
  }

  /** Reads the file for each new client, so that a reconnection uses renewed credentials. */
  private static Properties readSettings(KafkaConfig config) throws IOException {
    Properties settings = new Properties();
    settings.put(AdminClientConfig.CLIENT_ID_CONFIG, "crosscut-" + config.name());
    settings.put(AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG, (int) ADMIN_TIMEOUT.toMillis());
    // The operating system then sizes the buffers for the connection's round trip.
    settings.put(AdminClientConfig.RECEIVE_BUFFER_CONFIG, -1);
    settings.put(AdminClientConfig.SEND_BUFFER_CONFIG, -1);
    Path file = config.clientPropertiesFile();
    if (file != null) {
      try {
        settings.load(new StringReader(Files.readString(file).replaceFirst("^\uFEFF", "")));
      } catch (IOException | IllegalArgumentException e) {
        throw new IOException("cannot read client_properties_file " + file + ": " + e, e);
      }
    }
    settings.put(
        AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG,
        config.bootstrapServers().stream().map(Object::toString).toList());
    return settings;
  }
}

package io.crosscut.kafka;

import io.crosscut.kafkaclient.KafkaDependencies;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.servers.Commands;
import io.crosscut.servers.kafka.KafkaCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** One production and one destination broker for all test classes. They end with the JVM. */
public final class SharedClusters {
  static final String PASSWORD = "correct-horse";

  private static final Path DIRECTORY = createDirectory();
  private static KafkaCluster production;
  private static KafkaCluster destination;

  private SharedClusters() {}

  /**
   * Its listener SECURED has TLS, SASL and ACLs, and the users {@code backup} and {@code nobody}.
   */
  public static synchronized KafkaCluster getProduction() throws IOException {
    if (production == null) {
      Map<String, String> settings = createSecuritySettings();
      settings.put("log.cleaner.backoff.ms", "100");
      // Brokers label the topic settings that follow from these keys as defaults.
      settings.put("log.retention.hours", "720");
      settings.put("log.roll.hours", "240");
      production = startCluster("production", settings);
      production.createTopic(KafkaDependencies.COMMIT_TOKEN_TOPIC, 1, Map.of());
    }
    return production;
  }

  /** Has the security settings of production, and other defaults for topics. */
  public static synchronized KafkaCluster getDestination() throws IOException {
    if (destination == null) {
      Map<String, String> settings = createSecuritySettings();
      settings.put("log.cleaner.backoff.ms", "100");
      settings.put("log.cleaner.delete.retention.ms", "1000");
      settings.put("log.retention.bytes", "500000000");
      settings.put("log.segment.bytes", "1048576");
      settings.put("message.max.bytes", "900000");
      destination = startCluster("destination", settings);
    }
    return destination;
  }

  static Path getKeyStore() {
    return DIRECTORY.resolve("broker.p12");
  }

  private static KafkaCluster startCluster(String name, Map<String, String> settings)
      throws IOException {
    // No test restarts these brokers, so a fencing could only follow a lack of CPU time.
    settings.put("broker.session.timeout.ms", "300000");
    return KafkaCluster.startCluster(DIRECTORY.resolve(name), 1, settings);
  }

  private static Map<String, String> createSecuritySettings() throws IOException {
    if (!Files.exists(getKeyStore())) {
      String host;
      try (PortReservation ports = new PortReservation()) {
        host = ports.allocateAddress().host();
      }
      Commands.runCommand(
          new ProcessBuilder(
              Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
              "-genkeypair",
              "-keyalg",
              "EC",
              "-dname",
              "CN=broker",
              "-ext",
              "san=ip:" + host,
              "-keystore",
              getKeyStore().toString(),
              "-storepass",
              PASSWORD),
          Duration.ofMinutes(1));
    }
    Map<String, String> settings = new HashMap<>();
    settings.put(
        "listener.security.protocol.map",
        "PLAINTEXT:PLAINTEXT,SECURED:SASL_SSL,CONTROLLER:PLAINTEXT");
    settings.put("ssl.keystore.location", getKeyStore().toString());
    settings.put("ssl.keystore.password", PASSWORD);
    settings.put("sasl.enabled.mechanisms", "PLAIN");
    settings.put(
        "listener.name.secured.plain.sasl.jaas.config",
        "org.apache.kafka.common.security.plain.PlainLoginModule required"
            + " user_backup=\"%1$s\" user_nobody=\"%1$s\";".formatted(PASSWORD));
    settings.put(
        "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer");
    settings.put("super.users", "User:ANONYMOUS");
    return settings;
  }

  private static Path createDirectory() {
    try {
      Path directory = Files.createTempDirectory("crosscut-kafka");
      Runtime.getRuntime().addShutdownHook(new Thread(SharedClusters::deleteClusters));
      return directory;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static synchronized void deleteClusters() {
    try {
      for (KafkaCluster cluster : Arrays.asList(production, destination)) {
        if (cluster != null) {
          cluster.close();
          // The log outlives the data, for the analysis of a failed test.
          Path brokerDirectory = cluster.getDataDirectory(0).getParent();
          Files.copy(
              brokerDirectory.resolve("broker.log"),
              Files.createDirectories(Path.of("target", "broker-logs"))
                  .resolve(brokerDirectory.getParent().getFileName() + ".log"),
              StandardCopyOption.REPLACE_EXISTING);
        }
      }
      new SystemDisk().deleteRecursively(DIRECTORY);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package io.crosscut.s3;

import io.crosscut.platform.system.SystemDisk;
import io.crosscut.servers.ServerUser;
import io.crosscut.servers.kafka.KafkaCluster;
import io.crosscut.servers.s3.S3Server;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** One MinIO server and one Kafka broker for all tests of this JVM. */
final class SharedServers {
  static final Path DIRECTORY;
  static final S3Server S3;
  static final KafkaCluster KAFKA;

  /** On the secured listener, the user "agent" may do only what its ACLs allow. */
  private static final Map<String, String> BROKER_SETTINGS =
      Map.of(
          "listener.security.protocol.map",
          "PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SECURED:SASL_PLAINTEXT",
          "sasl.enabled.mechanisms",
          "PLAIN",
          "listener.name.secured.plain.sasl.jaas.config",
          "org.apache.kafka.common.security.plain.PlainLoginModule required user_agent=\"secret\";",
          "authorizer.class.name",
          "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
          "super.users",
          "User:ANONYMOUS");

  static {
    try {
      DIRECTORY = Files.createTempDirectory("crosscut-s3-test");
      ServerUser.transferOwnership(DIRECTORY);
      S3 = S3Server.startServer(DIRECTORY.resolve("s3"), false);
      KAFKA = KafkaCluster.startCluster(DIRECTORY.resolve("kafka"), 1, BROKER_SETTINGS);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Runtime.getRuntime().addShutdownHook(new Thread(SharedServers::stopServers));
  }

  private SharedServers() {}

  private static void stopServers() {
    try {
      S3.close();
      KAFKA.close();
      new SystemDisk().deleteRecursively(DIRECTORY);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

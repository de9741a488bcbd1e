package io.crosscut.servers.kafka;

import static java.util.Objects.requireNonNull;

import io.crosscut.platform.Address;
import io.crosscut.servers.Commands;
import io.crosscut.servers.ServerProcess;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.Writer;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * One broker, which is also a KRaft controller. It runs on the class path in the system property
 * {@code crosscut.kafka.classpath}, or else on this JVM's, and so as this JVM's user, who may be
 * the only one that can read those jars.
 */
public final class KafkaBroker {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final int METADATA_TIMEOUT_MS = 5000;

  private final int nodeId;
  private final Address address;
  private final Path directory;
  private final String clusterId;
  private volatile @Nullable ServerProcess process;

  KafkaBroker(
      int nodeId, Address address, Path directory, String clusterId, Map<String, String> settings)
      throws IOException {
    this.nodeId = nodeId;
    this.address = address;
    this.directory = Files.createDirectories(directory).toAbsolutePath();
    this.clusterId = clusterId;
    Properties properties = new Properties();
    properties.putAll(settings);
    properties.setProperty("node.id", Integer.toString(nodeId));
    properties.setProperty("log.dirs", getDataDirectory().toString());
    try (Writer writer = Files.newBufferedWriter(getSettingsFile())) {
      properties.store(writer, null);
    }
  }

  public int getNodeId() {
    return nodeId;
  }

  public Path getDataDirectory() {
    return directory.resolve("data");
  }

  /** Returns the newest run, to kill, pause or resume it. */
  public ServerProcess getProcess() {
    return requireNonNull(process);
  }

  /** Kills the broker if it runs, starts it on its present data, and waits until it serves. */
  public void restartBroker() throws IOException {
    launchProcess();
    waitUntilReady();
  }

  /** Returns without waiting, because no broker is ready before a majority has started. */
  void launchProcess() throws IOException {
    killProcess();
    String settingsFile = getSettingsFile().toString();
    if (!Files.exists(getDataDirectory())) {
      Commands.runCommand(
          createJavaCommand(
              "kafka.tools.StorageTool", "format", "-t", clusterId, "-c", settingsFile),
          START_TIMEOUT);
    }
    process =
        ServerProcess.startServer(
            "Kafka broker " + nodeId,
            createJavaCommand("kafka.Kafka", settingsFile),
            directory.resolve("broker.log"));
  }

  void waitUntilReady() throws IOException {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", address.toString()))) {
      getProcess()
          .waitUntilReady(
              () ->
                  admin.describeCluster().nodes().get(1, TimeUnit.SECONDS).stream()
                      .anyMatch(node -> node.id() == nodeId),
              START_TIMEOUT);
    }
  }

  /** Asks this broker itself; an {@link Admin} would choose any. */
  boolean hasTopic(String name) {
    MetadataRequest request = new MetadataRequest.Builder(List.of(name), false).build();
    RequestHeader header = new RequestHeader(request.apiKey(), request.version(), "test", 0);
    byte[] bytes = Utils.toArray(request.serializeWithHeader(header));
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.setSoTimeout(METADATA_TIMEOUT_MS);
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      output.writeInt(bytes.length);
      output.write(bytes);
      DataInputStream input = new DataInputStream(socket.getInputStream());
      ByteBuffer response = ByteBuffer.wrap(input.readNBytes(input.readInt()));
      return ((MetadataResponse) AbstractResponse.parseResponse(response, header))
          .errors()
          .isEmpty();
    } catch (IOException _) {
      return false;
    }
  }

  void killProcess() throws IOException {
    if (process != null) {
      process.kill();
    }
  }

  private Path getSettingsFile() {
    return directory.resolve("server.properties");
  }

  private static ProcessBuilder createJavaCommand(String... arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "-XX:+UseSerialGC",
                "-XX:-UsePerfData",
                "-XX:TieredStopAtLevel=" + Integer.getInteger("crosscut.kafka.maxCompilerTier", 4),
                "--enable-native-access=ALL-UNNAMED",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=info",
                "-Dorg.slf4j.simpleLogger.showDateTime=true",
                "-cp",
                System.getProperty(
                    "crosscut.kafka.classpath", System.getProperty("java.class.path"))));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command);
  }
}

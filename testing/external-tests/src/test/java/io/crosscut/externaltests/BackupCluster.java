package io.crosscut.externaltests;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.wait.SavedCutClient;
import io.crosscut.platform.ResourceStack;
import io.crosscut.platform.codec.Json;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.servers.Commands;
import io.crosscut.servers.ServerProcess;
import io.crosscut.servers.postgres.PostgresPrograms;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Three coordinators, three standbys and an agent for each source, as processes of the launcher.
 */
final class BackupCluster implements Closeable {
  private static final Path LAUNCHER = Path.of("../../crosscut").toAbsolutePath().normalize();
  private static final Duration TIMEOUT = Duration.ofMinutes(4);
  private static final int NODE_COUNT = 3;

  private final ResourceStack resources = new ResourceStack();
  private final PortReservation ports = resources.add(new PortReservation());
  private final Map<String, ServerProcess> agents = new HashMap<>();
  private final Map<String, ServerProcess> coordinators = new HashMap<>();
  private final UUID clusterId = UUID.randomUUID();
  private final List<String> waitAddresses = new ArrayList<>();
  private final Path directory;
  private final Path configFile;
  private final List<String> agentSuffixes = new ArrayList<>();

  /** Writes the configuration. {@code sourceTables} is TOML that defines {@code sourceNames}. */
  BackupCluster(Path directory, String sourceTables, String... sourceNames) throws IOException {
    this(directory, sourceTables, 1, sourceNames);
  }

  /**
   * The second agent of a source is {@code SOURCE.1} for {@link #startAgent} and {@link #getAgent}.
   */
  BackupCluster(Path directory, String sourceTables, int agentCount, String... sourceNames)
      throws IOException {
    this.directory = directory;
    StringBuilder text =
        new StringBuilder(
            "cluster_id = \"%s\"\ncontrol_directory = \"control\"\n\n%s"
                .formatted(clusterId, sourceTables));
    for (int index = 0; index < NODE_COUNT; index++) {
      for (String role : List.of("coordinator", "standby")) {
        text.append(formatNode(role, role + "-" + index, "address", ports.allocateAddress()));
      }
      waitAddresses.add(ports.allocateAddress().toString());
      text.append("wait_address = \"%s\"\n".formatted(waitAddresses.getLast()));
    }
    for (String source : sourceNames) {
      for (int index = 0; index < agentCount; index++) {
        agentSuffixes.add(index == 0 ? source : source + "." + index);
        text.append(formatNode("agent", "agent-" + agentSuffixes.getLast(), "source", source));
      }
    }
    configFile = Files.writeString(directory.resolve("crosscut.toml"), text);
  }

  void startNodes() throws IOException {
    runCommand("certificates", "issue");
    for (int index = 0; index < NODE_COUNT; index++) {
      coordinators.put("coordinator-" + index, startNode("coordinator", "coordinator-" + index));
      startNode("standby", "standby-" + index);
    }
    for (String suffix : agentSuffixes) {
      startAgent(suffix);
    }
  }

  void startAgent(String source) throws IOException {
    agents.put(source, startNode("agent", "agent-" + source));
  }

  SavedCutClient createWaitClient() throws IOException {
    return new SavedCutClient(clusterId, waitAddresses, directory.resolve("tls/trust.pem"));
  }

  ServerProcess getAgent(String source) {
    return agents.get(source);
  }

  ServerProcess getCoordinator(String name) {
    return coordinators.get(name);
  }

  /** Returns the standard output and error. Throws if the exit code is not 0. */
  String runCommand(Object... arguments) throws IOException {
    return Commands.runCommand(createCommand(arguments), TIMEOUT);
  }

  JsonNode runJsonCommand(Object... arguments) throws IOException {
    String output = runCommand(Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray());
    return Json.MAPPER.readTree(output.substring(output.indexOf('{')));
  }

  /** Returns the Markdown report of a drill that passes, and throws otherwise. */
  String runDrill(Object... arguments) throws IOException {
    ProcessBuilder command =
        createCommand(
            Stream.concat(Stream.of("drill", "--max-age=1h"), Stream.of(arguments)).toArray());
    Path binaryDirectory = PostgresPrograms.findOrInstall().binaryDirectory();
    command.environment().put("PATH", binaryDirectory + ":" + System.getenv("PATH"));
    String output = Commands.runCommand(command, TIMEOUT);
    assertThat(new SystemDisk().listNames(directory))
        .noneMatch(name -> name.startsWith("crosscut-drill"));
    return output;
  }

  /** Returns the report of a saved cut that has every write acknowledged before this call. */
  JsonNode awaitNewCut() throws Exception {
    Instant requestedAt = Instant.now();
    JsonNode[] cut = {null};
    waitUntil(
        "a cut after " + requestedAt + " is saved",
        () -> {
          cut[0] = runJsonCommand("cuts", "show", "latest");
          return Instant.parse(cut[0].get("next_epoch_opened_at").asString()).isAfter(requestedAt);
        });
    return cut[0];
  }

  /** Polls {@code condition}, whose {@link IOException} counts as false. */
  void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long startNanos = System.nanoTime();
    while (true) {
      String failure = "";
      try {
        if (condition.call()) {
          return;
        }
      } catch (IOException e) {
        failure = e.toString();
      }
      for (ServerProcess agent : agents.values()) {
        failure += "\n" + agent.readLogTail();
      }
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as("time until %s%n%s", description, failure)
          .isLessThan(TIMEOUT);
      Thread.sleep(100);
    }
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }

  private ServerProcess startNode(String role, String name) throws IOException {
    return resources.add(
        ServerProcess.startServer(
            name, createCommand(role, "--name", name), directory.resolve(name + ".log")));
  }

  private ProcessBuilder createCommand(Object... arguments) {
    List<String> command = new ArrayList<>(List.of(LAUNCHER.toString()));
    Stream.of(arguments).map(Object::toString).forEach(command::add);
    command.addAll(List.of("--config", configFile.toString()));
    ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    if (System.getenv("CROSSCUT_BUILD") == null) {
      builder.environment().put("CROSSCUT_CLASSPATH", System.getProperty("java.class.path"));
    }
    builder
        .environment()
        .merge("CROSSCUT_JAVA_OPTIONS", " -Djava.io.tmpdir=" + directory, String::concat);
    return builder;
  }

  private String formatNode(String role, String name, String key, Object value) throws IOException {
    String table =
        "\n[[%s]]\nname = \"%s\"\ndata_directory = \"data/%2$s\"\n%s = \"%s\"\nhttp_address = \"%s\"\n"
            .formatted(role, name, key, value, ports.allocateAddress());
    // An agent also takes the next port.
    var _ = ports.allocateAddress();
    return table;
  }
}

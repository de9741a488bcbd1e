package io.crosscut.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.system.PortReservation;
import io.crosscut.platform.system.SystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Backs up a stand-in together with a source of {@code example.textlog}. The processes get that
 * connector only as a jar, as a user installs it.
 */
class ExternalConnectorTest {
  @TempDir Path directory;
  private final PortReservation ports = new PortReservation();
  private final Map<String, CrosscutProcess> nodes = new LinkedHashMap<>();
  private Path connectorDirectory;
  private Path configFile;
  private Path logFile;
  private String classPath;

  @BeforeEach
  void installConnector() throws Exception {
    Path classes = Path.of(getClass().getProtectionDomain().getCodeSource().getLocation().toURI());
    classPath =
        Stream.of(System.getProperty("java.class.path").split(":", -1))
            .filter(entry -> !entry.isEmpty() && !Path.of(entry).equals(classes))
            .collect(Collectors.joining(":"));
    connectorDirectory = Files.createDirectory(directory.resolve("connectors"));
    try (JarOutputStream jar =
            new JarOutputStream(Files.newOutputStream(connectorDirectory.resolve("text-log.jar")));
        Stream<Path> files = Files.list(classes.resolve("example/textlog"))) {
      jar.putNextEntry(new JarEntry("META-INF/services/io.crosscut.connector.Connector"));
      jar.write("example.textlog.TextLogConnector\n".getBytes(UTF_8));
      for (Path file : files.toList()) {
        jar.putNextEntry(new JarEntry(classes.relativize(file).toString()));
        Files.copy(file, jar);
      }
    }
    logFile = Files.writeString(directory.resolve("notes.txt"), "first\n");
    configFile = Files.writeString(directory.resolve("crosscut.toml"), createConfigText());
  }

  @AfterEach
  void stopProcesses() throws IOException {
    List<ProcessHandle> processes = CrosscutProcess.listProcessesUsing(directory);
    processes.forEach(ProcessHandle::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
    ports.close();
    Path promotedConfig = directory.resolve("promoted/crosscut.toml");
    if (Files.exists(promotedConfig)) {
      String clusterId =
          Files.readString(promotedConfig).lines().findFirst().orElseThrow().split("['\"]", -1)[1];
      new SystemDisk().deleteRecursively(Path.of("/dev/shm", "crosscut-" + clusterId + "-2"));
    }
  }

  @Test
  void connectorsTableHasTheErrorsOfAnyOther() throws Exception {
    String valid = Files.readString(configFile);
    assertThat(runCommand("config", "check").requireSuccess().output()).contains("2 streams");
    assertThat(
            CrosscutProcess.runCommand(directory, "config", "check", "--config", configFile)
                .errorOutput())
        .contains("line 3: unknown key text_log", "needs its jar");

    assertThat(checkConfig(valid.replace("file = ", "hots = 1\nfile = ")))
        .contains("line 6: unknown key text_log[0].hots; did you mean host?");
    assertThat(checkConfig(valid.replace("file = ", "fiel = ")))
        .contains("line 3: the required key text_log[0].file is missing; add it, or rename fiel");
    assertThat(checkConfig(valid.replace("max_line_count = 1000", "max_line_count = 0")))
        .contains("line 9: text_log[0].limits.max_line_count is 0; set it to 1 or more");
    assertThat(checkConfig(valid.replace("source = \"notes\"", "source = \"note\"")))
        .contains("names no [[standin]] or [[text_log]]; use one of [db-0, notes]");
    assertThat(checkConfig(valid.replace("name = \"notes\"", "name = \"db-0\"")))
        .contains("line 4: text_log[0].name repeats 'db-0' of standin[0].name");
  }

  @Test
  void configCheckNamesASourceWhoseCutsAreNotClosed() throws Exception {
    assertThat(runCommand("config", "check", "--json").parseJson().get("warnings").toString())
        .as("warnings about a source without EpochStamping")
        .containsPattern("notes.*closed");
  }

  @Test
  void configCheckSucceedsOnAHostThatCannotCreateTheSource() throws Exception {
    Files.writeString(
        configFile, Files.readString(configFile).replace("notes.txt", "absent/notes.txt"));

    assertThat(runCommand("config", "check", "--json").requireSuccess().output())
        .contains("the capabilities of source 'notes' are not checked", "lacks the directory");
  }

  @Test
  void sourceIsBackedUpRestoredAndPromoted() throws Exception {
    startCluster();
    awaitSavedLines(1);
    appendLine("second");
    awaitSavedLines(2);

    requireRetryWhileFileIsMissing();
    appendLine("third");
    awaitSavedLines(3);

    Path restored = directory.resolve("restored");
    assertThat(
            runCommand("restore", "--cut", "latest", "--output", restored, "--read-back", "--json")
                .parseJson()
                .required("last_untracked_epoch")
                .asLong())
        .isPositive();
    assertThat(restored.resolve("notes.txt")).hasContent("first\nsecond\nthird\n");
    assertThat(startCommand("dump", "--data", restored).awaitResult().errorOutput())
        .contains("[[text_log]] source, whose connector does not support 'dump'");
    startCommand("dump", "--data", restored.resolve("db-0")).awaitResult().requireSuccess();
    assertThat(startCommand("dump", "--data", connectorDirectory).awaitResult().errorOutput())
        .contains("contains no source's data");
    assertThat(
            runCommand("drill", "--scratch", directory, "--max-age", "1h")
                .requireSuccess()
                .output())
        .contains(
            "3 lines in 2 streams have the cut's digest",
            "Untracked writes: the last are from cut");

    // The warm copy must replace what it has with the base of the new generation.
    Path promoted = directory.resolve("promoted");
    var _ = startCommand("follow", "--config", configFile, "--output", promoted);
    CrosscutProcess.waitUntil(
        "the follower has a cut", () -> Files.exists(promoted.resolve("notes.partial")));
    runCommand("reseed", "--source", "notes").requireSuccess();
    CrosscutProcess.waitUntil(
        "the source is seeded",
        () -> runCommand("topology", "show").output().contains("operator request"));
    appendLine("fourth");
    awaitSavedLines(4);
    assertThat(runCommand("promote", "--planned", "--output", promoted).errorOutput())
        .contains("the connector of source 'notes' cannot stop its writes");
    assertThat(runCommand("promote", "--dry-run", "--output", promoted).output())
        .contains("the cut has untracked writes");
    assertThat(runCommand("promote", "--output", promoted).requireSuccess().output())
        .contains("the cut has untracked writes");
    assertThat(promoted.resolve("notes.txt")).hasContent("first\nsecond\nthird\nfourth\n");

    appendLine("stranded");
    Path listing = directory.resolve("stranded");
    runCommand("stranded", "--output", listing).requireSuccess();
    assertThat(Files.readAllLines(listing.resolve("writes.jsonl")))
        .singleElement()
        .asString()
        .contains("\"position\":\"line 5\"");

    Files.writeString(promoted.resolve("notes.txt"), "");
    startPromotedBackup(promoted);
    CrosscutProcess.waitUntil(
        "the emptied source has diverged",
        () -> runCommand("status", "--json").output().contains("the source is empty"));
  }

  @Test
  void sourceThatWasEmptyInThePromotedCutIsBackedUp() throws Exception {
    Files.writeString(logFile, "");
    startCluster();
    awaitSavedLines(0);
    Path promoted = directory.resolve("promoted");
    runCommand("promote", "--output", promoted).requireSuccess();

    startPromotedBackup(promoted);

    assertThat(configFile).content().containsOnlyOnce("promoted_empty = true");
    CrosscutProcess.waitUntil(
        "the promoted timeline has a cut",
        () -> runCommand("status", "--max-age", "1h").exitCode() == 0);
  }

  @Test
  void promotedSourceIsBackedUpOnlyAfterItsAdoption() throws Exception {
    Files.writeString(logFile, "first\n");
    startCluster();
    awaitSavedLines(1);
    Path promoted = directory.resolve("promoted");
    runCommand("promote", "--output", promoted).requireSuccess();
    startPromotedBackup(promoted);
    CrosscutProcess.waitUntil(
        "status asks for the adoption",
        () -> runCommand("status").output().contains("crosscut adopt --source notes"));
    Files.writeString(promoted.resolve("notes.txt"), "second\n", StandardOpenOption.APPEND);
    assertThat(runCommand("cuts", "show", "latest").errorOutput()).contains("no cut of timeline 2");

    runCommand("adopt", "--source", "notes").requireSuccess();

    awaitSavedLines(2);
  }

  private void startCluster() throws Exception {
    runCommand("certificates", "issue").requireSuccess();
    for (int index = 0; index < 3; index++) {
      startNode("coordinator", "coordinator-" + index);
      startNode("standby", "standby-" + index);
    }
    startNode("standin", "db-0");
    startNode("agent", "agent-db-0");
    startNode("agent", "agent-notes");
  }

  private void startPromotedBackup(Path promoted) throws IOException {
    configFile = promoted.resolve("crosscut.toml");
    for (int index = 0; index < 3; index++) {
      startNode("coordinator", "coordinator-" + index);
    }
    startNode("agent", "agent-db-0");
    startNode("agent", "agent-notes");
  }

  private void requireRetryWhileFileIsMissing() throws Exception {
    Path hiddenFile = Files.move(logFile, directory.resolve("hidden.txt"));
    CrosscutProcess.waitUntil(
        "status names the source and the error",
        () -> {
          String status = runCommand("status", "--json").output();
          return status.contains("source notes fails")
              && status.contains("NoSuchFileException: " + logFile);
        });
    Files.move(hiddenFile, logFile);
    assertThat(nodes.get("agent-notes").getHandle().isAlive()).isTrue();
  }

  private void awaitSavedLines(int lineCount) throws Exception {
    CrosscutProcess.waitUntil(
        "a cut ends at line " + lineCount,
        () -> runCommand("cuts", "show", "latest").output().contains("line " + lineCount + " "));
  }

  private void appendLine(String line) throws IOException {
    Files.writeString(logFile, line + "\n", StandardOpenOption.APPEND);
  }

  private String checkConfig(String text) throws Exception {
    Files.writeString(configFile, text);
    CrosscutProcess.Result result = runCommand("config", "check");
    assertThat(result.exitCode()).isEqualTo(2);
    return result.errorOutput();
  }

  private void startNode(String role, String name) throws IOException {
    nodes.put(name, startCommand(role, "--config", configFile, "--name", name));
  }

  private CrosscutProcess.Result runCommand(Object... arguments) throws Exception {
    return startCommand(
            Stream.concat(Stream.of(arguments), Stream.of("--config", configFile)).toArray())
        .awaitResult();
  }

  private CrosscutProcess startCommand(Object... arguments) throws IOException {
    return new CrosscutProcess(
        List.of(
            "env",
            "CROSSCUT_CLASSPATH=" + classPath,
            "CROSSCUT_CONNECTOR_DIRECTORY=" + connectorDirectory),
        directory,
        arguments);
  }

  private String createConfigText() throws IOException {
    StringBuilder text =
        new StringBuilder(
            "cluster_id = \"%s\"\ncontrol_directory = \"control\"\n".formatted(UUID.randomUUID()));
    text.append(
        """
        [[text_log]]
        name = "notes"
        host = "%s"
        file = "notes.txt"

        [text_log.limits]
        max_line_count = 1000
        """
            .formatted(ports.allocateAddress().host()));
    for (int index = 0; index < 3; index++) {
      appendNode(text, "coordinator", "coordinator-" + index, formatAddress());
      appendNode(text, "standby", "standby-" + index, formatAddress());
    }
    appendNode(
        text,
        "standin",
        "db-0",
        formatAddress() + "service = \"database\"\nstreams = [\"db/0\"]\n");
    appendNode(text, "agent", "agent-db-0", "source = \"db-0\"\n");
    appendNode(text, "agent", "agent-notes", "source = \"notes\"\n");
    return text.toString();
  }

  private void appendNode(StringBuilder text, String role, String name, String otherKeys)
      throws IOException {
    text.append(
        "\n[[%s]]\nname = \"%s\"\ndata_directory = \"data/%2$s\"\nhttp_address = \"%s\"\n%s"
            .formatted(role, name, ports.allocateAddress(), otherKeys));
    // An agent also takes the next port.
    var _ = ports.allocateAddress();
  }

  private String formatAddress() throws IOException {
    return "address = \"%s\"\n".formatted(ports.allocateAddress());
  }
}

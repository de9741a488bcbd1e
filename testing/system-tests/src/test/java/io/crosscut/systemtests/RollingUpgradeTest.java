package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.ClusterStatus;
import io.crosscut.admin.ClusterStatus.NodeStatus;
import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.local.Workspace;
import io.crosscut.platform.codec.Schema;
import io.crosscut.protocol.message.NodeVersion;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standinclient.StandinClient;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Replaces one backup node at a time by a later release, which has another range of protocol
 * versions and a field that this release does not know.
 */
@Timeout(value = 10, unit = MINUTES)
class RollingUpgradeTest {
  private static final String PACKAGE_PATH = "io/crosscut/protocol/message/";
  private static final int MAX_PROTOCOL = NodeVersion.CURRENT.maxProtocol();
  private static final NodeVersion NEXT = new NodeVersion("next", MAX_PROTOCOL, MAX_PROTOCOL + 1);
  private static final NodeVersion AFTER_NEXT =
      new NodeVersion("after-next", MAX_PROTOCOL + 1, MAX_PROTOCOL + 2);

  private final SampleData data = new SampleData();
  private final List<CrosscutProcess> processes = new ArrayList<>();
  @TempDir Path directory;

  @AfterEach
  void stopProcesses() {
    processes.forEach(process -> process.getHandle().destroyForcibly());
    processes.forEach(process -> process.getHandle().onExit().join());
  }

  @Test
  void savesCutsWithEveryMixOfTwoReleases() throws Exception {
    List<String> nextRelease = buildRelease(NEXT);
    List<String> releaseAfterNext = buildRelease(AFTER_NEXT);
    try (Workspace workspace = CrosscutProcess.createWorkspace(directory.resolve("cluster"))) {
      LocalCluster cluster = workspace.createCluster(SampleData.PLAN, true);
      ClusterReadiness.startAndAwait(cluster);
      Path configFile = cluster.getConfigFile();
      assertThat(runStatus(releaseAfterNext, configFile).errorOutput())
          .contains("it runs " + NodeVersion.CURRENT + ", which has no protocol version in common");

      try (StandinClient client =
              new StandinClient(ServiceDirectories.fromConfig(cluster.getConfig()));
          CatalogClient catalog = new CatalogClient(cluster.getConfig())) {
        data.writeRound(client, 0);
        List<String> upgradedNames = new ArrayList<>();
        for (LocalNode node : cluster.listNodes()) {
          if (node.isPartOfBackup() && node.instance() == 0) {
            cluster.stopNodes(
                cluster.listNodes().stream()
                    .filter(same -> same.name().equals(node.name()))
                    .toList());
            data.writeRow(client, "without " + node.name());
            processes.add(
                new CrosscutProcess(
                    nextRelease,
                    directory,
                    node.role(),
                    "--config",
                    configFile,
                    "--name",
                    node.name()));
            upgradedNames.add(node.name());
            data.writeRow(client, "with " + node.name());
            CrosscutProcess.awaitSavedCut(
                catalog, client.getCausalContext().getTimestamp().epoch());
            waitUntil(
                "all nodes work, and status shows that " + upgradedNames + " are upgraded",
                () -> showsVersions(catalog.getStatus(), upgradedNames));
          }
        }
      }

      assertThat(runStatus(releaseAfterNext, configFile).requireSuccess().output())
          .contains("Version:    " + NEXT + " on 9 nodes");
      verifyRestore(workspace, configFile);
      stopProcesses();
    }
  }

  private static boolean showsVersions(ClusterStatus status, List<String> upgradedNames) {
    return status.nodes().stream().allMatch(NodeStatus::isWorking)
        && status.nodes().stream()
            .allMatch(
                node ->
                    (upgradedNames.contains(node.name()) ? NEXT : NodeVersion.CURRENT)
                        .equals(node.version()));
  }

  private CrosscutProcess.Result runStatus(List<String> release, Path configFile) throws Exception {
    return new CrosscutProcess(release, directory, "status", "--config", configFile).awaitResult();
  }

  /** The older release restores what the later one has saved. */
  private void verifyRestore(Workspace workspace, Path configFile) throws Exception {
    Path output = workspace.createRestoreDirectory();
    CrosscutProcess.runCommand(
            directory, "restore", "--config", configFile, "--cut", "latest", "--output", output)
        .requireSuccess();
    LocalCluster restored = workspace.openRestoredCluster(output);
    ClusterReadiness.startAndAwait(restored);
    try (StandinClient client =
        new StandinClient(ServiceDirectories.fromConfig(restored.getConfig()))) {
      data.verifyServices(client);
    }
  }

  /** Returns a wrapper command that puts the changed files of a release first on the class path. */
  private List<String> buildRelease(NodeVersion version) throws IOException {
    Path classes = directory.resolve(version.release());
    Files.createDirectories(classes.resolve(PACKAGE_PATH));
    Files.writeString(
        classes.resolve(PACKAGE_PATH + "version.properties"),
        "release=%s%nminProtocol=%d%nmaxProtocol=%d%n"
            .formatted(version.release(), version.minProtocol(), version.maxProtocol()));
    String classPath = System.getProperty("java.class.path");
    compilePingWithNewField(classes, classPath);
    writeSchemaWithNewField(classes.resolve(Schema.RESOURCE_NAME));
    return List.of("env", "CROSSCUT_CLASSPATH=" + classes + File.pathSeparator + classPath);
  }

  /** Both sides of every connection send a {@code Ping}, and need it to count as alive. */
  private static void compilePingWithNewField(Path classes, String classPath) throws IOException {
    String name = PACKAGE_PATH + "SessionProtocol.java";
    String source = Files.readString(Path.of("../../server/protocol/src/main/java", name));
    String declaration = "record Ping(long sentAtNanos) implements SessionProtocol {";
    assertThat(source).contains(declaration);
    Path file =
        Files.writeString(
            classes.resolve(name),
            source.replace(
                declaration,
                declaration.replace(")", ", String newField)")
                    + "public Ping(long sentAtNanos) { this(sentAtNanos, \"new\"); }"));
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", "-cp", classPath, file.toString()))
        .isZero();
  }

  private static void writeSchemaWithNewField(Path file) throws IOException {
    FileDescriptorSet.Builder files = FileDescriptorSet.newBuilder();
    for (URL url :
        Collections.list(Schema.class.getClassLoader().getResources(Schema.RESOURCE_NAME))) {
      try (InputStream input = url.openStream()) {
        files.mergeFrom(input);
      }
    }
    DescriptorProto.Builder ping =
        files.getFileBuilderList().stream()
            .flatMap(schemaFile -> schemaFile.getMessageTypeBuilderList().stream())
            .filter(message -> message.getName().equals("Ping"))
            .findFirst()
            .orElseThrow();
    ping.addField(FieldDescriptorProto.newBuilder().setName("new_field").setNumber(100));
    Files.createDirectories(file.getParent());
    Files.write(file, files.build().toByteArray());
  }
}

package io.crosscut.bench.command;

import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.admin.process.Launcher;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.demo.Demo;
import io.crosscut.bench.local.ClusterPlan;
import io.crosscut.bench.local.Directories;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.workload.Workload;
import io.crosscut.bench.workload.generator.LoadGenerator;
import io.crosscut.cli.Main;
import io.crosscut.standin.ServiceDirectories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/**
 * Runs a whole cluster inside one JVM for a moment, in the directory that is its argument. The
 * launcher records which classes this loads, so that every command and node starts faster.
 */
@Command(name = "startup-training", hidden = true)
public final class StartupTraining implements Callable<Integer> {
  /** A node has ended, usually because its port was taken. The launcher repeats the training. */
  public static final int EXIT_NODE_FAILURE = 75;

  private static final Duration LOAD_DURATION = Duration.ofSeconds(1);

  @Parameters Path directory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Workload workload = Demo.readWorkload();
    try (Launcher launcher = new Launcher(Launcher.Lifetime.ATTACHED);
        LocalCluster cluster =
            LocalCluster.create(
                directory.resolve("cluster"),
                ClusterPlan.fromWorkload(workload, null),
                /* withBackup= */ true,
                /* withCertificates= */ false,
                launcher)) {
      try {
        issueCertificates(cluster.getConfigFile());
        exerciseCluster(cluster, workload, directory.resolve("restored"));
      } finally {
        Directories.deleteRecursively(cluster.getConfig().getControlDirectory());
      }
    }
    return Main.EXIT_SUCCESS;
  }

  /**
   * Uses another JVM. With the issuing classes in the cache, every process would verify the
   * signature of Bouncy Castle's jars at its start.
   */
  private static void issueCertificates(Path configFile) throws IOException, InterruptedException {
    int exitCode =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "certificates",
                "issue",
                "--config=" + configFile)
            .inheritIO()
            .start()
            .waitFor();
    if (exitCode != Main.EXIT_SUCCESS) {
      throw new IOException("'certificates issue' exited with code " + exitCode);
    }
  }

  private static void exerciseCluster(
      LocalCluster cluster, Workload workload, Path restoreDirectory)
      throws IOException, InterruptedException {
    String configOption = "--config=" + cluster.getConfigFile();
    List<LocalNode> nodes =
        cluster.listNodes().stream().filter(node -> node.instance() == 0).toList();
    AtomicBoolean needsNodes = new AtomicBoolean(true);
    for (LocalNode node : nodes) {
      Thread.ofPlatform()
          .daemon()
          .start(
              () -> {
                runCommand(node.role().toString(), configOption, "--name", node.name());
                if (needsNodes.get()) {
                  abortTraining(cluster);
                }
              });
    }
    ClusterReadiness.awaitReady(cluster, nodes);
    try (LoadGenerator generator =
        LoadGenerator.createWithHistory(
            workload, ServiceDirectories.fromConfig(cluster.getConfig()))) {
      generator.prepare();
      generator.start();
      generator.awaitEnd(LOAD_DURATION);
    }
    runCommand("status", configOption, "--json");
    runCommand("restore", configOption, "--cut", "latest", "--output", restoreDirectory.toString());
    needsNodes.set(false);
    runCommand("promote", configOption, "--no-start", "--output", restoreDirectory + "-promoted");
    runCommand("--help");
  }

  /** Halts, because an orderly exit would spend seconds on writing an incomplete cache. */
  private static void abortTraining(LocalCluster cluster) {
    try {
      Directories.deleteRecursively(cluster.getConfig().getControlDirectory());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      Runtime.getRuntime().halt(EXIT_NODE_FAILURE);
    }
  }

  private static void runCommand(String... arguments) {
    Main.createCommandLine().execute(arguments);
  }
}

package io.crosscut.cli;

import io.crosscut.agent.source.AdoptionFile;
import io.crosscut.platform.Disk;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standin.TimelineGuard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code crosscut adopt}. */
@Command(
    name = "adopt",
    description =
        "States that a source has the data of the promotion to the configured timeline, if it"
            + " cannot prove that itself. Run it on the source's host, as the user of its nodes,"
            + " when a stand-in or 'crosscut status' asks for it.",
    footer = "  crosscut adopt --config crosscut.toml --source database-0")
final class AdoptCommand extends ClusterCommand implements Callable<Integer> {
  record Summary(String source, int timeline) {}

  @Option(
      names = "--source",
      required = true,
      paramLabel = "NAME",
      description = "The name of the source.")
  String source;

  @Override
  public Integer call() throws IOException {
    ClusterConfig config = configOption.readConfig();
    if (config.getTimeline() == 1) {
      throw new UsageException(
          configOption.file + " has timeline 1, which has no promotion; pass the promoted file");
    }
    Disk disk = new SystemDisk();
    if (config.getSource(source) instanceof StandinConfig standin) {
      requireOwner(standin.dataDirectory());
      TimelineGuard.adoptDirectory(config, standin, disk);
    } else {
      AgentConfig agent =
          config
              .findAgentOf(source)
              .orElseThrow(() -> new UsageException("--source '" + source + "' has no [[agent]]"));
      requireOwner(agent.dataDirectory());
      new AdoptionFile(disk, config, agent).createFile();
    }
    reportOption.printReport(
        new Summary(source, config.getTimeline()),
        _ ->
            "The data of '%s' is adopted for timeline %d.".formatted(source, config.getTimeline()));
    return Main.EXIT_SUCCESS;
  }

  /** The node could not replace the files of another user. */
  private static void requireOwner(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      throw new UsageException(
          "data_directory "
              + directory
              + " does not exist; run this on the source's host, after starting its nodes");
    }
    UserPrincipal owner = Files.getOwner(directory);
    if (!owner.equals(Files.getOwner(Path.of("/proc/self")))) {
      throw new UsageException(
          "data_directory " + directory + " belongs to " + owner + "; run this as that user");
    }
  }
}

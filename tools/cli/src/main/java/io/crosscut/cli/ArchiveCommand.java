package io.crosscut.cli;

import io.crosscut.admin.decision.DecisionClient;
import io.crosscut.archive.key.ArchiveKey;
import io.crosscut.archive.key.Keyring;
import io.crosscut.archive.store.ObjectStore;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ArchiveConfig;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.Durations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code crosscut archive}. */
@Command(
    name = "archive",
    description = "Manages the keys and the retention of the archive.",
    subcommands = {
      ArchiveCommand.CreateKey.class,
      ArchiveCommand.RotateKey.class,
      ArchiveCommand.LowerRetention.class,
      ArchiveCommand.Detach.class
    },
    footerHeading = "%nExample:%n",
    footer = "  crosscut archive create-key archive.key")
final class ArchiveCommand {
  private static final String KEY_ADVICE =
      "Copy it to key_file on the standbys of group 1, and keep a copy outside both regions:"
          + " nothing restores the archive without it.";

  record KeyReport(String keyFile) {}

  /** The archive's effective retention, which is 0 once it is detached. */
  record RetentionReport(double retentionS) {}

  private ArchiveCommand() {}

  @Command(
      name = "create-key",
      description = "Writes the key for a new archive.",
      footerHeading = "%nExample:%n",
      footer = "  crosscut archive create-key archive.key")
  static final class CreateKey implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "The new file, which only its owner can read.")
    Path file;

    @Mixin ReportOption reportOption;

    @Override
    public Integer call() throws IOException {
      var _ = ArchiveKey.createFile(file);
      reportOption.printReport(
          new KeyReport(file.toString()), _ -> "Wrote " + file + ". " + KEY_ADVICE);
      return Main.EXIT_SUCCESS;
    }
  }

  @Command(
      name = "rotate-key",
      description =
          "Makes a new key the only one that opens the archive. It rewrites no data. Archiving"
              + " pauses until the standbys have the new file.",
      footerHeading = "%nExample:%n",
      footer = "  crosscut archive rotate-key --config crosscut.toml --new-key archive-2.key")
  static final class RotateKey implements Callable<Integer> {
    @Option(
        names = "--new-key",
        required = true,
        paramLabel = "FILE",
        description = "The new key, from 'crosscut archive create-key'.")
    Path newKeyFile;

    @Mixin BackupOptions backupOptions;
    @Mixin ReportOption reportOption;

    @Override
    public Integer call() throws IOException {
      ArchiveConfig archive =
          backupOptions
              .findArchive()
              .orElseThrow(() -> new UsageException("the configuration has no [archive] table"));
      ArchiveKey oldKey = ArchiveKey.readFile(archive.keyFile());
      ArchiveKey newKey = ArchiveKey.readFile(newKeyFile);
      if (Files.mismatch(archive.keyFile(), newKeyFile) < 0) {
        throw new UsageException(
            "--new-key "
                + newKeyFile
                + " equals the present key "
                + archive.keyFile()
                + "; replace that file only after the rotation");
      }
      try (ObjectStore store = backupOptions.openStore(archive)) {
        Keyring.rotateKey(store, oldKey, newKey);
      }
      reportOption.printReport(
          new KeyReport(newKeyFile.toString()),
          _ -> "Only " + newKeyFile + " opens the archive now. " + KEY_ADVICE);
      return Main.EXIT_SUCCESS;
    }
  }

  @Command(
      name = "lower-retention",
      description =
          "Applies a lower retention of the archive, which every standby's file must already have."
              + " Older cuts are then deleted, unless they are held. This cannot be undone.",
      footer = "  crosscut archive lower-retention 14d --config crosscut.toml")
  static final class LowerRetention extends ClusterCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DURATION", description = "The new retention, as in [archive].")
    Duration retention;

    @Override
    public Integer call() throws IOException {
      ClusterConfig config = configOption.readConfig();
      String duration = Durations.formatDuration(retention.toMillis());
      if (config.archive() == null || !config.archive().getRetention().equals(retention)) {
        throw new UsageException(
            configOption.file
                + " has no [archive] table with a retention of "
                + duration
                + "; edit it, copy it to every standby, and repeat this command");
      }
      try (DecisionClient decisions = new DecisionClient(config)) {
        decisions.setArchiveRetention(retention);
      }
      reportOption.printReport(
          new RetentionReport(retention.toMillis() / 1e3),
          _ -> "The archive's retention is " + duration + ".");
      return Main.EXIT_SUCCESS;
    }
  }

  @Command(
      name = "detach",
      description =
          "Lets cuts expire on the standbys without being archived, once no standby's file has"
              + " [archive]. It deletes nothing, but that archive cannot be attached again.",
      footer = "  crosscut archive detach --config crosscut.toml")
  static final class Detach extends ClusterCommand implements Callable<Integer> {
    @Option(
        names = "--abandon-evicted-cuts",
        description =
            "Detaches even if retained or held cuts from before a reseed need layers that only the"
                + " archive has. Without that archive, they cannot be restored.")
    boolean abandonsEvictedCuts;

    @Override
    public Integer call() throws IOException {
      ClusterConfig config = configOption.readConfig();
      if (config.archive() != null) {
        throw new UsageException(
            configOption.file
                + " has an [archive] table; remove it, copy the file to every standby, and repeat"
                + " this command");
      }
      try (DecisionClient decisions = new DecisionClient(config)) {
        decisions.detachArchive(abandonsEvictedCuts);
      }
      reportOption.printReport(
          new RetentionReport(0),
          _ ->
              "No archive is attached. 'crosscut restore --archive' still reads the cuts of the"
                  + " former one, including its holds.");
      return Main.EXIT_SUCCESS;
    }
  }
}

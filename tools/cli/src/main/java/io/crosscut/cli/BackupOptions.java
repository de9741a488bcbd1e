package io.crosscut.cli;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.CutCatalog;
import io.crosscut.admin.CutCaveats;
import io.crosscut.admin.TaskScope;
import io.crosscut.archive.ArchiveCatalog;
import io.crosscut.archive.store.ObjectStore;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ArchiveConfig;
import io.crosscut.protocol.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options that name a backup: its configuration, or its archive alone. */
final class BackupOptions {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The cluster's crosscut.toml. Required without --archive.")
  @Nullable Path configFile;

  @Option(
      names = "--archive",
      paramLabel = "DIR_OR_URL",
      description =
          "Uses only this archive, and no node. A URL has the form " + ArchiveConfig.URL_FORM + ".")
  @Nullable String location;

  @Option(names = "--archive-key", paramLabel = "FILE", description = "The key of --archive.")
  @Nullable Path keyFile;

  @Option(
      names = "--archive-credentials",
      paramLabel = "FILE",
      description =
          "The AWS credentials file for a URL. Default: AWS_ACCESS_KEY_ID and"
              + " AWS_SECRET_ACCESS_KEY.")
  @Nullable Path credentialsFile;

  @Option(
      names = "--archive-region",
      paramLabel = "REGION",
      description = "The region for a URL. Default: us-east-1.")
  @Nullable String region;

  @Option(
      names = "--archive-ca",
      paramLabel = "FILE",
      description = "The PEM certificates that sign the store's own. Default: those of the JDK.")
  @Nullable Path caFile;

  @Option(
      names = "--archive-as-of",
      paramLabel = "RFC3339",
      description =
          "Reads the object versions that a versioned bucket had at this time, and ignores delete"
              + " markers.")
  @Nullable Instant versionTime;

  @Spec(Spec.Target.MIXEE)
  @Nullable CommandSpec command;

  private final ConfigOption configOption = new ConfigOption();
  private @Nullable ArchiveCatalog archiveCatalog;

  boolean isArchiveAlone() {
    return location != null;
  }

  /** Returns the archive of the options, or else that of the configuration. */
  Optional<ArchiveConfig> findArchive() throws IOException {
    if (location == null) {
      return Optional.ofNullable(readConfig().archive());
    }
    if (keyFile == null) {
      throw new UsageException("--archive needs --archive-key FILE");
    }
    if (!location.contains("://")) {
      if (versionTime != null) {
        throw new UsageException("--archive-as-of needs the URL of a versioned bucket");
      }
      return Optional.of(
          ArchiveConfig.forDirectory(new PathConverter().convert(location), keyFile));
    }
    if (!ArchiveConfig.isValidUrl(location)) {
      throw new UsageException(
          "--archive is neither a directory nor of the form "
              + ArchiveConfig.URL_FORM
              + ", such as https://s3.us-east-1.amazonaws.com/backups/payments");
    }
    return Optional.of(
        new ArchiveConfig(null, location, region, credentialsFile, caFile, keyFile, null));
  }

  /** Returns the content of {@code --config}, or the sources that the archive describes. */
  ClusterConfig readConfig() throws IOException {
    if (isArchiveAlone()) {
      return openArchive().readConfig();
    }
    if (Stream.of(keyFile, credentialsFile, region, caFile, versionTime)
        .anyMatch(Objects::nonNull)) {
      throw new UsageException(
          "the --archive-... options need --archive; with --config, its [archive] table applies");
    }
    if (configFile == null) {
      throw new UsageException(
          "Missing required option: '--config=FILE', or --archive with --archive-key");
    }
    configOption.file = configFile;
    configOption.command = command;
    return configOption.readConfig();
  }

  /**
   * Opens the archive alone, or else the client of {@code connector} with the configured archive.
   */
  CutCatalog openCatalog(TaskScope.IoFunction<ClusterConfig, CatalogClient> connector)
      throws IOException {
    return isArchiveAlone() ? openArchive() : connector.apply(readConfig()).includeArchivedCuts();
  }

  /** Opens the store of {@code archive}, which {@link #findArchive} has returned. */
  ObjectStore openStore(ArchiveConfig archive) throws IOException {
    return ObjectStore.openStore(archive, versionTime);
  }

  /** Returns the warning that applies to every result from the archive alone. */
  Optional<String> findWarning() {
    return isArchiveAlone()
        ? Optional.of(
            "only the archive was read, so the standbys may have newer cuts and newer alerts")
        : Optional.empty();
  }

  /** Returns {@code caveats} for a JSON report: newer cuts than an archive's may always exist. */
  CutCaveats completeCaveats(CutCaveats caveats) {
    return CutCaveats.create(
            caveats.breaks(), caveats.alerts(), caveats.newerCutsMayExist() || isArchiveAlone())
        .withLastUntrackedEpoch(caveats.lastUntrackedEpoch());
  }

  private ArchiveCatalog openArchive() throws IOException {
    if (archiveCatalog == null) {
      archiveCatalog = new ArchiveCatalog(findArchive().orElseThrow(), versionTime);
    }
    return archiveCatalog;
  }
}

package io.crosscut.cli;

import io.crosscut.platform.OutputPaths;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.config.SharedHosts;
import io.crosscut.protocol.tls.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code crosscut init}. */
@Command(
    name = "init",
    description =
        "Writes the configuration and the certificates of a new cluster, and contacts no host. A"
            + " HOST can end with :PORT. Stand-ins have no TLS, so give them only addresses on"
            + " a private network.",
    showDefaultValues = true,
    footerHeading = "%nExample:%n",
    footer = "  crosscut init --dir cluster --coordinators p1,p2,p3 --standbys s1,s2,s3")
final class InitCommand implements Callable<Integer> {
  record Report(UUID clusterId, String config, List<String> files, List<String> warnings) {}

  @Option(
      names = "--dir",
      defaultValue = ".",
      paramLabel = "DIR",
      description = "Receives crosscut.toml and tls/.")
  Path directory;

  @Mixin ClusterLayoutOptions layoutOptions;
  @Mixin ReportOption reportOption;

  @Override
  public Integer call() throws IOException {
    ConfigOption output = new ConfigOption();
    output.file = directory.resolve(ConfigFiles.FILE_NAME).toAbsolutePath().normalize();
    for (Path path : List.of(output.file, directory.resolve(ConfigFiles.DEFAULT_TLS_DIRECTORY))) {
      if (Files.exists(path)) {
        throw new UsageException(
            path + " exists; use another --dir, or 'crosscut certificates issue' for new nodes");
      }
    }
    if (!Files.isDirectory(OutputPaths.findExistingPath(directory))) {
      throw new UsageException("--dir " + directory + " is not a directory; name a directory");
    }
    ClusterConfig config = layoutOptions.createConfig();
    Files.createDirectories(directory);
    ConfigFiles.write(new SystemDisk(), output.file, config);
    try {
      config = output.readConfig();
    } catch (UsageException e) {
      Files.delete(output.file);
      throw new UsageException("the options give an invalid " + e.getMessage(), e);
    }
    List<Path> files = CertificateAuthority.issueMissing(config);
    List<String> warnings = SharedHosts.listWarnings(config);
    warnings.forEach(reportOption::printWarning);
    reportOption.printReport(
        new Report(
            config.clusterId(),
            output.file.toString(),
            files.stream().map(Path::toString).toList(),
            warnings),
        report ->
            """
            Wrote %s and, beside it, tls/.
            'crosscut config files' and 'crosscut config units' list what each host needs.
            Commands such as status and restore need tls/operator.admin.pem.
            Keep tls/authority.pem here, and back it up: no node needs it.
            """
                .formatted(report.config()));
    return Main.EXIT_SUCCESS;
  }
}

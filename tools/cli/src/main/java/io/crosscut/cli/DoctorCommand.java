package io.crosscut.cli;

import io.crosscut.connector.Connectors;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.connector.external.ServerInspection;
import io.crosscut.connector.external.ServerInspection.Finding;
import io.crosscut.connector.external.ServerInspection.Severity;
import io.crosscut.connector.source.Source;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code crosscut doctor}. */
@Command(
    name = "doctor",
    description =
        "Checks the settings and privileges of external servers, and changes nothing. Exits with 1"
            + " if a server is unreachable or would break a promise. Needs the sources' secrets.",
    footer = "  crosscut doctor --config crosscut.toml")
final class DoctorCommand extends ClusterCommand implements Callable<Integer> {
  record SourceResult(String source, List<Finding> findings) {}

  record Result(boolean passed, List<SourceResult> sources) {}

  @Option(
      names = "--source",
      paramLabel = "NAME",
      description = "Checks only this source. Can be repeated.")
  List<String> sourceNames = new ArrayList<>();

  @Override
  public Integer call() {
    ClusterConfig config = configOption.readConfig();
    List<? extends SourceConfig> tables =
        sourceNames.isEmpty()
            ? config.sources()
            : sourceNames.stream().map(config::getSource).toList();
    List<SourceResult> sources =
        tables.stream().flatMap(table -> inspectSource(config, table).stream()).toList();
    boolean passed =
        sources.stream()
            .flatMap(source -> source.findings.stream())
            .allMatch(finding -> finding.severity() == Severity.WARNING);
    reportOption.printReport(new Result(passed, sources), DoctorCommand::formatResult);
    return passed ? Main.EXIT_SUCCESS : Main.EXIT_FAILURE;
  }

  /** Returns empty if the source has no server to inspect. */
  private static Optional<SourceResult> inspectSource(ClusterConfig config, SourceConfig table) {
    List<Finding> findings;
    try {
      Source source =
          Connectors.getByConfig(table)
              .createSource(() -> config, table.name(), new SystemClock(), new SystemDisk());
      if (!(source instanceof ServerInspection inspection)) {
        return Optional.empty();
      }
      try (source) {
        findings = inspection.inspectServer();
      }
    } catch (IOException | UncheckedIOException | UsageException e) {
      findings =
          List.of(
              new Finding(
                  Severity.ERROR,
                  "connection",
                  String.valueOf(e.getMessage()),
                  "check the server, and the addresses and secret files in its table"));
    }
    return Optional.of(new SourceResult(table.name(), findings));
  }

  private static String formatResult(Result result) {
    return result.sources.isEmpty()
        ? "No source has an external server, so there is nothing to check."
        : result.sources.stream().map(DoctorCommand::formatSource).collect(Collectors.joining());
  }

  private static String formatSource(SourceResult source) {
    return source.findings.isEmpty()
        ? source.source + ": ok\n"
        : source.findings.stream()
            .map(
                finding ->
                    "%s: %s: %s: %s\n  remedy: %s\n"
                        .formatted(
                            source.source,
                            finding.severity().name().toLowerCase(Locale.ROOT),
                            finding.subject(),
                            finding.problem(),
                            finding.remedy()))
            .collect(Collectors.joining());
  }
}

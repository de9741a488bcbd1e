package io.crosscut.cli;

import io.crosscut.platform.codec.Json;
import io.crosscut.restore.Restorer;
import io.crosscut.restore.directory.RecoveryListener;
import java.io.Console;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --json} option, and the output of a command that reports. */
public final class ReportOption implements RecoveryListener {
  @Option(names = "--json", description = "Prints JSON instead of text.")
  boolean json;

  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  private final Set<String> printedWarnings = new HashSet<>();

  /** Prints {@code report} as JSON, or as the text that {@code formatter} makes of it. */
  public <T> void printReport(T report, Function<T, String> formatter) {
    command
        .commandLine()
        .getOut()
        .println(json ? Json.format(report) : formatter.apply(report).stripTrailing());
  }

  /** Prints one of a series of reports: as one line of JSON, or as text and an empty line. */
  <T> void printRepeatedReport(T report, Function<T, String> formatter) {
    command
        .commandLine()
        .getOut()
        .println(
            json
                ? Json.MAPPER.writeValueAsString(report)
                : formatter.apply(report).stripTrailing() + "\n");
  }

  @Override
  public void printProgress(String line) {
    command.commandLine().getErr().println(line);
  }

  @Override
  public void printWarning(String message) {
    printProgress("crosscut: " + message);
  }

  @Override
  public void printWarningOnce(String message) {
    if (printedWarnings.add(message)) {
      printWarning(message);
    }
  }

  @Override
  public RestoreProgress showProgress(String title, Restorer restorer) {
    return new RestoreProgress(title, restorer, this);
  }

  static boolean isTerminal() {
    return Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
  }
}

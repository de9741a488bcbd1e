package io.crosscut.historycheck;

import io.crosscut.historycheck.observer.MoveCommand;
import io.crosscut.historycheck.observer.ObserveCommand;
import io.crosscut.historycheck.observer.PhaseCommand;
import io.crosscut.historycheck.observer.RestoreCommand;
import io.crosscut.historycheck.recorder.RecordCommand;
import io.crosscut.historycheck.support.ClusterFile;
import io.crosscut.historycheck.support.InputException;
import io.crosscut.historycheck.verdict.VerdictCommand;
import java.net.InetSocketAddress;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The checker's command line. */
@Command(
    name = "promise-check",
    description = "Checks promises P1 to P5 of a running cluster, through its clients and its CLI.",
    footer = "%nExample:%n  promise-check verdict --history history",
    subcommands = {
      ObserveCommand.class,
      RecordCommand.class,
      PhaseCommand.class,
      MoveCommand.class,
      RestoreCommand.class,
      VerdictCommand.class
    })
public final class Main {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Shows this help.")
  boolean helpRequested;

  private Main() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    return new CommandLine(new Main())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(InetSocketAddress.class, ClusterFile::parseAddress)
        .setParameterExceptionHandler(
            (exception, _) -> {
              exception
                  .getCommandLine()
                  .getErr()
                  .println("promise-check: " + exception.getMessage() + "; see --help");
              return 2;
            })
        .setExecutionExceptionHandler(
            (exception, commandLine, _) -> {
              if (!(exception instanceof InputException)) {
                throw exception;
              }
              commandLine.getErr().println("promise-check: " + exception.getMessage());
              return 2;
            });
  }
}

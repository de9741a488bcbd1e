package io.crosscut.cli;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.core.UsageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

/**
 * The {@code crosscut} command: parses arguments, and turns failures into messages and exit codes.
 */
@Command(
    name = "crosscut",
    description =
        "Continuous backup of a database, a message queue and an object store to one causally"
            + " closed cut.",
    footerHeading = "%nExample:%n",
    footer = "  crosscut demo",
    usageHelpAutoWidth = true,
    subcommands = {
      DemoCommand.class,
      LocalCommand.class,
      LoadCommand.class,
      BenchCommand.class,
      StatusCommand.class,
      CutsCommand.class,
      RestoreCommand.class,
      VerifyCommand.class,
      FollowCommand.class,
      PromoteCommand.class,
      DumpCommand.class,
      TopologyCommand.class,
      ReseedCommand.class,
      InitCommand.class,
      CertificatesCommand.class,
      ConfigCommand.class,
      CoordinatorCommand.class,
      AgentCommand.class,
      StandinCommand.class,
      StandbyCommand.class,
      LinkCommand.class,
    })
public final class Main {
  static final int EXIT_SUCCESS = 0;
  static final int EXIT_FAILURE = 1;
  static final int EXIT_USAGE = 2;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Shows this help.")
  boolean helpRequested;

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    return new CommandLine(new Main())
        .setExpandAtFiles(false)
        .registerConverter(Duration.class, new DurationConverter())
        .registerConverter(Instant.class, new InstantConverter())
        .registerConverter(CutArgument.class, CutArgument::parse)
        .setParameterExceptionHandler((error, _) -> reportUsageError(error))
        .setExecutionExceptionHandler((error, command, _) -> reportFailure(error, command));
  }

  private static int reportUsageError(ParameterException error) {
    CommandLine command = error.getCommandLine();
    command
        .getErr()
        .printf(
            "crosscut: %s%nSee '%s --help'.%n",
            error.getMessage(), command.getCommandSpec().qualifiedName());
    return EXIT_USAGE;
  }

  /** Only a defect in the program gets a stack trace. */
  private static int reportFailure(Exception error, CommandLine command) {
    Throwable cause =
        error instanceof UncheckedIOException || error instanceof CompletionException
            ? requireNonNullElse(error.getCause(), error)
            : error;
    if (cause instanceof UsageException || cause instanceof IOException) {
      // The message of a file system error can be the bare path; its class names the cause.
      command
          .getErr()
          .println(
              "crosscut: "
                  + (cause instanceof FileSystemException
                      ? cause.getClass().getSimpleName() + ": "
                      : "")
                  + cause.getMessage());
    } else {
      cause.printStackTrace(command.getErr());
    }
    return cause instanceof UsageException ? EXIT_USAGE : EXIT_FAILURE;
  }
}

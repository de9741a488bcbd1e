package io.crosscut.cli;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.tls.Credentials;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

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
    usageHelpAutoWidth = true)
public final class Main {
  public static final int EXIT_SUCCESS = 0;
  public static final int EXIT_FAILURE = 1;
  public static final int EXIT_USAGE = 2;

  /** The commands that connect at once, and whose start-up time matters. */
  private static final Set<String> EARLY_TLS_COMMANDS =
      Set.of("coordinator", "agent", "standby", "status", "cuts", "restore", "promote");

  /** The commands that compress or decompress frames. */
  private static final Set<String> FRAME_COMMANDS =
      Set.of(
          "agent",
          "standby",
          "restore",
          "verify",
          "follow",
          "host",
          "promote",
          "drill",
          "stranded");

  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          StatusCommand.class,
          EndpointsCommand.class,
          CutsCommand.class,
          ArchiveCommand.class,
          RestoreCommand.class,
          VerifyCommand.class,
          FollowCommand.class,
          UnfollowCommand.class,
          HostCommand.class,
          PromoteCommand.class,
          AdoptCommand.class,
          RecoverCommand.class,
          StrandedCommand.class,
          DrillCommand.class,
          AuditCommand.class,
          WaitCommand.class,
          DumpCommand.class,
          TopologyCommand.class,
          ReseedCommand.class,
          DependentsCommand.class,
          AcknowledgeCommand.class,
          RetentionCommand.class,
          InitCommand.class,
          CertificatesCommand.class,
          ConfigCommand.class,
          DoctorCommand.class,
          CompletionCommand.class,
          CoordinatorCommand.class,
          AgentCommand.class,
          StandinCommand.class,
          StandbyCommand.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Shows this help.")
  boolean helpRequested;

  @Mixin VersionOption versionOption;

  public static void main(String[] arguments) {
    if (arguments.length > 0 && EARLY_TLS_COMMANDS.contains(arguments[0])) {
      Credentials.initializeInBackground();
      ConfigFiles.initializeInBackground();
    }

    if (arguments.length > 0 && FRAME_COMMANDS.contains(arguments[0])) {
      try {
        Frames.loadCompressors();
      } catch (UsageException e) {
        System.err.println("crosscut: " + e.getMessage());
        System.exit(EXIT_USAGE);
      }
    }

    StandardOutput output = new StandardOutput();
    System.setOut(new PrintStream(new BufferedOutputStream(output), true, System.out.charset()));
    int exitCode =
        createCommandLine(selectCommands(arguments.length == 0 ? "" : arguments[0]))
            .execute(arguments);
    Optional<IOException> failure = output.findFailure();
    failure.ifPresent(
        cause ->
            System.err.println("crosscut: cannot write to standard output: " + cause.getMessage()));
    System.exit(failure.isPresent() && exitCode == EXIT_SUCCESS ? EXIT_FAILURE : exitCode);
  }

  /** Returns the parser of all commands that the help lists. */
  public static CommandLine createCommandLine() {
    return createCommandLine(listVisibleCommands());
  }

  /**
   * Building the models of all commands would add a quarter to the start-up time. A built-in
   * command does not load the extension.
   */
  private static List<Class<?>> selectCommands(String name) {
    return findCommand(SUBCOMMANDS, name)
        .or(() -> findCommand(Extensions.listCommands(), name))
        .<List<Class<?>>>map(List::of)
        .orElseGet(Main::listVisibleCommands);
  }

  private static Optional<Class<?>> findCommand(List<Class<?>> commands, String name) {
    return commands.stream()
        .filter(type -> type.getAnnotation(Command.class).name().equals(name))
        .findFirst();
  }

  /** The extension's commands come first, except for those that run a node. */
  private static List<Class<?>> listVisibleCommands() {
    List<Class<?>> added = Extensions.listCommands();
    return Stream.of(
            added.stream().filter(type -> !NodeCommand.class.isAssignableFrom(type)).toList(),
            SUBCOMMANDS,
            added.stream().filter(NodeCommand.class::isAssignableFrom).toList())
        .flatMap(List::stream)
        .filter(type -> !type.getAnnotation(Command.class).hidden())
        .toList();
  }

  private static CommandLine createCommandLine(List<Class<?>> subcommands) {
    CommandLine commandLine = new CommandLine(new Main());
    subcommands.forEach(commandLine::addSubcommand);
    return commandLine
        .setExpandAtFiles(false)
        .registerConverter(Path.class, new PathConverter())
        .registerConverter(Duration.class, new DurationConverter())
        .registerConverter(Instant.class, new InstantConverter())
        .registerConverter(CutArgument.class, CutArgument::parse)
        .setParameterExceptionHandler((error, _) -> reportUsageError(findRootError(error)))
        .setExecutionExceptionHandler((error, command, _) -> reportFailure(error, command));
  }

  /** The parser reports a misspelled option as a missing one, so unmatched arguments come first. */
  private static ParameterException findRootError(ParameterException error) {
    for (CommandLine command = error.getCommandLine();
        command != null;
        command = command.getParent()) {
      if (!command.getUnmatchedArguments().isEmpty()) {
        return new UnmatchedArgumentException(command, command.getUnmatchedArguments());
      }
    }
    return error;
  }

  private static int reportUsageError(ParameterException error) {
    CommandLine command = error.getCommandLine();
    command.getErr().println("crosscut: " + error.getMessage());
    UnmatchedArgumentException.printSuggestions(error, command.getErr());
    command.getErr().printf("See '%s --help'.%n", command.getCommandSpec().qualifiedName());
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

package io.crosscut.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

class HelpTest {
  static Stream<String> listCommandNames() {
    return listCommands(Main.createCommandLine())
        .map(command -> command.getCommandSpec().qualifiedName());
  }

  @ParameterizedTest
  @MethodSource("listCommandNames")
  void helpHasAnExampleThatParses(String commandName) {
    StringWriter output = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setUsageHelpAutoWidth(false)
            .setOut(new PrintWriter(output))
            .execute(splitArguments(commandName + " --help"));
    assertThat(exitCode).isZero();
    assertThat(output.toString()).startsWith("Usage: " + commandName).contains("Example:");

    String example = output.toString().replaceFirst("(?s).*Example:", "").strip();
    String shellLine = example.replace("\\\n", "");
    assertThat(shellLine).startsWith(commandName).hasLineCount(1);
    String firstPipelineStage = shellLine.replaceFirst("\\|.*", "");
    assertThat(Main.createCommandLine().parseArgs(splitArguments(firstPipelineStage)).errors())
        .isEmpty();
  }

  private static Stream<CommandLine> listCommands(CommandLine command) {
    return Stream.concat(
        Stream.of(command),
        command.getSubcommands().values().stream().flatMap(HelpTest::listCommands));
  }

  /** Returns the words of {@code commandLine} that follow the program name. */
  private static String[] splitArguments(String commandLine) {
    return Pattern.compile("\\s+").splitAsStream(commandLine).skip(1).toArray(String[]::new);
  }
}

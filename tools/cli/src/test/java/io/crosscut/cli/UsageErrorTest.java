package io.crosscut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UsageErrorTest {
  @ParameterizedTest
  @CsvSource({
    "stauts, crosscut status",
    "cuts lists, Did you mean: cuts list",
    "status --confg crosscut.toml, Possible solutions: --config",
    "help restore, 'Unmatched argument at index 0: ''help'''",
    "status, Missing required option",
    "promote --config crosscut.toml --output=, the path is empty"
  })
  void namesTheWrongArgument(String arguments, String expectedMessage) {
    StringWriter output = new StringWriter();
    StringWriter errorOutput = new StringWriter();

    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errorOutput))
            .execute(arguments.split("[ =]", -1));

    assertThat(exitCode).isEqualTo(Main.EXIT_USAGE);
    assertThat(output.toString()).isEmpty();
    assertThat(errorOutput.toString()).contains(expectedMessage);
  }

  @Test
  void outputToAFullDiskFailsTheCommand() throws Exception {
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "wait",
                "--help")
            .redirectOutput(new File("/dev/full"))
            .start();

    assertThat(process.errorReader(UTF_8).readAllAsString())
        .contains("cannot write to standard output");
    assertThat(process.waitFor()).isEqualTo(Main.EXIT_FAILURE);
  }
}

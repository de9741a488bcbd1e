package io.crosscut.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;

/** Keeps docs/cli.md equal to the commands and options that exist. */
class CliReferenceTest {
  private static final Pattern SECTION =
      Pattern.compile("(?ms)^### (crosscut[^\\n]*)\\n(.*?)(?=^#|\\z)");
  private static final Pattern OPTION_ROW = Pattern.compile("(?m)^\\| `(--[a-z0-9-]+)");

  @Test
  void referenceHasExactlyTheCommandsAndTheirOptions() throws IOException {
    List<String> documented = new ArrayList<>();
    for (Matcher section = SECTION.matcher(Files.readString(Path.of("../../docs/cli.md")));
        section.find(); ) {
      String command = section.group(1);
      documented.add(command);
      OPTION_ROW
          .matcher(section.group(2))
          .results()
          .forEach(row -> documented.add(command + " " + row.group(1)));
    }

    assertThat(documented)
        .containsExactlyInAnyOrderElementsOf(listEntries(Main.createCommandLine()));
  }

  private static List<String> listEntries(CommandLine command) {
    String name = command.getCommandSpec().qualifiedName();
    List<String> entries = new ArrayList<>(List.of(name));
    for (OptionSpec option : command.getCommandSpec().options()) {
      if (!option.hidden() && !option.inherited()) {
        entries.add(name + " " + option.longestName());
      }
    }
    command
        .getSubcommands()
        .values()
        .forEach(subcommand -> entries.addAll(listEntries(subcommand)));
    return entries;
  }
}

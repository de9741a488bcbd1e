package io.crosscut.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;

/**
 * Keeps docs/reference/cli.md equal to the commands and options that exist. A command's section
 * lists each option at the start of a list item, or after "Common options:". There, {@code
 * --archive*} stands for all options of the section "Archive options".
 */
class CliReferenceTest {
  private static final Pattern COMMAND_SECTION =
      Pattern.compile("(?ms)^### (crosscut[^\\n]*)\\n(.*?)(?=^#|\\z)");
  private static final Pattern ARCHIVE_SECTION =
      Pattern.compile("(?ms)^## Archive options\\n(.*?)^#");
  private static final Pattern OPTION_LIST =
      Pattern.compile("(?m)(?:^- |Common\\soptions:\\s)((?:`[^`]+`(?:,\\s+)?)+)");
  private static final Pattern OPTION_NAME = Pattern.compile("(?<=`)--[a-z0-9*-]+");

  @Test
  void referenceHasExactlyTheCommandsAndTheirOptions() throws IOException {
    String reference = Files.readString(Path.of("../../docs/reference/cli.md"));
    List<String> archiveOptions =
        listOptions(
            ARCHIVE_SECTION.matcher(reference).results().findFirst().orElseThrow().group(1));
    List<String> documented = new ArrayList<>();
    for (Matcher section = COMMAND_SECTION.matcher(reference); section.find(); ) {
      String command = section.group(1);
      documented.add(command);
      for (String option : listOptions(section.group(2))) {
        for (String name : option.equals("--archive*") ? archiveOptions : List.of(option)) {
          documented.add(command + " " + name);
        }
      }
    }

    assertThat(documented)
        .containsExactlyInAnyOrderElementsOf(listEntries(Main.createCommandLine()));
  }

  private static List<String> listOptions(String section) {
    return OPTION_LIST
        .matcher(section)
        .results()
        .flatMap(list -> OPTION_NAME.matcher(list.group(1)).results())
        .map(MatchResult::group)
        .toList();
  }

  private static List<String> listEntries(CommandLine command) {
    String name = command.getCommandSpec().qualifiedName();
    List<String> entries = new ArrayList<>();
    for (OptionSpec option : command.getCommandSpec().options()) {
      if (!option.hidden() && !option.inherited()) {
        entries.add(name + " " + option.longestName());
      }
    }
    // A command that only groups subcommands has no section.
    if (!entries.isEmpty() || command.getSubcommands().isEmpty()) {
      entries.add(name);
    }
    command
        .getSubcommands()
        .values()
        .forEach(subcommand -> entries.addAll(listEntries(subcommand)));
    return entries;
  }
}

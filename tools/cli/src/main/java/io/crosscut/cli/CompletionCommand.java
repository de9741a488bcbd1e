package io.crosscut.cli;

import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code crosscut completion}. */
@Command(
    name = "completion",
    description =
        "Prints the completion script for bash and zsh. Load it with 'source <(crosscut"
            + " completion)'.",
    footerHeading = "%nExample:%n",
    footer = "  crosscut completion | sudo tee /etc/bash_completion.d/crosscut")
final class CompletionCommand implements Runnable {
  @Spec CommandSpec command;

  @Override
  public void run() {
    // The running command line knows only this subcommand.
    CommandLine root = Main.createCommandLine();
    command.commandLine().getOut().println(AutoComplete.bash(root.getCommandName(), root));
  }
}

package io.crosscut.cli;

import java.io.PrintWriter;
import java.io.Writer;

/** Runs a command in the test's JVM, which saves the start of a process. */
public final class InProcessCommand {
  private InProcessCommand() {}

  /** Returns the exit code. */
  public static int runCommand(Writer output, Writer errorOutput, String... arguments) {
    return Main.createCommandLine()
        .setOut(new PrintWriter(output, true))
        .setErr(new PrintWriter(errorOutput, true))
        .execute(arguments);
  }
}

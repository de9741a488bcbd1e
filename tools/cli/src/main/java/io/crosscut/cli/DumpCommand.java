package io.crosscut.cli;

import io.crosscut.audit.DirectoryDump;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code crosscut dump}. */
@Command(
    name = "dump",
    description =
        "Prints a restored directory, or a stopped source's data directory, as JSON Lines.",
    footerHeading = "%nExample:%n",
    footer = "  crosscut dump --data restored | sha256sum")
final class DumpCommand implements Callable<Integer> {
  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "The directory to print.")
  Path dataDirectory;

  @Option(names = "--json", description = "Has no effect: the output is always JSON Lines.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    // System.out would hide a closed pipe or a full disk.
    OutputStream output = new BufferedOutputStream(new StandardOutput());
    try {
      DirectoryDump.writeJsonLines(dataDirectory, output);
      output.flush();
    } catch (IOException e) {
      // Like a process that SIGPIPE ends, fail without a message when the reader has exited.
      if (StandardOutput.isClosedPipe(e)) {
        return Main.EXIT_FAILURE;
      }
      throw e;
    }
    return Main.EXIT_SUCCESS;
  }
}

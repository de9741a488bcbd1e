package io.crosscut.cli;

import io.crosscut.audit.DirectoryDump;
import io.crosscut.connector.audit.DumpSupport.DumpOptions;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Set;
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

  @Option(
      names = "--values",
      description = "Adds the content of each row, message and object, in Base64.")
  boolean includesValues;

  @Option(
      names = "--stream",
      split = ",",
      paramLabel = "NAME",
      description = "Prints only these streams.")
  Set<String> streams = new LinkedHashSet<>();

  @Option(
      names = "--key-prefix",
      paramLabel = "TEXT",
      description = "Prints only the rows, messages and objects whose key starts with this.")
  String keyPrefix = "";

  @Option(names = "--json", description = "Has no effect: the output is always JSON Lines.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    // System.out would hide a closed pipe or a full disk.
    OutputStream output = new BufferedOutputStream(new StandardOutput());
    try {
      DirectoryDump.writeJsonLines(
          dataDirectory, new DumpOptions(includesValues, streams, keyPrefix), output);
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

package io.crosscut.cli;

import static java.util.Objects.requireNonNullElse;

import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;

/** The {@code --version} option. */
@Command(versionProvider = VersionOption.class)
final class VersionOption implements IVersionProvider {
  @Option(
      names = {"-V", "--version"},
      versionHelp = true,
      description = "Shows the version.")
  boolean versionRequested;

  /**
   * The version comes from the jar's manifest, which a directory of classes lacks. The launcher
   * passes the commit.
   */
  @Override
  public String[] getVersion() {
    String version = VersionOption.class.getPackage().getImplementationVersion();
    String commit = System.getProperty("crosscut.commit", "");
    return new String[] {
      "crosscut %s (commit %s)"
          .formatted(
              requireNonNullElse(version, "unpackaged"), commit.isEmpty() ? "unknown" : commit)
    };
  }
}

package io.crosscut.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** A command that reads a cluster's configuration and prints a report. */
@Command(footerHeading = "%nExample:%n")
abstract class ClusterCommand {
  @Mixin ConfigOption configOption;
  @Mixin ReportOption reportOption;
}

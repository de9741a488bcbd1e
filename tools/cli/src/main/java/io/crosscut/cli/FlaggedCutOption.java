package io.crosscut.cli;

import io.crosscut.admin.FlaggedCutPolicy;
import picocli.CommandLine.Option;

/** The {@code --accept-flagged} option. */
final class FlaggedCutOption {
  @Option(
      names = "--accept-flagged",
      description = "Accepts a flagged cut, which may not be causally closed.")
  boolean acceptsFlagged;

  FlaggedCutPolicy getPolicy() {
    return acceptsFlagged ? FlaggedCutPolicy.ACCEPT : FlaggedCutPolicy.REFUSE;
  }
}

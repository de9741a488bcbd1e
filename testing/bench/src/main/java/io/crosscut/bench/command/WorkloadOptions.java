package io.crosscut.bench.command;

import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The {@code --workload} and {@code --scale} options. */
final class WorkloadOptions {
  static final Duration PROGRESS_PERIOD = Duration.ofSeconds(5);

  @Option(
      names = "--workload",
      required = true,
      paramLabel = "FILE",
      description = "The workload file; see docs/reference/workloads.md.")
  Path file;

  @Option(
      names = "--scale",
      paramLabel = "FACTOR",
      description =
          "Multiplies rates, link bandwidth, initial key counts and disk limits. Default: 1.")
  double scale = 1;
}

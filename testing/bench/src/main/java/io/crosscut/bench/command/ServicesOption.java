package io.crosscut.bench.command;

import io.crosscut.bench.services.ServerType;
import picocli.CommandLine.Option;

/** The {@code --services} option. */
final class ServicesOption {
  @Option(
      names = "--services",
      paramLabel = "TYPE",
      description =
          "'real' for PostgreSQL, Kafka and an S3 server, which are installed if necessary."
              + " Default: standin.")
  ServerType type = ServerType.STANDIN;
}

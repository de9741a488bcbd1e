package io.crosscut.cli;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.HostConfig;
import io.crosscut.restore.directory.RecoveryListener;
import io.crosscut.restore.fleet.FleetSession;
import io.crosscut.restore.fleet.PromotedFleet;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code promote} that select {@code [[host]]} tables. */
final class FleetOptions {
  private static final Duration DEFAULT_HOST_TIMEOUT = Duration.ofSeconds(10);

  @Option(
      names = "--to",
      paramLabel = "REGION",
      description =
          "The region whose hosts take over. Default: 'standby', in a cluster's first promotion.")
  @Nullable String region;

  @Option(
      names = "--without",
      split = ",",
      paramLabel = "NAME",
      description = "Gives the nodes of these hosts to the others, without waiting for them.")
  List<String> excludedHosts = List.of();

  @Option(
      names = "--host-timeout",
      paramLabel = "DURATION",
      description = "The time after which a host that does not answer is lost (default: 10s).")
  @Nullable Duration hostTimeout;

  void requireAbsent() {
    if (region != null || !excludedHosts.isEmpty() || hostTimeout != null) {
      throw new UsageException(
          "--to, --without and --host-timeout apply to [[host]] tables; omit them or --output");
    }
  }

  PromotedFleet createTarget(ClusterConfig config, int timeline, RecoveryListener listener) {
    if (config.hosts().isEmpty()) {
      throw new UsageException(
          "the configuration has no [[host]] table; promote into a directory with --output DIR");
    }
    if (region == null && timeline > 2) {
      throw new UsageException(
          "--to is missing, and timeline %d can be in any region; use one of %s"
              .formatted(timeline - 1, config.listRegions()));
    }
    Duration timeout = requireNonNullElse(hostTimeout, DEFAULT_HOST_TIMEOUT);
    if (timeout.toSeconds() < 1 || timeout.toDays() > 0) {
      throw new UsageException("--host-timeout is out of range; use at least 1s and less than 24h");
    }
    return new PromotedFleet(
        config,
        timeline,
        new FleetSession.Options(
            requireNonNullElse(region, HostConfig.DEFAULT_REGION),
            Set.copyOf(excludedHosts),
            timeout),
        listener);
  }
}

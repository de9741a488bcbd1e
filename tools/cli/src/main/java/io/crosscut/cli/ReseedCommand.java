package io.crosscut.cli;

import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange;
import io.crosscut.protocol.topology.TopologyChange.RequestReseed;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code crosscut reseed}. */
@Command(
    name = "reseed",
    description =
        "Backs up a source again from a new snapshot, as after 'diverged' in status. No new cut is"
            + " saved until the standbys have the snapshot. Earlier cuts stay restorable.",
    footer = "  crosscut reseed --config crosscut.toml --source database-0")
final class ReseedCommand extends ClusterCommand implements Callable<Integer> {
  record Summary(String source, long topologyEpoch) {}

  @Mixin CoordinatorOptions coordinatorOptions;

  @Option(
      names = "--source",
      required = true,
      paramLabel = "NAME",
      description = "The name of the source's [[standin]] table.")
  String source;

  @Option(
      names = "--accept-empty",
      description =
          "Also accepts a diverged source that is empty, although the backup has its data."
              + " 'crosscut restore --source' gets that data back.")
  boolean acceptsEmpty;

  @Override
  public Integer call() throws IOException {
    ClusterConfig config = configOption.readConfig();
    Topology topology =
        coordinatorOptions
            .commitChange(config, current -> createChange(current, acceptsEmpty))
            .after();
    if (!acceptsEmpty && isDiverged(topology)) {
      EmptySourceCheck.requireNoEmptyReplacement(config, source, coordinatorOptions.timeout);
      topology =
          coordinatorOptions
              .commitChange(config, current -> createChange(current, /* acceptsBreak= */ true))
              .after();
    }
    if (isDiverged(topology)) {
      throw new IOException(
          "source '"
              + source
              + "' diverged during the request; see 'crosscut status', then repeat the command to"
              + " accept the break");
    }
    reportOption.printReport(
        new Summary(source, topology.epoch()),
        _ -> "The reseed of '" + source + "' is requested. 'crosscut status' shows its progress.");
    return Main.EXIT_SUCCESS;
  }

  private boolean isDiverged(Topology topology) {
    return topology.findSource(topology.timeline(), source).orElseThrow().state()
        == SourceHistory.State.DIVERGED;
  }

  /** Returns empty for a source with a break, unless {@code acceptsBreak}. */
  private Optional<TopologyChange> createChange(Topology topology, boolean acceptsBreak) {
    SourceHistory history =
        topology
            .findSource(topology.timeline(), source)
            .orElseThrow(
                () ->
                    new UsageException(
                        "--source '"
                            + source
                            + "' is not in the topology; use one of "
                            + topology.listCurrentSources().stream()
                                .map(SourceHistory::getName)
                                .toList()));
    return history.isCurrentGenerationBroken() && !acceptsBreak
        ? Optional.empty()
        : Optional.of(RequestReseed.fromHistory(history));
  }
}

package io.crosscut.cli;

import io.crosscut.platform.UsageException;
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

  @Override
  public Integer call() throws IOException {
    Topology topology =
        coordinatorOptions.commitChange(configOption.readConfig(), this::createChange).after();
    if (topology.findSource(topology.timeline(), source).orElseThrow().state()
        == SourceHistory.State.DIVERGED) {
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

  private Optional<TopologyChange> createChange(Topology topology) {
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
    return Optional.of(RequestReseed.fromHistory(history));
  }
}

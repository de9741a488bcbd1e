package io.crosscut.cli;

import io.crosscut.connector.Connectors;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.epoch.TopologyClient;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code crosscut topology}. */
@Command(
    name = "topology",
    description = "Shows and extends the sources and streams that cuts cover.",
    subcommands = {TopologyCommand.Show.class, TopologyCommand.Apply.class},
    footerHeading = "%nExample:%n",
    footer = "  crosscut topology show --config crosscut.toml")
final class TopologyCommand {
  @Command(
      name = "show",
      description = "Shows the topology that the coordinators have committed.",
      footer = "  crosscut topology show --config crosscut.toml --json")
  static final class Show extends ClusterCommand implements Callable<Integer> {
    @Mixin CoordinatorOptions coordinatorOptions;

    @Override
    public Integer call() throws IOException {
      reportOption.printReport(
          coordinatorOptions.commitChange(configOption.readConfig(), _ -> Optional.empty()).after(),
          Show::formatTopology);
      return Main.EXIT_SUCCESS;
    }

    private static String formatTopology(Topology topology) {
      List<String> lines = new ArrayList<>();
      lines.add("Timeline " + topology.timeline() + ", last changed in epoch " + topology.epoch());
      for (SourceHistory source : topology.listCurrentSources()) {
        lines.add(
            "%n%s (%s), agent %s, group %d%s: %s"
                .formatted(
                    source.getName(),
                    source.definition().service(),
                    source.agent(),
                    source.placement().getGroup(),
                    source.placement().isMoving()
                        ? ", moving to group " + source.placement().targetGroup()
                        : "",
                    formatConstant(source.state())));
        Map<Long, List<String>> streamsByFirstEpoch = new TreeMap<>();
        List<String> streams = source.definition().streams();
        for (int index = 0; index < streams.size(); index++) {
          streamsByFirstEpoch
              .computeIfAbsent(source.streamFirstEpochs().get(index), _ -> new ArrayList<>())
              .add(streams.get(index));
        }
        streamsByFirstEpoch.forEach(
            (epoch, names) ->
                lines.add("  streams from epoch " + epoch + ": " + String.join(", ", names)));
        for (Generation generation : source.generations()) {
          lines.add(
              "  generation from epoch "
                  + generation.firstEpoch()
                  + ": "
                  + formatConstant(generation.cause()));
        }
        source.placement().assignments().stream()
            .skip(1)
            .forEach(
                move -> lines.add("  group " + move.group() + " from epoch " + move.firstEpoch()));
        for (HistoryBreak historyBreak : source.breaks()) {
          lines.add(
              "  break after epoch "
                  + historyBreak.lastClosedEpoch()
                  + ": "
                  + historyBreak.detail());
        }
      }
      return String.join("\n", lines);
    }

    private static String formatConstant(Enum<?> constant) {
      return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
  }

  @Command(
      name = "apply",
      description =
          "Adds the configuration's new sources and appended streams to the backup, and starts to"
              + " move each source whose group has changed. First copy the file to all hosts, and"
              + " start the new stand-ins and agents.",
      footer = "  crosscut topology apply --config crosscut.toml")
  static final class Apply extends ClusterCommand implements Callable<Integer> {
    record Summary(
        long topologyEpoch,
        List<String> addedStreams,
        List<String> movingSources,
        Map<String, String> reassignedSources) {
      static Summary compareTopologies(Topology before, Topology after) {
        Set<String> addedStreams = listStreams(after);
        addedStreams.removeAll(listStreams(before));
        Map<String, String> agentsBySource = new TreeMap<>();
        for (SourceHistory source : after.listCurrentSources()) {
          before
              .findSource(source.timeline(), source.getName())
              .filter(previous -> !previous.agent().equals(source.agent()))
              .ifPresent(_ -> agentsBySource.put(source.getName(), source.agent()));
        }
        return new Summary(
            after.epoch(),
            List.copyOf(addedStreams),
            after.listCurrentSources().stream()
                .filter(source -> source.placement().isMoving())
                .map(SourceHistory::getName)
                .toList(),
            agentsBySource);
      }
    }

    @Mixin CoordinatorOptions coordinatorOptions;

    @Override
    public Integer call() throws IOException {
      ClusterConfig config = configOption.readConfig();
      // First, because it also refuses sources that cannot share a backup.
      List<String> warnings = ConnectorWarnings.listWarnings(config);
      TopologyClient.Result result =
          coordinatorOptions.commitChange(
              config,
              topology -> {
                Connectors.validateSources(
                    config,
                    topology.listCurrentSources().stream().map(SourceHistory::definition).toList());
                return Optional.of(DefineSources.fromConfig(config));
              });
      warnings.forEach(reportOption::printWarning);
      reportOption.printReport(
          Summary.compareTopologies(result.before(), result.after()), Apply::formatSummary);
      return Main.EXIT_SUCCESS;
    }

    static String formatSummary(Summary summary) {
      List<String> lines = new ArrayList<>();
      if (!summary.addedStreams.isEmpty()) {
        lines.add(
            "Cuts from epoch %s also cover %s."
                .formatted(summary.topologyEpoch, String.join(", ", summary.addedStreams)));
      }
      summary.reassignedSources.forEach(
          (source, agent) -> lines.add("Source " + source + " now has the agent " + agent + "."));
      if (!summary.movingSources.isEmpty()) {
        lines.add(
            "Moving %s in the background; 'crosscut topology show' tells when that is done."
                .formatted(String.join(", ", summary.movingSources)));
      }
      return lines.isEmpty()
          ? "The topology already has every stream of the configuration."
          : String.join("\n", lines);
    }

    private static Set<String> listStreams(Topology topology) {
      return topology.listCurrentSources().stream()
          .flatMap(source -> source.definition().streams().stream())
          .collect(Collectors.toCollection(LinkedHashSet::new));
    }
  }
}

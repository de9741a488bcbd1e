package io.crosscut.coordinator;

import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.Placement;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Recovers committed changes that the log and the standbys lack from the agents' topologies. One
 * agent is evidence only for its own source. A change that the source's agent lacks has had no
 * effect, so its requester can repeat it. See journal/kb49-forged-topology.md.
 */
final class TopologyRecovery {
  /** A topology of the current timeline that the writer of {@code agent} claims to have stored. */
  record Report(String agent, Topology topology) {}

  private record ReportedSource(String agent, long topologyEpoch, SourceHistory source) {}

  private TopologyRecovery() {}

  /** Returns the sources of {@code base} with the changes that {@code reports} prove. */
  static List<SourceHistory> mergeSources(
      Topology base, List<Report> reports, ClusterConfig config) {
    List<ReportedSource> entries =
        reports.stream()
            .sorted(Comparator.comparingLong(report -> -report.topology.epoch()))
            .flatMap(
                report ->
                    report.topology.listCurrentSources().stream()
                        .map(
                            source ->
                                new ReportedSource(report.agent, report.topology.epoch(), source)))
            .toList();
    if (entries.isEmpty()) {
      return base.sources();
    }
    int timeline = entries.getFirst().source.timeline();
    Map<String, List<ReportedSource>> entriesByName = new LinkedHashMap<>();
    entries.forEach(
        entry ->
            entriesByName
                .computeIfAbsent(entry.source.getName(), _ -> new ArrayList<>())
                .add(entry));
    List<SourceHistory> merged = new ArrayList<>();
    for (SourceHistory known : base.sources()) {
      List<ReportedSource> versions =
          known.timeline() == timeline ? entriesByName.remove(known.getName()) : null;
      merged.add(versions == null ? known : selectExtension(known, base.epoch(), versions, config));
    }
    List<SourceHistory> additions = new ArrayList<>();
    for (List<ReportedSource> versions : entriesByName.values()) {
      selectAddition(base.timeline() < timeline, versions, config)
          .filter(source -> source.getFirstEpoch() > base.epoch())
          .ifPresent(additions::add);
    }
    if (base.timeline() < timeline && !additions.isEmpty()) {
      additions.addAll(rebuildUnprovenSources(additions, reports, config));
      List<String> reportedNames = List.copyOf(entriesByName.keySet());
      // The reported order keeps the result equal to a correct report.
      additions.sort(
          Comparator.comparingLong(SourceHistory::getFirstEpoch)
              .thenComparing(
                  source -> reportedNames.indexOf(source.getName()), Integer::compareUnsigned));
    }
    merged.addAll(additions);
    return merged;
  }

  /**
   * Returns the configured sources that {@code proven} lacks, from the timeline's first epoch. No
   * standby has this timeline, so no cut has them otherwise. A source that two agents omit is a
   * later edit of {@code config}.
   */
  private static List<SourceHistory> rebuildUnprovenSources(
      List<SourceHistory> proven, List<Report> reports, ClusterConfig config) {
    SourceHistory first =
        Collections.min(proven, Comparator.comparingLong(SourceHistory::getFirstEpoch));
    return DefineSources.fromConfig(config).sources().stream()
        .map(
            definition -> SourceHistory.create(definition, first.timeline(), first.getFirstEpoch()))
        .filter(
            source -> proven.stream().noneMatch(other -> other.getName().equals(source.getName())))
        .filter(source -> countOmittingAgents(source, reports) < 2)
        .toList();
  }

  private static long countOmittingAgents(SourceHistory source, List<Report> reports) {
    return reports.stream()
        .filter(report -> report.topology.findSource(source.timeline(), source.getName()).isEmpty())
        .map(Report::agent)
        .distinct()
        .count();
  }

  private static SourceHistory selectExtension(
      SourceHistory known, long knownEpoch, List<ReportedSource> versions, ClusterConfig config) {
    return versions.stream()
        .filter(
            entry ->
                isCorroborated(entry, versions)
                    || (isOwnEntry(entry)
                        && (entry.agent.equals(known.agent())
                            || isConfigured(config, entry.agent, known.getName()))
                        && isExtension(known, knownEpoch, entry)))
        .map(ReportedSource::source)
        .findFirst()
        .orElse(known);
  }

  /** The configuration defines a timeline's first sources, and an operator adds the later ones. */
  private static Optional<SourceHistory> selectAddition(
      boolean isFirstTopology, List<ReportedSource> versions, ClusterConfig config) {
    Stream<ReportedSource> proven =
        versions.stream()
            .filter(
                entry ->
                    isCorroborated(entry, versions)
                        || (isOwnEntry(entry) && isListedByOther(entry, versions)));
    Stream<ReportedSource> configured =
        versions.stream()
            .filter(
                entry ->
                    isFirstTopology
                        ? isOwnEntry(entry)
                            && entry.source.getFirstEpoch() <= Math.max(1, entry.topologyEpoch)
                            && isConfigured(config, entry.agent, entry.source.getName())
                        : isUnchangedDefinition(config, entry.source))
            .sorted(Comparator.comparing(entry -> !isOwnEntry(entry)));
    return Stream.concat(proven, configured).map(ReportedSource::source).findFirst();
  }

  private static boolean isConfigured(ClusterConfig config, String agent, String source) {
    return config.findAgentOf(source).filter(node -> node.getBaseName().equals(agent)).isPresent();
  }

  /** Returns whether {@code source} is what applying {@code config} has added. */
  private static boolean isUnchangedDefinition(ClusterConfig config, SourceHistory source) {
    return DefineSources.fromConfig(config).sources().stream()
        .map(
            definition ->
                SourceHistory.create(definition, source.timeline(), source.getFirstEpoch()))
        .anyMatch(source::equals);
  }

  private static boolean isOwnEntry(ReportedSource entry) {
    return entry.agent.equals(entry.source.agent());
  }

  private static boolean isCorroborated(ReportedSource entry, List<ReportedSource> versions) {
    return versions.stream()
        .anyMatch(other -> !other.agent.equals(entry.agent) && other.source.equals(entry.source));
  }

  private static boolean isListedByOther(ReportedSource entry, List<ReportedSource> versions) {
    return versions.stream()
        .anyMatch(
            other -> !other.agent.equals(entry.agent) && other.source.agent().equals(entry.agent));
  }

  /** Returns whether {@code entry} keeps the generations, streams and groups of earlier cuts. */
  private static boolean isExtension(SourceHistory known, long knownEpoch, ReportedSource entry) {
    SourceHistory source = entry.source;
    return source.definition().service().equals(known.definition().service())
        && hasPrefix(source.definition().streams(), known.definition().streams())
        && hasPrefix(source.streamFirstEpochs(), known.streamFirstEpochs())
        && hasPrefix(source.generations(), known.generations())
        && hasPrefix(source.placement().assignments(), known.placement().assignments())
        && Stream.of(
                source.streamFirstEpochs().stream().skip(known.streamFirstEpochs().size()),
                source.generations().stream()
                    .skip(known.generations().size())
                    .map(Generation::firstEpoch),
                source.placement().assignments().stream()
                    .skip(known.placement().assignments().size())
                    .map(Placement.Assignment::firstEpoch))
            .flatMap(epochs -> epochs)
            .allMatch(epoch -> epoch > knownEpoch && epoch <= entry.topologyEpoch);
  }

  private static boolean hasPrefix(List<?> values, List<?> prefix) {
    return Collections.indexOfSubList(values, prefix) == 0;
  }
}

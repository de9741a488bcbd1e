package io.crosscut.systemtests.simulation;

import io.crosscut.connector.source.SourceTopology;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.simulation.ConfigTrees;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.standin.StandinConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import tools.jackson.databind.node.ObjectNode;

/**
 * The replica groups of a simulated system, and the operator's choice of a group for each source.
 *
 * @param sourceGroups by the number in the source's name
 */
record ClusterLayout(int streamsPerSource, int groupCount, List<Integer> sourceGroups) {
  static final int MAX_STREAMS_PER_SOURCE = 11;
  static final ClusterLayout ONE_GROUP = create(1, 1, 1, 1, 1);

  private static final int GROUP_SIZE = 3;
  private static final String SOURCE_PREFIX = "source-";
  private static final String PROMOTED_PREFIX = "promoted-";

  static final List<String> PROMOTED_COORDINATOR_HOSTS =
      SimulatedClusters.COORDINATORS.stream().map(name -> PROMOTED_PREFIX + name).toList();

  static ClusterLayout create(int groupCount, Integer... sourceGroups) {
    return new ClusterLayout(2, groupCount, List.of(sourceGroups));
  }

  /** Half of the results have several groups, any of which can be empty. */
  static ClusterLayout createRandom(RandomGenerator random) {
    int groupCount = random.nextBoolean() ? 1 : random.nextInt(3) == 0 ? 3 : 2;
    return create(
        groupCount,
        random
            .ints(ONE_GROUP.sourceGroups.size(), 1, groupCount + 1)
            .boxed()
            .toArray(Integer[]::new));
  }

  static List<String> listStandbys(int group) {
    return IntStream.range((group - 1) * GROUP_SIZE, group * GROUP_SIZE)
        .mapToObj(index -> "standby-" + index)
        .toList();
  }

  List<String> listStandbys() {
    return IntStream.rangeClosed(1, groupCount)
        .mapToObj(ClusterLayout::listStandbys)
        .flatMap(List::stream)
        .toList();
  }

  int getGroup(String source) {
    return sourceGroups.get(parseIndex(source));
  }

  ClusterLayout addGroup() {
    return new ClusterLayout(streamsPerSource, groupCount + 1, sourceGroups);
  }

  ClusterLayout moveSource(String source, int group) {
    List<Integer> groups = new ArrayList<>(sourceGroups);
    groups.set(parseIndex(source), group);
    return new ClusterLayout(streamsPerSource, groupCount, groups);
  }

  /** Returns the sources at the start, or with {@code grown} those after the topology change. */
  List<SourceTopology> defineSources(SystemParameters parameters, boolean grown) {
    return IntStream.range(0, parameters.sourceCount() + (grown ? 1 : 0))
        .mapToObj(
            index ->
                new SourceTopology(
                    SOURCE_PREFIX + index,
                    "database",
                    IntStream.range(0, streamsPerSource + (grown && index == 1 ? 1 : 0))
                        .mapToObj(stream -> "db/" + (index * (streamsPerSource + 1) + stream))
                        .toList()))
        .toList();
  }

  ClusterConfig createConfig(
      SystemParameters parameters, List<SourceTopology> sources, int timeline) {
    ObjectNode tree =
        ConfigTrees.toTree(
            convertToStandins(
                SimulatedClusters.createConfig(sources, parameters.epochIntervalMs())));
    tree.put("timeline", timeline).put("retention_s", parameters.retentionS());
    tree.get("standin")
        .forEach(
            standin ->
                ((ObjectNode) standin).put("backlog_limit_bytes", parameters.backlogLimitBytes()));
    tree.get("agent")
        .forEach(
            agent -> ((ObjectNode) agent).put("group", getGroup(agent.get("source").asString())));
    tree.putArray("standby");
    for (int group = 1; group <= groupCount; group++) {
      for (String name : listStandbys(group)) {
        tree.withArray("/standby")
            .addObject()
            .put("name", name)
            .put("address", name + ":7000")
            .put("data_directory", "/data/" + name)
            .put("disk_limit_bytes", parameters.diskLimitBytes())
            .put("group", group);
      }
    }
    for (String table : timeline == 1 ? List.<String>of() : List.of("coordinator", "standin")) {
      tree.get(table)
          .forEach(
              node ->
                  ((ObjectNode) node)
                      .put("address", PROMOTED_PREFIX + node.get("address").asString()));
    }
    return ConfigTrees.fromTree(tree);
  }

  private static int parseIndex(String source) {
    return Integer.parseInt(source.substring(SOURCE_PREFIX.length()));
  }

  private static ClusterConfig convertToStandins(ClusterConfig config) {
    return config.withSources(
        config.sources().stream()
            .map(
                source ->
                    new StandinConfig(
                        source.name(),
                        source.service(),
                        SimulatedClusters.getAddress(source.name()),
                        SimulatedClusters.getDataDirectory(source.name()),
                        source.streams(),
                        null))
            .toList());
  }
}

package io.crosscut.protocol.config;

import io.crosscut.platform.Names;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.config.NodeConfig.CoordinatorConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.config.NodeConfig.StandinConfig;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The constraints on the values of a {@link ClusterConfig}. Each throws {@link
 * InvalidKeyException}.
 */
final class ConfigValidator {

  private static final long MIN_LIMIT_BYTES = 1_000_000;

  private static final long MAX_RETENTION_S = DurationKey.RETENTION.maxMs / 1000;

  private final ClusterConfig config;
  private final Map<String, String> keysByName = new HashMap<>();
  private final Map<String, String> keysByStream = new HashMap<>();
  private final Map<String, String> keysByAgentSource = new HashMap<>();

  private ConfigValidator(ClusterConfig config) {
    this.config = config;
  }

  static void validate(ClusterConfig config) {
    ConfigValidator validator = new ConfigValidator(config);
    validator.validateTopLevel();
    Map<String, NodeConfig> nodesByTable = indexByTable(config);
    nodesByTable.forEach(validator::validateNode);
    if (nodesByTable.size() > config.standins().size()) {
      validator.validateBackup(nodesByTable);
    }
    if (config.link() != null) {
      validator.validateLink(config.link());
    }
    HostResources.requireNoCollision(config, nodesByTable);
  }

  /** Returns the nodes by the key of their table, such as {@code standby[2]}. */
  private static Map<String, NodeConfig> indexByTable(ClusterConfig config) {
    Map<String, NodeConfig> nodesByTable = new LinkedHashMap<>();
    Map<Role, Integer> nodeCounts = new EnumMap<>(Role.class);
    for (NodeConfig node : config.listNodes()) {
      int index = nodeCounts.merge(node.getRole(), 1, Integer::sum) - 1;
      nodesByTable.put(node.getRole() + "[" + index + "]", node);
    }
    return nodesByTable;
  }

  private void validateTopLevel() {
    requireAtLeast("timeline", config.timeline(), 1);
    requireAtLeast("epoch_interval_ms", config.epochIntervalMs(), DurationKey.EPOCH_INTERVAL.minMs);
    requireAtLeast(
        "max_clock_error_ms", config.maxClockErrorMs(), DurationKey.MAX_CLOCK_ERROR.minMs);
    validateRetention("retention_s", config.retentionS());
    validateName("tls.operator", config.getOperatorName());
    require(
        !config.standins().isEmpty(),
        "standin",
        "is missing; add a [[standin]] table for each source host");
  }

  private void validateNode(String table, NodeConfig node) {
    validateName(table + ".name", node.name());
    requireUnique(keysByName, table + ".name", node.name());
    switch (node) {
      case CoordinatorConfig _ -> {}
      case AgentConfig agent -> requireUnique(keysByAgentSource, table + ".source", agent.source());
      case StandbyConfig standby -> {
        requireAtLeast(table + ".group", standby.group(), 1);
        requireAtLeast(table + ".disk_limit_bytes", standby.diskLimitBytes(), MIN_LIMIT_BYTES);
        require(
            config.link() == null || standby.linkAddress() != null,
            table + ".link_address",
            "is missing, so traffic would bypass [link]; add it");
      }
      case StandinConfig standin -> {
        require(
            !standin.streams().isEmpty(), table + ".streams", "is empty; list at least one stream");
        standin
            .streams()
            .forEach(stream -> requireUnique(keysByStream, table + ".streams", stream));
        requireAtLeast(
            table + ".backlog_limit_bytes", standin.backlogLimitBytes(), MIN_LIMIT_BYTES);
        validateRetention(table + ".retention_s", standin.retentionS());
      }
    }
  }

  private void validateBackup(Map<String, NodeConfig> nodesByTable) {
    require(
        config.coordinators().size() == ClusterConfig.GROUP_SIZE,
        "coordinator",
        "has %s tables; write exactly %s [[coordinator]] tables",
        config.coordinators().size(),
        ClusterConfig.GROUP_SIZE);
    Map<Integer, List<StandbyConfig>> groups = StandbyConfig.indexByGroup(config.standbys());
    groups.putIfAbsent(ClusterConfig.CATALOG_GROUP, List.of());
    groups.forEach(
        (group, standbys) ->
            require(
                standbys.size() == ClusterConfig.GROUP_SIZE,
                "standby",
                "has %s tables with group = %s; write exactly %s [[standby]] tables for each group",
                standbys.size(),
                group,
                ClusterConfig.GROUP_SIZE));
    Set<String> sources =
        config.standins().stream()
            .map(StandinConfig::name)
            .collect(Collectors.toCollection(TreeSet::new));
    nodesByTable.forEach(
        (table, node) -> {
          if (node instanceof AgentConfig agent) {
            require(
                sources.contains(agent.source()),
                table + ".source",
                "'%s' names no [[standin]]; use one of %s",
                agent.source(),
                sources);
            require(
                groups.containsKey(agent.getGroup()),
                table + ".group",
                "is %s, which no [[standby]] has; use one of %s",
                agent.getGroup(),
                groups.keySet());
          }
        });
    nodesByTable.forEach(
        (table, node) ->
            require(
                node.getRole() != Role.STANDIN || keysByAgentSource.containsKey(node.name()),
                table,
                "has no agent; add an [[agent]] with source = \"%s\"",
                node.name()));
  }

  private void validateLink(LinkConfig link) {
    validateName("link.name", link.name());
    requireUnique(keysByName, "link.name", link.name());
    requireAtLeast("link.rtt_ms", link.rttMs(), 0);
    requireAtLeast("link.jitter_ms", link.jitterMs(), 0);
    require(
        Double.isFinite(link.mbitS()) && link.mbitS() > 0,
        "link.mbit_s",
        "is %s; set it to a finite number above 0",
        link.mbitS());
  }

  private static void validateName(String key, String name) {
    require(Names.SYNTAX.matcher(name).matches(), key, "'%s' is invalid; %s", name, Names.REMEDY);
  }

  private static void validateRetention(String key, @Nullable Double seconds) {
    if (seconds != null) {
      require(
          seconds >= 0.001 && seconds <= MAX_RETENTION_S,
          key,
          "is %s; set it to between 0.001 and %s",
          seconds,
          MAX_RETENTION_S);
    }
  }

  private static void requireAtLeast(String key, @Nullable Number value, long minimum) {
    if (value != null) {
      require(Double.isFinite(value.doubleValue()), key, "is %s; set it to a finite number", value);
      require(
          value.doubleValue() >= (double) minimum,
          key,
          "is %s; set it to %s or more",
          value,
          minimum);
    }
  }

  private static void requireUnique(Map<String, String> keysByValue, String key, String value) {
    String firstKey = keysByValue.putIfAbsent(value, key);
    if (firstKey != null) {
      throw new InvalidKeyException(
          key, "repeats '" + value + "' of " + firstKey + "; make each unique");
    }
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency for one method.
  private static void require(boolean condition, String key, String format, Object... arguments) {
    if (!condition) {
      throw new InvalidKeyException(key, String.format(format, arguments));
    }
  }
}

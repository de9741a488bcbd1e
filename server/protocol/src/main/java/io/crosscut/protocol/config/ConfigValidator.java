package io.crosscut.protocol.config;

import static io.crosscut.connector.config.KeyConstraints.MIN_LIMIT_BYTES;
import static io.crosscut.connector.config.KeyConstraints.require;
import static io.crosscut.connector.config.KeyConstraints.requireAtLeast;
import static io.crosscut.connector.config.KeyConstraints.validateRetention;

import io.crosscut.connector.config.SourceConfig;
import io.crosscut.platform.InvalidKeyException;
import io.crosscut.platform.Names;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The constraints on the values of a {@link ClusterConfig}. Each throws {@link
 * InvalidKeyException}.
 */
final class ConfigValidator {

  private final ClusterConfig config;
  private final Map<String, String> keysByName = new HashMap<>();
  private final Map<String, String> keysByStream = new HashMap<>();
  private final Map<String, AgentConfig> firstAgentsBySource = new HashMap<>();
  private final Map<String, String> keysByAgentBaseName = new HashMap<>();

  private ConfigValidator(ClusterConfig config) {
    this.config = config;
  }

  static void validate(ClusterConfig config) {
    ConfigValidator validator = new ConfigValidator(config);
    validator.validateTopLevel();
    Map<String, NodeConfig> nodesByTable =
        indexByTable(config.listNodes(), node -> node.getRole().toString());
    Map<String, SourceConfig> sourcesByTable =
        indexByTable(config.sources(), SourceTables::getTableName);
    nodesByTable.forEach(validator::validateNode);
    sourcesByTable.forEach(validator::validateSource);
    if (nodesByTable.size() > config.listSourceNodes().size()) {
      validator.validateBackup(nodesByTable, sourcesByTable);
    }
    if (config.link() != null) {
      validator.validateLink(config.link());
    }
    if (config.archive() != null) {
      config.archive().validateKeys(config);
    }
    if (config.schedule() != null) {
      config.schedule().validateKeys();
    }
    for (int index = 0; index < config.hosts().size(); index++) {
      String key = "host[" + index + "].name";
      validateName(key, config.hosts().get(index).name());
      requireUnique(validator.keysByName, key, config.hosts().get(index).name());
    }
    HostValidator.validate(config);
    HostResources.requireNoCollision(config, nodesByTable);
  }

  /** Validates tables that belong to no cluster. */
  static void validateSources(List<SourceConfig> sources) {
    ClusterConfig config =
        ClusterConfig.createWithDefaults(new UUID(0, 0), List.of(), List.of(), sources, List.of());
    indexByTable(sources, SourceTables::getTableName)
        .forEach(new ConfigValidator(config)::validateSource);
  }

  /** Returns {@code elements} by the key of their table, such as {@code standby[2]}. */
  private static <T> Map<String, T> indexByTable(
      List<? extends T> elements, Function<T, String> tableNameAccessor) {
    Map<String, T> elementsByTable = new LinkedHashMap<>();
    Map<String, Integer> tableCounts = new HashMap<>();
    for (T element : elements) {
      String tableName = tableNameAccessor.apply(element);
      int index = tableCounts.merge(tableName, 1, Integer::sum) - 1;
      elementsByTable.put(tableName + "[" + index + "]", element);
    }
    return elementsByTable;
  }

  private void validateTopLevel() {
    requireAtLeast("timeline", config.timeline(), 1);
    requireAtLeast("epoch_interval_ms", config.epochIntervalMs(), DurationKey.EPOCH_INTERVAL.minMs);
    requireAtLeast(
        "max_clock_error_ms", config.maxClockErrorMs(), DurationKey.MAX_CLOCK_ERROR.minMs);
    validateRetention("retention_s", config.retentionS());
    validateName("tls.operator", config.getOperatorName());
    if (config.sources().isEmpty()) {
      throw new InvalidKeyException(
          String.join(" or ", SourceTables.listTableNames()),
          "is missing; add a " + formatSourceTables() + " table for each source host");
    }
  }

  private static String formatSourceTables() {
    return SourceTables.listTableNames().stream()
        .map("[[%s]]"::formatted)
        .collect(Collectors.joining(" or "));
  }

  private void validateSource(String table, SourceConfig source) {
    // validateNode has checked the name of a node.
    if (!(source instanceof NodeConfig)) {
      validateName(table + ".name", source.name());
      requireUnique(keysByName, table + ".name", source.name());
    }
    require(!source.streams().isEmpty(), table + ".streams", "is empty; list at least one stream");
    source.streams().forEach(stream -> requireUnique(keysByStream, table + ".streams", stream));
    try {
      source.validateKeys();
    } catch (InvalidKeyException e) {
      throw e.prependTable(table);
    }
  }

  private void validateAgent(String table, AgentConfig agent) {
    boolean isOnServiceHost =
        config.listSourceNodes().stream().anyMatch(node -> node.name().equals(agent.source()));
    if (agent.host() != null) {
      require(
          !isOnServiceHost,
          table + ".host",
          "is set, but the agent of '%s' runs on the host of that service; remove the key",
          agent.source());
      HostResources.validateHost(table + ".host", agent.host());
    }
    AgentConfig first = firstAgentsBySource.putIfAbsent(agent.source(), agent);
    if (first == null) {
      requireUnique(keysByAgentBaseName, table + ".name", agent.getBaseName());
      return;
    }
    require(
        !isOnServiceHost,
        table + ".source",
        "repeats '%s' of agent '%s'; only an external source can have several agents",
        agent.source(),
        first.name());
    require(
        agent.getBaseName().equals(first.getBaseName()),
        table + ".name",
        "is '%s', but '%s' is an agent of the same source; name it '%s.SUFFIX'",
        agent.name(),
        first.name(),
        first.getBaseName());
    require(
        agent.getGroup() == first.getGroup(),
        table + ".group",
        "is %s, but agent '%s' of the same source has group %s; make them equal",
        agent.getGroup(),
        first.name(),
        first.getGroup());
  }

  private void validateNode(String table, NodeConfig node) {
    if (!(node instanceof AgentConfig && AgentNames.SYNTAX.matcher(node.name()).matches())) {
      validateName(table + ".name", node.name());
    }
    requireUnique(keysByName, table + ".name", node.name());
    switch (node) {
      case AgentConfig agent -> validateAgent(table, agent);
      case StandbyConfig standby -> {
        requireAtLeast(table + ".group", standby.group(), 1);
        requireAtLeast(table + ".disk_limit_bytes", standby.diskLimitBytes(), MIN_LIMIT_BYTES);
        require(
            config.link() == null || standby.linkAddress() != null,
            table + ".link_address",
            "is missing, so traffic would bypass [link]; add it");
      }
      default -> {}
    }
  }

  private void validateBackup(
      Map<String, NodeConfig> nodesByTable, Map<String, SourceConfig> sourcesByTable) {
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
        config.sources().stream()
            .map(SourceConfig::name)
            .collect(Collectors.toCollection(TreeSet::new));
    nodesByTable.forEach(
        (table, node) -> {
          if (node instanceof AgentConfig agent) {
            require(
                sources.contains(agent.source()),
                table + ".source",
                "'%s' names no %s; use one of %s",
                agent.source(),
                formatSourceTables(),
                sources);
            require(
                groups.containsKey(agent.getGroup()),
                table + ".group",
                "is %s, which no [[standby]] has; use one of %s",
                agent.getGroup(),
                groups.keySet());
          }
        });
    sourcesByTable.forEach(
        (table, source) ->
            require(
                firstAgentsBySource.containsKey(source.name()),
                table,
                "has no agent; add an [[agent]] with source = \"%s\"",
                source.name()));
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

  private static void requireUnique(Map<String, String> keysByValue, String key, String value) {
    String firstKey = keysByValue.putIfAbsent(value, key);
    if (firstKey != null) {
      throw new InvalidKeyException(
          key, "repeats '" + value + "' of " + firstKey + "; make each unique");
    }
  }
}

package io.crosscut.protocol.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.connector.Connector;
import io.crosscut.connector.Connectors;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.platform.Disk;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.storage.AtomicFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.node.ObjectNode;

/** Reads and writes {@code crosscut.toml}. */
public final class ConfigFiles {
  public static final String FILE_NAME = "crosscut.toml";
  public static final String DEFAULT_TLS_DIRECTORY = "tls";

  private ConfigFiles() {}

  /**
   * Builds the deserializers of {@link #read} on another thread, while a command parses its
   * arguments.
   */
  public static void initializeInBackground() {
    Thread.ofPlatform()
        .name("config-loader")
        .daemon()
        .start(new FutureTask<>(ConfigFiles::createReaders));
  }

  private static ObjectReader createReaders() {
    for (Connector connector : Connectors.listInstalled()) {
      var _ = TomlFiles.MAPPER.readerFor(connector.getConfigType().arrayType());
    }
    return TomlFiles.MAPPER.readerFor(ClusterConfig.class);
  }

  /** Returns a valid configuration, or throws a {@link UsageException} that names the key. */
  public static ClusterConfig read(Path file) {
    return read(file, _ -> {});
  }

  /** Acts like {@link #read(Path)}, and also lets each connector validate its tables together. */
  public static ClusterConfig readWithValidSources(Path file) {
    return read(file, config -> Connectors.validateSources(config, List.of()));
  }

  private static ClusterConfig read(Path file, Consumer<ClusterConfig> validator) {
    ClusterConfig config =
        TomlFiles.parseFile(
            file,
            ClusterConfig.class,
            (root, reader) -> {
              ClusterConfig parsed = parseConfig(root, reader);
              validator.accept(parsed);
              return parsed;
            });
    TlsConfig tls = requireNonNullElse(config.tls(), new TlsConfig(null, null));
    Path defaultTlsDirectory =
        file.toAbsolutePath().normalize().resolveSibling(DEFAULT_TLS_DIRECTORY);
    return config.withTls(
        new TlsConfig(requireNonNullElse(tls.directory(), defaultTlsDirectory), tls.operator()));
  }

  private static ClusterConfig parseConfig(ObjectNode root, ObjectReader reader) {
    DurationKey.convertDurations(root);
    List<SourceConfig> sources = SourceTables.removeSources(root, reader);
    ClusterConfig config = reader.<ClusterConfig>readValue(root).withSources(sources);
    ConfigValidator.validate(config);
    return config;
  }

  /** Writes {@code config} with one table for each node, for operators to edit. */
  public static void write(Disk disk, Path file, ClusterConfig config) throws IOException {
    AtomicFiles.replace(disk, file, UTF_8.encode(formatText(config)));
  }

  /**
   * Returns the configuration in {@code text}, which is from {@link #formatText} and has absolute
   * paths.
   */
  public static ClusterConfig parseText(String text) {
    return TomlFiles.parseText(
        text, Path.of(FILE_NAME), ClusterConfig.class, ConfigFiles::parseConfig);
  }

  /** Returns the content that {@link #write} gives a file. */
  public static String formatText(ClusterConfig config) {
    StringBuilder text = new StringBuilder();
    ObjectNode root = TomlFiles.MAPPER.valueToTree(config);
    SourceTables.addSources(root, config.sources());
    // The agents follow the sources that they name.
    Stream.of("agent", "host", "link", "tls", "schedule", "archive")
        .forEach(table -> root.set(table, root.remove(table)));
    appendTable(text, "", root);
    return text.toString();
  }

  /** Jackson's TOML generator writes tables inline only, on one line. */
  static void appendTable(StringBuilder text, String prefix, JsonNode table) {
    StringBuilder subtables = new StringBuilder();
    table.forEachEntry(
        (key, value) -> {
          // An empty array at the top would exclude the tables that an operator adds.
          boolean isOmitted =
              value.isNull() || (prefix.isEmpty() && value.isArray() && value.isEmpty());
          if (value.isObject()) {
            String name = prefix + formatKey(key);
            appendTable(subtables.append("\n[" + name + "]\n"), name + ".", value);
          } else if (!value.isEmpty() && value.valueStream().allMatch(JsonNode::isObject)) {
            String name = prefix + formatKey(key);
            value.forEach(
                element ->
                    appendTable(subtables.append("\n[[" + name + "]]\n"), name + ".", element));
          } else if (!isOmitted) {
            text.append(formatAssignment(key, value));
          }
        });
    text.append(subtables);
  }

  /** Returns the line that sets {@code key} to {@code value}, with its terminator. */
  public static String formatAssignment(String key, Object value) {
    return TomlFiles.MAPPER.writeValueAsString(Map.of(key, value));
  }

  /** Quotes {@code key} if TOML requires it. */
  private static String formatKey(String key) {
    String assignment = formatAssignment(key, 0);
    return assignment.substring(0, assignment.lastIndexOf(" = "));
  }
}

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
    ClusterConfig config = TomlFiles.parseFile(file, ClusterConfig.class, ConfigFiles::parseConfig);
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
    StringBuilder text = new StringBuilder();
    ObjectNode root = TomlFiles.MAPPER.valueToTree(config);
    SourceTables.addSources(root, config.sources());
    // The agents follow the sources that they name.
    Stream.of("agent", "link", "tls").forEach(table -> root.set(table, root.remove(table)));
    appendTable(text, "", root);
    AtomicFiles.replace(disk, file, UTF_8.encode(text.toString()));
  }

  /** Jackson's TOML generator writes tables inline only, on one line. */
  private static void appendTable(StringBuilder text, String prefix, JsonNode table) {
    StringBuilder subtables = new StringBuilder();
    table.forEachEntry(
        (key, value) -> {
          if (value.isObject()) {
            appendTable(subtables.append("\n[" + prefix + key + "]\n"), prefix + key + ".", value);
          } else if (value.path(0).isObject()) {
            value.forEach(
                element ->
                    appendTable(
                        subtables.append("\n[[" + prefix + key + "]]\n"),
                        prefix + key + ".",
                        element));
          } else if (!value.isNull() && !(value.isArray() && value.isEmpty())) {
            text.append(TomlFiles.MAPPER.writeValueAsString(Map.of(key, value)));
          }
        });
    text.append(subtables);
  }
}

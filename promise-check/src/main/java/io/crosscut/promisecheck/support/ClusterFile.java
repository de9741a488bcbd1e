package io.crosscut.promisecheck.support;

import io.crosscut.client.wait.SavedCutClient;
import io.crosscut.standinclient.ServiceDirectory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.toml.TomlMapper;

/** The {@code --config} option, and the documented keys of that file that the checker needs. */
public final class ClusterFile {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The cluster's crosscut.toml.")
  Path path;

  public static InetSocketAddress parseAddress(String address) {
    if (!address.matches(".+:[0-9]{1,5}")) {
      throw new TypeConversionException("address '" + address + "' must have the form HOST:PORT");
    }
    int colonIndex = address.lastIndexOf(':');
    var parsed =
        new InetSocketAddress(
            address.substring(0, colonIndex), Integer.parseInt(address.substring(colonIndex + 1)));
    if (parsed.isUnresolved()) {
      throw new TypeConversionException("the host of address '" + address + "' is unknown");
    }
    return parsed;
  }

  public Path getPath() {
    return path;
  }

  public ServiceDirectory readServiceDirectory() {
    return readValue(
        config -> {
          Map<String, InetSocketAddress> addressesByStream = new HashMap<>();
          for (JsonNode standin : config.required("standin")) {
            InetSocketAddress address = parseAddress(standin.required("address").asString());
            standin
                .required("streams")
                .forEach(stream -> addressesByStream.put(stream.asString(), address));
          }
          return new ServiceDirectory(
              parseClusterId(config), config.path("timeline").asInt(1), addressesByStream);
        });
  }

  public SavedCutClient createSavedCutClient(Path trustFile) {
    List<String> addresses = readValue(config -> config.findValuesAsString("wait_address"));
    try {
      return new SavedCutClient(readValue(ClusterFile::parseClusterId), addresses, trustFile);
    } catch (IOException | IllegalArgumentException exception) {
      throw new InputException(
          "cannot use --trust %s (%s); name the cluster's trust.pem, and set wait_address in --config"
              .formatted(trustFile, exception),
          exception);
    }
  }

  /** Returns the names of the standbys of each replica group. */
  public Collection<List<String>> readStandbyGroups() {
    return readValue(
        config ->
            config
                .required("standby")
                .valueStream()
                .collect(
                    Collectors.groupingBy(
                        standby -> standby.path("group").asInt(1),
                        Collectors.mapping(
                            standby -> standby.required("name").asString(), Collectors.toList())))
                .values());
  }

  /** Returns the retention of cuts, or null for the default, which outlasts any run. */
  public @Nullable Long readRetentionSeconds() {
    JsonNode retention = readValue(config -> config.path("retention_s"));
    if (retention.isString() || readValue(config -> config.has("retention"))) {
      throw new InputException(
          path + " has a retention with a unit; pass a copy with retention_s as a number");
    }
    return retention.isNumber() ? retention.asLong() : null;
  }

  private static UUID parseClusterId(JsonNode config) {
    return UUID.fromString(config.required("cluster_id").asString());
  }

  private <T> T readValue(Function<JsonNode, T> parser) {
    try {
      return parser.apply(new TomlMapper().readTree(path));
    } catch (JacksonException | IllegalArgumentException | TypeConversionException exception) {
      throw new InputException(
          "cannot use --config %s: %s; validate it with 'crosscut config check'"
              .formatted(path, exception.getMessage()),
          exception);
    }
  }
}

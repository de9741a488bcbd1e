package io.crosscut.historycheck.support;

import io.crosscut.client.wait.SavedCutClient;
import io.crosscut.standinclient.ServiceDirectory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.toml.TomlMapper;

/** The {@code --config} option, and the documented keys of that file that the checker needs. */
public final class ClusterFile {
  private static final Pattern DURATION_TERM =
      Pattern.compile("\\G\\h*(\\d+(?:\\.\\d+)?)\\h*([A-Za-z]+)\\h*");
  private static final Map<String, Duration> UNITS_BY_PATTERN =
      Map.of(
          "(?i)w|weeks?", Duration.ofDays(7),
          "(?i)d|days?", Duration.ofDays(1),
          "(?i)h|hrs?|hours?", Duration.ofHours(1),
          "m|(?i)mins?|minutes?", Duration.ofMinutes(1),
          "(?i)s|secs?|seconds?", Duration.ofSeconds(1),
          "(?i)ms|milliseconds?", Duration.ofMillis(1));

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
    return readValue(
        config -> {
          if (config.has("retention")) {
            return parseSeconds(config.required("retention").asString());
          }
          JsonNode value = config.path("retention_s");
          return value.isMissingNode()
              ? null
              : parseSeconds(
                  value.isNumber() ? value.asLong() + "s" : appendUnit(value.asString()));
        });
  }

  private static String appendUnit(String seconds) {
    return seconds.matches("[0-9.]+") ? seconds + "s" : seconds;
  }

  /** Rounds down. The checker shares no code with the backup, so it has its own parser. */
  private static long parseSeconds(String duration) {
    double milliseconds = 0;
    int endIndex = 0;
    for (Matcher term = DURATION_TERM.matcher(duration); term.find(); endIndex = term.end()) {
      milliseconds += Double.parseDouble(term.group(1)) * parseUnit(term.group(2)).toMillis();
    }
    if (endIndex == 0 || endIndex < duration.length()) {
      throw new IllegalArgumentException("retention '" + duration + "' is not a duration");
    }
    return Math.round(milliseconds) / 1000;
  }

  private static Duration parseUnit(String unit) {
    return UNITS_BY_PATTERN.entrySet().stream()
        .filter(entry -> unit.matches(entry.getKey()))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException("retention has the unknown unit " + unit))
        .getValue();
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

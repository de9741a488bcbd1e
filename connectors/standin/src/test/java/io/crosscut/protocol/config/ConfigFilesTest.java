package io.crosscut.protocol.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standin.StandinConnector;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigFilesTest {
  private static final String VALID =
      """
      cluster_id = "7b0c1f0e-6a55-4c59-9d0b-0d6f6f1c2a11"
      epoch_interval_ms = 50

      [[standin]]
      name = "db-0"
      service = "database"
      address = "127.0.0.1:7001"
      data_directory = "data/db-0"
      streams = ["db/0", "db/1"]

      [link]
      name = "link"
      control_address = "127.0.0.1:7002"
      rtt_ms = 80
      mbit_s = 0.5
      """;

  @TempDir Path directory;

  @Test
  void appliesDefaultsAndResolvesRelativePaths() throws IOException {
    ClusterConfig config = readText(VALID);
    assertThat(config.getEpochInterval()).hasMillis(50);
    assertThat(config.getTimeline()).isEqualTo(1);
    assertThat(config.standbys()).isEmpty();
    assertThat(config.getSource("db-0", StandinConfig.class).dataDirectory())
        .isEqualTo(directory.resolve("data/db-0"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          retention = "35d"       | P35D
          retention = "35 Days"   | P35D
          retention = "5w"        | P35D
          retention = "1h 30m"    | PT90M
          retention = "1.5h"      | PT90M
          retention = "250ms"     | PT0.25S
          retention_s = "35d"     | P35D
          retention_s = 35        | PT35S
          retention_s = "35"      | PT35S
          retention_s = 0.25      | PT0.25S
          """)
  void readsRetentionWithAndWithoutAUnit(String line, Duration expectedRetention)
      throws IOException {
    assertThat(readText(line + "\n" + VALID).getRetention()).isEqualTo(expectedRetention);
  }

  @Test
  void readsEveryDurationWithAUnit() throws IOException {
    ClusterConfig config =
        readText(
            VALID
                .replace(
                    "epoch_interval_ms = 50", "epoch_interval = '1s'\nmax_clock_error = '0.5s'")
                .replace("streams", "retention = '1min'\nstreams"));

    assertThat(config.getEpochInterval()).hasSeconds(1);
    assertThat(config.getMaxClockError()).hasMillis(500);
    assertThat(config.getSource("db-0", StandinConfig.class).retentionS()).isEqualTo(60);
  }

  @Test
  void refusesBothKeysOfADuration() {
    assertThatThrownBy(() -> readText("epoch_interval = '1s'\n" + VALID))
        .hasMessageContaining("line 1: epoch_interval repeats epoch_interval_ms");
  }

  @Test
  void readsWhatItWrites() throws IOException {
    ClusterConfig config = readText(VALID);
    Path copy = directory.resolve("copy.toml");
    ConfigFiles.write(new SystemDisk(), copy, config);
    assertThat(ConfigFiles.read(copy)).isEqualTo(config);
    assertThat(copy).content().contains("[[standin]]");
  }

  @Test
  void acceptsByteOrderMarkAndOtherLineEndings() throws IOException {
    assertThat(readText("\uFEFF" + VALID.replace("\n", "\r\n")))
        .isEqualTo(readText(VALID))
        .isEqualTo(readText(VALID.replace("\n", "\r")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          epoch_interval_ms = 50 | epoch_interval = 50      | line 2: epoch_interval has no unit; write a quoted duration
          epoch_interval_ms = 50 | epoch_interval = "9ms"   | line 2: epoch_interval is "9ms"; set it to whole milliseconds between 10ms and
          epoch_interval_ms = 50 | epoch_interval = "10.5ms" | set it to whole milliseconds
          epoch_interval_ms = 50 | retention_days = 35      | line 2: unknown key retention_days; did you mean retention?
          epoch_interval_ms = 50 | retention = 35d          | line 2: invalid TOML in 'retention = 35d'; put the duration in quotes
          epoch_interval_ms = 50 | retention = "35"         | line 2: retention '35' is not a duration
          epoch_interval_ms = 50 | retention = "3M"         | '3M' is not a duration
          epoch_interval_ms = 50 | retention = "3 months"   | '3 months' is not a duration
          epoch_interval_ms = 50 | retention = "1,5d"       | '1,5d' is not a duration
          epoch_interval_ms = 50 | retention = "1h1d"       | '1h1d' is not a duration
          epoch_interval_ms = 50 | retention = "0d"         | between 1ms and 36525d
          epoch_interval_ms = 50 | retention = "999999w"    | exceeds 292 years
          service = "database"   | retention = 7            | line 6: standin[0].retention has no unit
          epoch_interval_ms = 50 | epoch_interval_ms = 9    | set it to 10 or more
          epoch_interval_ms = 50 | epoch_interval_ms = 10.5 | epoch_interval_ms has an invalid value; write an integer
          epoch_interval_ms = 50 | epoch_interval_ms 50     | line 2: invalid TOML in 'epoch_interval_ms 50'; write key = value
          service = "database"   | # none                   | the required key standin[0].service is missing
          service = "database"   | service = [1]            | standin[0].service has an invalid value
          127.0.0.1:7001         | 127.0.0.1                | standin[0].address: '127.0.0.1' is not an address
          name = "db-0"          | name = "../db"           | name '../db' is invalid
          "db/1"                 | "db/0"                   | line 9: standin[0].streams repeats 'db/0'
          epoch_interval_ms = 50 | epoch_interval_ms = ""   | epoch_interval_ms has an invalid value
          7b0c1f0e-6a55-4c59-9d0b-0d6f6f1c2a11 | ``         | cluster_id has an invalid value
          127.0.0.1:7001         | ``                       | standin[0].address
          name = "link"          | name = "../link"         | name '../link' is invalid
          name = "link"          | name = "db-0"            | line 12: link.name repeats 'db-0' of standin[0].name
          127.0.0.1:7002         | 127.0.0.1:7001           | link.control_address '127.0.0.1:7001' collides with standin[0].address
          rtt_ms = 80            | rtt_ms = inf             | link.rtt_ms is Infinity
          data/db-0              | ~/db-0                   | '~/db-0' is not a usable path
          data/db-0              | $HOME/db-0               | line 8: standin[0].data_directory: '$HOME/db-0' is not a usable path
          data/db-0              | C:\\data                 | write / in a path
          data_directory         | data_dir                 | data_directory is missing; add it, or rename data_dir
          = 50                   | = 100ms                  | line 2: invalid TOML in 'epoch_interval_ms = 100ms'; write the number without a unit
          = 50                   | = "100 apples"           | line 2: epoch_interval_ms '100 apples' is not a duration
          = 0.5                  | = 10GB                   | line 15: invalid TOML in 'mbit_s = 10GB'; write the number without a unit
          = 0.5                  | = 0,5                    | write numbers like
          = 50                   | = 99999999999            | line 2: epoch_interval_ms is out of range
          = 50                   | =                        | line 2: invalid TOML in 'epoch_interval_ms ='; add a value
          = 50                   | =\u00A050                | line 2: column 20 has the invisible character U+00A0 (NO-BREAK SPACE)
          127.0.0.1:7001         | \u00A0127.0.0.1:7001     | line 7: standin[0].address has the invalid host
          127.0.0.1:7001         | 0.0.0.0:7001             | to which other hosts cannot connect
          "database"             | “database”               | replace the typographic quotes
          "database"             | database                 | put the value in quotes
          [[standin]]            | [standin]                | line 4: standin has an invalid value; write [[standin]]
          [link]                 | [[link]]                 | write [link] with single brackets
          [link]                 | [standin]                | line 11: invalid TOML in '[standin]'; write [[standin]]
          rtt_ms = 80            | name = "again"           | line 14: link.name is already set in line 12
          epoch_interval_ms = 50 | retention_s = inf        | line 2: retention_s is Infinity
          """)
  void namesFileAndKeyInErrors(String original, String replacement, String expectedMessage) {
    assertThatThrownBy(() -> readText(VALID.replace(original, replacement)))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("crosscut.toml")
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({
    "p1, data/db-0, 127.0.0.1:9001, overlaps standin[0].data_directory",
    "P1, data/db-0/queue, 127.0.0.1:9001, overlaps standin[0].data_directory",
    "p1, data, 127.0.0.1:9001, overlaps standin[0].data_directory",
    "p1, data/db-01, 127.0.0.1:9000, collides with standin[0].http_address",
    "p1, data/db-01, 0.0.0.0:7001, collides with standin[0].address"
  })
  void refusesSharedResourcesOnlyOnTheSameHost(
      String host, String dataDirectory, String httpAddress, String expectedMessage)
      throws IOException {
    String text =
        VALID.replace("\"127.0.0.1:7001\"", "'p1:7001'\nhttp_address = '127.0.0.1:9000'")
            + """
            [[standin]]
            name = "queue-0"
            service = "queue"
            address = "HOST:7003"
            data_directory = "%s"
            http_address = "%s"
            streams = ["queue/orders/0"]
            """
                .formatted(dataDirectory, httpAddress);
    assertThatThrownBy(() -> readText(text.replace("HOST", host)))
        .hasMessageContaining(expectedMessage);
    assertThat(readText(text.replace("HOST", "p2")).listSources(StandinConfig.class)).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({
    "standins, did you mean standin?",
    "postgres, needs its jar",
    "sources, needs its jar"
  })
  void explainsATableThatNoConnectorDefines(String tableName, String expectedRemedy) {
    assertThatThrownBy(() -> readText(VALID.replace("[[standin]]", "[[" + tableName + "]]")))
        .hasMessageContainingAll(
            "line 4: unknown key " + tableName,
            expectedRemedy,
            "retention, schedule, standby, standin, timeline");
  }

  @Test
  void explainsATopLevelKeyAtTheEndOfTheFile() {
    assertThatThrownBy(() -> readText(VALID + "retention_s = 60"))
        .hasMessageContainingAll("line 16", "move it above the first table");
    assertThatThrownBy(() -> readText(VALID + "retention = '1d'"))
        .hasMessageContainingAll("line 16", "move it above the first table");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16", "UTF-16LE", "UTF-16BE", "ISO-8859-1"})
  void refusesOtherEncodings(Charset charset) throws IOException {
    Path file = Files.writeString(directory.resolve("crosscut.toml"), VALID + "# Zürich", charset);
    assertThatThrownBy(() -> ConfigFiles.read(file))
        .isInstanceOf(UsageException.class)
        .hasMessageEndingWith("as UTF-8");
  }

  @Test
  void refusesADirectoryAndAnEndlessFile() {
    assertThatThrownBy(() -> ConfigFiles.read(directory)).hasMessageContaining("is a directory");
    assertThatThrownBy(() -> ConfigFiles.read(Path.of("/dev/zero")))
        .hasMessageContaining("exceeds");
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        ClusterConfig.class,
        NodeConfig.CoordinatorConfig.class,
        NodeConfig.StandbyConfig.class,
        StandinConfig.class,
        NodeConfig.AgentConfig.class,
        HostConfig.class,
        LinkConfig.class,
        TlsConfig.class,
        ScheduleConfig.class,
        ArchiveConfig.class
      })
  void referenceListsExactlyTheKeysOfEachTable(Class<?> table) throws IOException {
    String tableName = table.getSimpleName().replace("Config", "").toLowerCase(Locale.ROOT);
    String heading = table == ClusterConfig.class ? "Top level" : "`\\[+" + tableName + "]+`";
    Matcher section =
        Pattern.compile("(?s)\n## " + heading + "\n.*?\n## ")
            .matcher(Files.readString(Path.of("../../docs/reference/configuration.md")));
    assertThat(section.find()).as("section %s exists", heading).isTrue();
    assertThat(
            Pattern.compile("\n\\| `(\\w+)` ")
                .matcher(section.group())
                .results()
                .map(row -> row.group(1)))
        .containsExactlyInAnyOrderElementsOf(
            Arrays.stream(table.getRecordComponents())
                .map(ConfigFilesTest::getKey)
                .flatMap(
                    key ->
                        Stream.concat(
                            Stream.of(key),
                            DurationKey.findByName(key).map(duration -> duration.key).stream()))
                .toList());
  }

  private static String getKey(RecordComponent component) {
    JsonProperty property = component.getAccessor().getAnnotation(JsonProperty.class);
    if (component.getName().equals("sources")) {
      return new StandinConnector().getTableName();
    }
    return property != null
        ? property.value()
        : component.getName().replaceAll("[A-Z]", "_$0").toLowerCase(Locale.ROOT);
  }

  private ClusterConfig readText(String text) throws IOException {
    return ConfigFiles.read(Files.writeString(directory.resolve("crosscut.toml"), text));
  }
}

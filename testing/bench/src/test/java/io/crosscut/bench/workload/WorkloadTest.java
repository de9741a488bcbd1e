package io.crosscut.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.platform.UsageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadTest {
  private static final String BASE =
      """
      duration_s = 10
      [topology]
      db_shards = 2
      topics = { events = 2 }
      [data]
      row = { dist = "fixed", bytes = 100 }
      [keys]
      account = { count = 1000, hot = 0.5 }
      merchant = { count = 1000 }
      """;

  @TempDir Path directory;

  private Workload readText(String text) throws IOException {
    return Workload.read(Files.writeString(directory.resolve("test.toml"), text));
  }

  @Test
  void readsEveryExample() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("../../workloads"))) {
      assertThat(files.filter(file -> file.toString().endsWith(".toml")).map(Workload::read))
          .isNotEmpty();
    }
    Workload peak = Workload.read(Path.of("../../workloads/peak.toml"));
    assertThat(peak.getSchedule().freshness().get(1).p99Ms()).isEqualTo(160);
    assertThat(peak.getSchedule().faults().getFirst().action())
        .isEqualTo(Schedule.Action.REGION_LOSS);
    assertThat(peak.chains().getFirst().steps().get(3).refs()).containsExactly("ledger");
  }

  @Test
  void distinguishesAbsentAfterFromEmptyAfter() throws IOException {
    ChainSpec chain =
        readText(
                BASE
                    + """
                    [[chain]]
                    name = "a"
                    rate = 5
                    repeat = 3
                    steps = [{ id = "x", op = "db.put" }, { op = "db.put", after = [] }, { op = "db.put", after = "x" }]
                    """)
            .chains()
            .getFirst();
    assertThat(chain.steps())
        .extracting(StepSpec::after)
        .containsExactly(null, List.of(), List.of("x"));
    assertThat(chain.getRatePoints()).containsExactly(List.of(0.0, 5.0));
    assertThat(chain.getIterationCount()).isEqualTo(3);
  }

  @Test
  void scalesRatesBandwidthAndInitialKeyCounts() throws IOException {
    Workload scaled =
        readText(
                BASE
                    + """
                    [link]
                    mbit_s = 100
                    [initial]
                    rows = [{ key = "account", data = "row" }, { key = "account", data = "row" }]
                    [[chain]]
                    name = "a"
                    rate = [[0, 10], [5, 20]]
                    steps = [{ op = "db.put" }]
                    [schedule]
                    faults = [{ at_s = 1, do = "set_link", mbit_s = 50 }]
                    """)
            .scale(0.5);
    assertThat(scaled.chains().getFirst().rate())
        .containsExactly(List.of(0.0, 5.0), List.of(5.0, 10.0));
    assertThat(scaled.getLink().mbitS()).isEqualTo(50);
    assertThat(scaled.getSchedule().faults().getFirst().mbitS()).isEqualTo(25);
    assertThat(scaled.keys().get("account").count()).isEqualTo(500);
    assertThat(scaled.keys().get("merchant").count()).isEqualTo(1000);
    assertThatThrownBy(() -> scaled.scale(0))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("--scale");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          { op = 'db.put', size = 1 }                | unknown key chain[0].steps[0].size
          { op = 'db.scan' }                         | chain[0].steps[0].op has an invalid value
          { op = 'db.put', data = 'blob' }           | chain[0].steps[0].data refers to 'blob'
          { op = 'db.put', key = 'same:user' }       | chain[0].steps[0].key refers to 'user'
          { op = 'db.put', key = 'of:trigger' }      | chain[0].steps[0].key refers to 'trigger'
          { id = 'a', op = 'db.put', refs = 'a' }    | chain[0].steps[0].refs refers to 'a'
          { op = 'db.put', probability = 1.5 }       | probability is 1.5; use a value from 0 to 1
          { op = 'db.put', probability = nan }       | probability is NaN
          { op = 'db.put', wait_ms = [5, 1] }        | wait_ms is [5.0, 1.0]
          { op = 'db.put', upload_bytes_s = 5 }      | upload_bytes_s does not apply
          { op = 'db.get' }                          | chain[0].steps[0].key is missing
          { op = 'queue.commit_offset' }             | add consume
          { op = 'queue.publish', topic = 'orders' } | topic refers to 'orders'
          """)
  void rejectsInvalidStep(String step, String expectedMessage) {
    assertThatThrownBy(
            () -> readText(BASE + "[[chain]]\nname = 'a'\nrate = [[0, 1]]\nsteps = [" + step + "]"))
        .isInstanceOf(UsageException.class)
        .hasMessageContainingAll("test.toml", expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          faults = [{ at_s = 1, do = 'kill' }]                          | schedule.faults[0].target is missing
          faults = [{ at_s = 1, do = 'kill', target = 'node:1' }]       | schedule.faults[0].target is 'node:1'
          faults = [{ at_s = 1, do = 'kill', target = 'previous' }]     | no earlier fault has a target
          faults = [{ at_s = 1, do = 'rollback', target = 'agent:0' }]  | to_s is missing
          restores = [{ at_s = 1, cuts = ['latest'] }]                  | cuts contains 'latest'
          freshness = [{ tier = 'brief', from_s = 5, to_s = 4 }]        | to_s is 4
          """)
  void rejectsInvalidSchedule(String entry, String expectedMessage) {
    assertThatThrownBy(() -> readText(BASE + "[schedule]\n" + entry))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({
    "standby:0, db/0, 1, 3, false",
    "coordinator, db/0, 1, 3, false",
    "agent:0, db/0, 1, 3, false",
    "shard:0, db/0, 1, 3, true",
    "shard:0, db/0, 1, 60, true",
    "shard:0, db/0, 1, 1.9, false",
    "shard:0, db/0, 13, 14, false",
    "shard:0, queue/orders/0, 1, 3, false",
    "partition:0, queue/orders/0, 1, 3, true"
  })
  void diskLossAffectsOnlyConcurrentRequestsToItsService(
      String target, String stream, double sentS, double failedS, boolean expected)
      throws IOException {
    String schedule =
        """
        [schedule]
        faults = [
          { at_s = 1, do = 'kill', target = '%s' },
          { at_s = 2, do = 'wipe', target = 'previous' },
        ]
        """
            .formatted(target);

    assertThat(
            readText(BASE + schedule)
                .getSchedule()
                .mayAffectRequest(Set.of(Schedule.Action.WIPE), stream, sentS, failedS))
        .isEqualTo(expected);
  }
}

package io.crosscut.standin;

import static io.crosscut.standin.TestCluster.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.standinclient.DatabaseClient;
import io.crosscut.standinclient.Row;
import io.crosscut.standinclient.StandinException.Code;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class OversizedTransferTest {
  private static final int ROWS_PER_SHARD = 270_000;

  @TempDir Path directory;

  @Test
  void transferThatCanNeverFitIsInvalidInsteadOfOverloaded() throws IOException {
    try (TestCluster cluster = new TestCluster(directory)) {
      StandinConfig standin = cluster.config.listSources(StandinConfig.class).getFirst();
      cluster.config =
          TestCluster.replaceNodes(
              cluster.config,
              List.of(
                  new StandinConfig(
                      standin.name(),
                      "database",
                      standin.address(),
                      standin.dataDirectory(),
                      List.of("db/0", "db/1", "db/2"),
                      null)),
              List.of());
      DatabaseClient database = cluster.startServers(standin.name()).createClient().getDatabase();
      List<Row> rows =
          IntStream.rangeClosed(0, 2 * ROWS_PER_SHARD)
              .mapToObj(
                  index ->
                      new Row(index / ROWS_PER_SHARD, Integer.toString(index, 36), new byte[0]))
              .toList();

      assertFailsWith(database.insertAtomically(rows), Code.INVALID_REQUEST);
      // Only the prepare of the last shard exceeds the limit.
      assertFailsWith(
          database.insertAtomically(rows.subList(0, 2 * ROWS_PER_SHARD)), Code.INVALID_REQUEST);
      assertThat(database.get(0, "0").join()).isEmpty();
      database.insertAtomically(List.of(rows.getFirst(), rows.getLast())).join();
      assertThat(database.get(0, "0").join()).isPresent();
    }
  }
}

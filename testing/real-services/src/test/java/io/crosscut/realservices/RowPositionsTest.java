package io.crosscut.realservices;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.bench.workload.Operation;
import io.crosscut.bench.workload.history.History;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RowPositionsTest {
  private final History history = new History(1, true);
  private final int label = history.addLabel(new History.StepLabel("test", Operation.DB_PUT));

  @Test
  void limitsOnlyTheBoundsThatSpanAFork(@TempDir Path dataDirectory) throws IOException {
    Path walDirectory = Files.createDirectory(dataDirectory.resolve("pg_wal"));
    Files.writeString(walDirectory.resolve("00000002.history"), "1\t0/20\tabandoned\n");
    Files.writeString(walDirectory.resolve("00000003.history"), "1\t0/40\treason\n");
    history.addStream("db/0");
    Stream<Integer> writes = Stream.of(addRow(0x10, 0x30), addRow(0x30, 0x50), addRow(0x48, 0x60));

    RowPositions.limitToForks(history, RowPositions.readForkLsns(dataDirectory));

    assertThat(writes.map(history::getMaxPosition)).containsExactly(0x30L, 0x40L, 0x60L);
  }

  private int addRow(long position, long maxPosition) {
    int write = history.getFirstWrite(history.addStep(label, 1, System.nanoTime(), new long[0]));
    history.describeWrite(write, 0, position, 0, 0);
    history.acknowledgeWrite(write, position, System.nanoTime());
    history.setPositions(write, position, maxPosition);
    return write;
  }
}

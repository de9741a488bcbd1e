package io.crosscut.protocol.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.LostWrites;
import io.crosscut.connector.source.Proof;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.protocol.topology.TopologyChange.RecordLosses;
import io.crosscut.protocol.topology.TopologyChange.ReportBreak;
import io.crosscut.protocol.topology.TopologyChange.ReportCopy;
import io.crosscut.protocol.topology.TopologyChange.RequestReseed;
import io.crosscut.protocol.topology.TopologyChange.SourceDefinition;
import io.crosscut.protocol.topology.TopologyChange.StartGeneration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class KnownLossesTest {
  private static final String SOURCE = "db";
  private static final long ACKNOWLEDGED_EPOCH = 200;
  private static final long RUN = 1L << Integer.SIZE;

  private SourceHistory source =
      SourceHistory.create(
          new SourceDefinition(new SourceTopology(SOURCE, "database", List.of("db/0")), "agent", 1),
          1,
          1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acknowledgedBreakRecordsOnlyKnownDependencies(boolean isFromCopy) {
    if (isFromCopy) {
      source = source.applyChange(new ReportCopy(SOURCE, 1, 50, "clone", 0), 100);
    } else {
      source =
          source
              .applyChange(new ReportBreak(SOURCE, 1, 1, 50, "old disk"), 100)
              .applyChange(new RequestReseed(SOURCE, 1, true), 110)
              .applyChange(
                  new StartGeneration(SOURCE, 1, Generation.Cause.OPERATOR_REQUEST, 1, 119), 120);
    }
    recordLosses(List.of(new LostWrites(50, 60, 90, 1000, RUN)));

    assertThat(isRecorded(300, new Proof(1000, RUN, 60, 50, 1))).isTrue();
    assertThat(isRecorded(300, new Proof(900, RUN + 1, 59, 50, 1))).isTrue();
    for (Proof proof :
        List.of(
            new Proof(1001, RUN, 60, 50, 1),
            new Proof(900, 2 * RUN, 60, 50, 1),
            new Proof(900, RUN, 61, 51, 1))) {
      assertThat(isRecorded(ACKNOWLEDGED_EPOCH, proof)).as("%s in a flagged cut", proof).isTrue();
      assertThat(isRecorded(300, proof)).as("%s in an unflagged cut", proof).isFalse();
      MissingDependency missing = new MissingDependency(300, proof);
      SourceHistory reported = source.applyChange(missing.createReport(source), 302);
      assertThat(missing.isRecordedIn(reported, ACKNOWLEDGED_EPOCH)).isTrue();
    }
  }

  @Test
  void dependencyFromWithinABreakDoesNotFlagItsLastClosedCut() {
    source = source.applyChange(new ReportBreak(SOURCE, 1, 1, 50, "old disk"), 100);

    ReportCopy report =
        new MissingDependency(300, new Proof(1, RUN, 53, 46, 1)).createReport(source);

    assertThat(report.lastClosedEpoch()).isEqualTo(50);
  }

  @Test
  void evictedLossesCauseNoFurtherChange() {
    List<LostWrites> losses =
        LongStream.rangeClosed(1, KnownLosses.MAX_LOSS_COUNT + 10)
            .mapToObj(run -> new LostWrites(50, 60, 90, 1000, run * RUN))
            .toList();
    recordLosses(losses);
    SourceHistory previous = source;

    recordLosses(losses.reversed());
    recordLosses(losses.subList(0, 10));

    assertThat(source).isEqualTo(previous);
    assertThat(source.knownLosses()).hasSize(KnownLosses.MAX_LOSS_COUNT);
  }

  private void recordLosses(List<LostWrites> losses) {
    source =
        source.applyChange(
            new RecordLosses(SOURCE, source.getCurrentSequence().generation(), losses), 130);
  }

  private boolean isRecorded(long cutEpoch, Proof proof) {
    return new MissingDependency(cutEpoch, proof).isRecordedIn(source, ACKNOWLEDGED_EPOCH);
  }
}

package io.crosscut.bench.trace;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.bench.hosts.ClockMapping;
import io.crosscut.bench.trace.CutTimeline.Quantiles;
import io.crosscut.protocol.CutTrace.Stage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CutTimelineBuilderTest {
  private static final long CUT_COUNT = 20;
  private static final long SLOW_EPOCH = 7;

  @TempDir Path directory;

  @Test
  void attributesASlowCutToThePhaseAndNodeThatDelayedItsLastSource() throws IOException {
    CutTimeline timeline =
        CutTimelineBuilder.buildTimeline(createTraces(), 0, Long.MAX_VALUE).orElseThrow();

    assertThat(timeline.cutCount()).isEqualTo(CUT_COUNT);
    CutTimeline.Phase store = timeline.phases().get(5);
    assertThat(store.phase()).isEqualTo(CutPhase.STORE);
    assertThat(store.halfMs()).isEqualTo(new Quantiles(49, 49));
    assertThat(store.lastMs()).isEqualTo(new Quantiles(49, 79));
    assertThat(timeline.stragglers())
        .containsExactly(new CutTimeline.Straggler("queue", CutPhase.STORE, "standby-1", 1, 30));
  }

  @Test
  void coversOnlyTheCutsThatWereProposedInTheInterval() throws IOException {
    List<NodeTrace> traces = createTraces();

    assertThat(CutTimelineBuilder.buildTimeline(traces, 300_000_000, 500_000_000))
        .map(CutTimeline::cutCount)
        .contains(2);
    assertThat(CutTimelineBuilder.buildTimeline(traces, 0, 1)).isEmpty();
  }

  @Test
  void addsThePhasesOfAClosureToAllCutsThatItCovers() throws IOException {
    for (long epoch = 2; epoch <= CUT_COUNT; epoch += 2) {
      for (String source : List.of("database", "queue")) {
        appendEvent("leader", Stage.STARTED, source, epoch, 2);
        appendEvent("leader", Stage.OBSERVED, source, epoch, 2);
        appendEvent("leader", Stage.REPLIED, source, epoch, 2);
        appendEvent("leader", Stage.REPLIED, source, epoch, 3);
        appendEvent("leader", Stage.CLOSED, source, epoch, 3);
      }
    }

    CutTimeline timeline =
        CutTimelineBuilder.buildTimeline(createTraces(), 0, Long.MAX_VALUE).orElseThrow();

    assertThat(timeline.cutCount()).isEqualTo(CUT_COUNT);
    assertThat(timeline.phases())
        .extracting(CutTimeline.Phase::phase)
        .containsExactly(CutPhase.values());
    assertThat(timeline.phases().get(3).lastMs()).isEqualTo(new Quantiles(2, 102));
    assertThat(timeline.phases().get(4).lastMs()).isEqualTo(new Quantiles(3, 103));
  }

  /** The third standby is always late, and the second stores one delta 30 ms late. */
  private List<NodeTrace> createTraces() throws IOException {
    for (long epoch = 1; epoch <= CUT_COUNT; epoch++) {
      appendEvent("leader", Stage.PROPOSED, "", epoch, 0);
      for (String source : List.of("database", "queue")) {
        appendEvent("agents", Stage.ANNOUNCED, source, epoch, 2);
        appendEvent("agents", Stage.JOURNALED, source, epoch, 3);
        appendEvent("agents", Stage.ENCODED, source, epoch, 4);
      }
      for (int index = 0; index < 3; index++) {
        String standby = "standby-" + index;
        long delayMs = index == 2 ? 500 : index;
        long stallMs = index == 1 && epoch == SLOW_EPOCH ? 30 : 0;
        for (String source : List.of("database", "queue")) {
          appendEvent(standby, Stage.RECEIVED, source, epoch, 44 + delayMs);
          appendEvent(standby, Stage.WRITING, source, epoch, 45 + delayMs);
        }
        appendEvent(standby, Stage.STORED, "database", epoch, 48 + delayMs);
        appendEvent(standby, Stage.STORED, "queue", epoch, 48 + delayMs + stallMs);
        appendEvent(standby, Stage.SAVED, "", epoch, 50 + delayMs + stallMs);
      }
    }
    List<NodeTrace> traces = new ArrayList<>();
    for (String node : List.of("leader", "agents", "standby-0", "standby-1", "standby-2")) {
      traces.add(NodeTrace.readLog(node, directory.resolve(node), ClockMapping.IDENTITY));
    }
    return traces;
  }

  private void appendEvent(String node, Stage stage, String source, long epoch, long ms)
      throws IOException {
    Files.writeString(
        directory.resolve(node),
        "INFO CutTrace - %s cut %d at %d ns of '%s'%nWARN Standby - another line%n"
            .formatted(stage, epoch, (epoch * 100 + ms) * 1_000_000, source),
        CREATE,
        APPEND);
  }
}

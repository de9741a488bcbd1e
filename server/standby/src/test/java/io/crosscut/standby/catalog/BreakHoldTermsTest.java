package io.crosscut.standby.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.ArchiveContent;
import io.crosscut.protocol.message.ArchiveState;
import io.crosscut.protocol.message.DecisionProtocol.PlaceHold;
import io.crosscut.protocol.message.DecisionProtocol.ReleaseHold;
import io.crosscut.protocol.message.HoldTerms;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.protocol.topology.TopologyChange.ReportBreak;
import io.crosscut.protocol.topology.TopologyChange.SourceDefinition;
import io.crosscut.standby.catalog.CatalogCommand.Execute;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An operator has held the cut that a break then needs. */
final class BreakHoldTermsTest {
  /** The break's last closed epoch is 20, which is no saved cut. */
  private static final long HELD_EPOCH = 19;

  private final CatalogStateMachine machine = new CatalogStateMachine();
  private final CatalogHost host = createHost();
  private CatalogState state = machine.createInitialState();

  @BeforeEach
  void holdCutAndHandleBreak() throws IOException {
    applyCommand(new Execute(0, new PlaceHold(HELD_EPOCH, "audit 41", 5_000, 1_000)));
    for (int count = 0; count < 2 && state.listHandledBreakEpochs().isEmpty(); count++) {
      applyCommand(AutomaticHolds.findBreakHold(state, host, 0).orElseThrow());
    }
    assertThat(state.listHandledBreakEpochs()).containsExactly(20L);
  }

  @Test
  void holdKeepsItsLabelAndItsEnd() {
    assertThat(state.retention().getPolicy().holdTerms())
        .extracting(HoldTerms::epoch, HoldTerms::label, HoldTerms::endsAtMs)
        .containsExactly(tuple(HELD_EPOCH, "audit 41", 5_000L));
  }

  @Test
  void holdOutlastsItsEndAlsoAfterTheLossOfTheLog() throws IOException {
    assertThat(new HoldSchedule().findCommand(state, host, 1L << 50, 1L << 50)).isEmpty();

    Retention stored = state.retention();
    state = machine.createInitialState();
    applyCommand(new CatalogCommand.RecoverRetention(7, stored));

    assertThat(new HoldSchedule().findCommand(state, host, 1L << 50, 1L << 50)).isEmpty();
    assertThat(state.retention().listHolds()).containsExactly(HELD_EPOCH);
  }

  @Test
  void holdStaysOnTheStandbys() throws IOException {
    ArchiveContent content =
        new ArchiveContent(1, 1, 1, IntervalSet.ofRange(1, 450), List.of(HELD_EPOCH));
    applyCommand(
        new CatalogCommand.UpdateArchive(
            0, new ArchiveState(1, 0, content, "", List.of(), List.of())));
    applyCommand(new CatalogCommand.Tick(0, 1, 450, List.of(), 450, 0L, 0, 0));

    assertThat(state.retention().heldEpochs()).containsExactly(HELD_EPOCH);
  }

  @Test
  void releaseIsFinal() throws IOException {
    applyCommand(new Execute(0, new ReleaseHold(HELD_EPOCH, state.version(), null)));

    assertThat(state.retention().listHolds()).isEmpty();
    assertThat(AutomaticHolds.findBreakHold(state, host, 0)).isEmpty();
  }

  private void applyCommand(CatalogCommand command) throws IOException {
    state = machine.applyCommand(state, BinaryCodec.encode(command, CatalogCommand.class));
  }

  private static CatalogHost createHost() {
    SourceTopology source = new SourceTopology("db", "database", List.of("db/0"));
    Topology topology =
        Topology.NONE
            .applyChange(new DefineSources(List.of(new SourceDefinition(source, "agent", 1))), 1, 1)
            .applyChange(new ReportBreak("db", 1, 1, 20, "old image"), 1, 500);
    Watermark watermark =
        new Watermark(1, IntervalSet.ofRange(1, 19).unite(IntervalSet.ofRange(21, 450)), null);
    Map<String, Object> resultsByMethod =
        Map.of("getTopology", topology, "getAnnouncedEpoch", 450L, "getWatermark", watermark);
    return (CatalogHost)
        Proxy.newProxyInstance(
            CatalogHost.class.getClassLoader(),
            new Class<?>[] {CatalogHost.class},
            (_, method, _) -> resultsByMethod.get(method.getName()));
  }
}

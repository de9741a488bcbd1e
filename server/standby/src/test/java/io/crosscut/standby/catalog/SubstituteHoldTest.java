package io.crosscut.standby.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.SourceTopology;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.protocol.topology.TopologyChange.ReportBreak;
import io.crosscut.protocol.topology.TopologyChange.SourceDefinition;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class SubstituteHoldTest {
  @Test
  void breakWithAnExpiredLastClosedCutHoldsItsNewestCut() {
    SourceTopology source = new SourceTopology("db", "database", List.of("db/0"));
    Topology topology =
        Topology.NONE
            .applyChange(new DefineSources(List.of(new SourceDefinition(source, "agent", 1))), 1, 1)
            .applyChange(new ReportBreak("db", 1, 1, 20, "old image"), 1, 500);
    Map<String, Object> resultsByMethod =
        Map.of(
            "getTopology",
            topology,
            "getAnnouncedEpoch",
            450L,
            "getWatermark",
            new Watermark(1, IntervalSet.ofRange(1, 450), null));
    CatalogHost host =
        (CatalogHost)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {CatalogHost.class},
                (_, method, _) -> resultsByMethod.get(method.getName()));
    Retention none = Retention.NONE;
    Retention retention =
        new Retention(1, 200, none.heldEpochs(), none.leasedEpochs(), none.getPolicy());
    CatalogState state =
        new CatalogState(
            1,
            0,
            AnnouncementHistory.EMPTY,
            retention,
            new TreeMap<>(),
            new TreeMap<>(),
            List.of(),
            null,
            null,
            0,
            null,
            null);

    assertThat(AutomaticHolds.findBreakHold(state, host, 0))
        .contains(new CatalogCommand.HoldClosedCut(0, 20, 450));
  }
}

package io.crosscut.standby.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Disk;
import io.crosscut.protocol.message.ShippingProtocol.NewestMarker;
import io.crosscut.protocol.message.WriterProtocol.SourceMarker;
import io.crosscut.simulation.Simulation;
import java.io.IOException;
import org.junit.jupiter.api.Test;

final class WitnessedMarkersTest {
  private final Disk disk = new Simulation(1).getHost("host").getDisk().openDirectly();

  @Test
  void markersOutlastARestartAfterTheirFileWasDeleted() throws IOException {
    NewestMarker earlier = new NewestMarker(5, 50, 0, 0);
    NewestMarker later = new NewestMarker(6, 60, 0, 0);
    WitnessedMarkers markers = new WitnessedMarkers(disk, "node", /* isDiskCurrent= */ false);
    markers.addMarker(new SourceMarker(1, "db", earlier));
    disk.delete(WitnessedMarkers.getPath("node"));

    markers.repairDeletedFile();
    markers.addMarker(new SourceMarker(1, "queue", later));

    WitnessedMarkers restarted = new WitnessedMarkers(disk, "node", /* isDiskCurrent= */ true);
    assertThat(restarted.getMarker(1, "db")).isEqualTo(earlier);
    assertThat(restarted.getMarker(1, "queue")).isEqualTo(later);
  }
}

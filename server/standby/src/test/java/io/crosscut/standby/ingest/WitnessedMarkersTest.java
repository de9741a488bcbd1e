package io.crosscut.standby.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.ForwardingDisk;
import io.crosscut.protocol.message.ShippingProtocol.NewestMarker;
import io.crosscut.protocol.message.WriterProtocol.SourceMarker;
import io.crosscut.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class WitnessedMarkersTest {
  private final Disk disk = new Simulation(1).getHost("host").getDisk().openDirectly();

  @Test
  void failedWriteDeletesTheFileUntilItIsComplete() throws IOException {
    NewestMarker marker = new NewestMarker(5, 50, 0, 0);
    List<DiskFile> openFiles = new ArrayList<>();
    Disk observedDisk =
        new ForwardingDisk(disk) {
          @Override
          public DiskFile openForWriting(Path file) throws IOException {
            openFiles.add(super.openForWriting(file));
            return openFiles.getLast();
          }
        };
    WitnessedMarkers markers =
        new WitnessedMarkers(observedDisk, "node", /* isDiskCurrent= */ false);
    openFiles.getLast().close();

    markers.addMarker(new SourceMarker(1, "db", marker));
    assertThat(disk.exists(WitnessedMarkers.getPath("node"))).isFalse();

    markers.repairDeletedFile();
    assertThat(new WitnessedMarkers(disk, "node", /* isDiskCurrent= */ true).getMarker(1, "db"))
        .isEqualTo(marker);
  }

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

package io.crosscut.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PreemptionTest {
  private static final Path FILE = Path.of("/file");

  private final Simulation simulation = new Simulation(1);
  private final SimulatedHost host = simulation.getHost("host");
  private final List<String> steps = new ArrayList<>();

  @Test
  void runsOtherEventsInsideAWorkerTask() {
    runPreemptedTask(() -> steps.add("other event"));
    assertThat(steps).containsExactly("before", "other event", "after");
  }

  @Test
  void endsATaskWhoseProcessStopsWhileItIsPreempted() {
    runPreemptedTask(host::losePower);
    assertThat(steps).containsExactly("before");
  }

  @Test
  void reportsAFailureAlthoughThePreemptedProcessHasStopped() {
    assertThatThrownBy(
            () ->
                runPreemptedTask(
                    () -> {
                      host.losePower();
                      throw new AssertionError("violation");
                    }))
        .hasMessageContaining("violation");
  }

  @Test
  void durableViewShowsOnlySyncedNamesAndBytes() throws IOException {
    Disk disk = host.getDisk().openDirectly();
    Disk view = host.getDisk().openDurableView();
    DiskFile file = disk.openForWriting(FILE);
    file.write(ByteBuffer.allocate(3), 0);
    assertThat(view.exists(FILE)).isFalse();
    disk.syncDirectory(Path.of("/"));
    assertThat(view.openForReading(FILE).getSize()).isZero();
    file.sync();
    assertThat(view.openForReading(FILE).getSize()).isEqualTo(3);
  }

  private void runPreemptedTask(Runnable otherEvent) {
    simulation.setPreemptionProbability(1);
    host.startProcess(
        "process",
        platform ->
            platform
                .loop()
                .createWorker("worker")
                .submit(
                    () -> {
                      steps.add("before");
                      simulation.schedule(0, otherEvent);
                      simulation.offerPreemption();
                      return steps.add("after");
                    },
                    _ -> {}));
    simulation.runFor(Duration.ofSeconds(1));
  }
}

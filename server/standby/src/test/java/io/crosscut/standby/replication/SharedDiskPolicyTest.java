package io.crosscut.standby.replication;

import static io.crosscut.standby.StandbyFixture.CONFIG;
import static io.crosscut.standby.StandbyFixture.FIRST;
import static io.crosscut.standby.StandbyFixture.SELF;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Disk;
import io.crosscut.platform.ForwardingDisk;
import io.crosscut.platform.Platform;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.standby.StandbyFixture;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SharedDiskPolicyTest {
  private static final FrameSetId RECORDS = FrameSetId.forRecords(1, 1);

  private final StandbyFixture node = new StandbyFixture();
  private final SharedDiskPolicy sharedPolicy =
      createPolicy(
          new ForwardingDisk(node.platform.disk()) {
            @Override
            public boolean isSameDevice(Path first, Path second) {
              return true;
            }
          });

  @Test
  void saturationNeedsADelayedBacklogOnASharedDevice() {
    node.simulation.getHost(SELF.name()).getDisk().setSyncLatency(Duration.ofSeconds(1));
    offerFrames(RECORDS, 0, 8);
    node.simulation.runFor(Duration.ofMillis(100));
    assertThat(sharedPolicy.isSaturated()).as("a delay without a backlog").isFalse();

    offerFrames(RECORDS, 8, 48);
    assertThat(sharedPolicy.isSaturated()).isTrue();
    assertThat(createPolicy(node.platform.disk()).isSaturated()).as("separate devices").isFalse();

    node.simulation.runFor(Duration.ofSeconds(20));
    assertThat(sharedPolicy.isSaturated()).as("after the writes").isFalse();
  }

  @Test
  void backlogThatHasJustArrivedIsNoSaturation() {
    offerFrames(RECORDS, 0, 48);

    assertThat(node.writer.hasDeltaBacklog()).isTrue();
    assertThat(sharedPolicy.isSaturated()).isFalse();
  }

  @Test
  void uploadIsNoBacklog() {
    offerFrames(FrameSetId.forBlob(new UUID(1, 2)), 0, 48);

    assertThat(node.writer.hasDeltaBacklog()).isFalse();
  }

  @Test
  void systemDiskComparesTheDevicesOfExistingPaths(@TempDir Path first, @TempDir Path second) {
    Disk disk = new SystemDisk();

    assertThat(disk.isSameDevice(first, second)).isTrue();
    assertThat(disk.isSameDevice(first, second.resolve("absent"))).isFalse();
    assertThat(disk.isSameDevice(first, Path.of("/proc"))).isFalse();
  }

  private void offerFrames(FrameSetId set, int startIndex, int endIndex) {
    byte[] content = new byte[Frames.TARGET_BYTES];
    new Random(1).nextBytes(content);
    for (int index = startIndex; index < endIndex; index++) {
      node.writer.offerFrame(Frames.encode(FIRST, set, index, content, content.length));
    }
  }

  private SharedDiskPolicy createPolicy(Disk disk) {
    Platform platform = node.platform;
    return new SharedDiskPolicy(
        new Platform(
            platform.clock(), platform.loop(), platform.network(), disk, platform.random()),
        CONFIG,
        SELF,
        node.writer,
        List.of());
  }
}

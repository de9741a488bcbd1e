package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Role;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.frame.BlobExtent;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.session.Endpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class AbandonedUploadScenarioTest extends Scenario {
  private static final int UPLOAD_COUNT = 3600;

  @Test
  void storedChunksAddNothingToTheAcknowledgements() {
    system =
        new SimulatedSystem(
            simulation, SystemParameters.createBuilder().withMaxThinkTimeMs(50).build());
    system.runUntilReplicated(5, TIMEOUT);
    long normalBytes = measureReturnBytes();

    forwardChunks();
    long reportingBytes = measureReturnBytes();

    assertThat(reportingBytes).isGreaterThan(normalBytes + 3 * 16 * UPLOAD_COUNT);
    assertThat(measureReturnBytes()).isLessThan(normalBytes * 11 / 10);
    awaitFreshCut();
  }

  /** Gives each standby one short chunk of each upload, as a peer would. */
  private void forwardChunks() {
    ClusterConfig config = system.getPrimary().config;
    List<Dialer> dialers = new ArrayList<>();
    Hello hello = Hello.create(config, Role.STANDBY, "forwarder");
    simulation
        .getHost("forwarder")
        .startProcess(
            "forwarder",
            platform -> {
              for (var standby : config.standbys()) {
                Endpoint peer = Endpoint.ofStandby(standby.name(), standby.address());
                dialers.add(new Dialer(platform, peer, hello, _ -> {}));
              }
            });
    simulation.runFor(Duration.ofMillis(100));
    SequenceId sequence = getHistory(getSource(0)).getCurrentSequence();
    var random = simulation.getRandom();
    for (int index = 0; index < UPLOAD_COUNT; index++) {
      BlobExtent upload = new BlobExtent(new UUID(random.nextLong(), random.nextLong()), 1);
      for (Dialer dialer : dialers) {
        dialer.send(Frames.encode(sequence, upload.getFrameSet(), 0, new byte[1], 1));
      }
    }
  }

  /** Returns the bytes that the standbys send across the link in the next second. */
  private long measureReturnBytes() {
    long startBytes = getReturnBytes();
    simulation.runFor(Duration.ofSeconds(1));
    return getReturnBytes() - startBytes;
  }

  private long getReturnBytes() {
    return simulation
        .getNetwork()
        .getSentBytes(system.getLayout().listStandbys(), system.getPrimary().hosts);
  }
}

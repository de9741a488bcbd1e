package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.protocol.topology.Generation;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** Sends writes with tokens that no service has issued, and checks which are accepted. */
final class TokenForger {
  private static final long[] EPOCH_LEADS = {0, 1, 1, 2, 5, 50, 20_000, 1_000_000_000};

  private TokenForger() {}

  /** Sends a token that a service must refuse once its key is enforced. */
  static Fault forgeToken(PrimaryRegion region, ExpectedSource source, RandomGenerator random) {
    ModelService service = region.getService(source.name);
    long lead = selectLead(random);
    boolean isMaximal = random.nextInt(8) == 0;
    boolean replaysMac = random.nextBoolean();
    long physicalMicros = random.nextBoolean() ? Long.MAX_VALUE : random.nextLong(Long.MAX_VALUE);
    service.readStream(
        0,
        response -> {
          long epoch = isMaximal ? Long.MAX_VALUE : region.findOpenEpoch() + lead;
          HybridTimestamp clock = response.clock();
          HybridTimestamp token =
              replaysMac
                  ? new HybridTimestamp(epoch, clock.physicalMicros(), clock.logicalCounter())
                  : new HybridTimestamp(epoch, physicalMicros, Integer.MAX_VALUE);
          boolean mustRefuse = epoch > clock.epoch() && service.isEpochEnforced(epoch) && lead > 0;
          if (service.verifyToken(token)) {
            requireTrue(
                !mustRefuse || service.hasReachedEpoch(epoch),
                "rule 1: %s has accepted the forged token %s",
                source.name,
                token);
            sendUnverifiedWrite(region, source, token);
          }
        });
    return new Fault(source.name, () -> {});
  }

  /** Makes a service adopt an unopened epoch, as one of version 1.0.0 does. */
  static Fault poisonSource(PrimaryRegion region, ExpectedSource source, RandomGenerator random) {
    long epoch = random.nextInt(8) == 0 ? 1L << 62 : region.findOpenEpoch() + selectLead(random);
    sendUnverifiedWrite(region, source, new HybridTimestamp(epoch, 0, 0));
    return new Fault(source.name + " with epoch " + epoch, () -> {});
  }

  static void sendUnverifiedWrite(
      PrimaryRegion region, ExpectedSource source, HybridTimestamp token) {
    if (token.epoch() > region.findOpenEpoch()) {
      region.unprovenEpochs.add(token.epoch());
    }
    if (token.epoch() > region.findOpenEpoch() + 10_000) {
      region.sources.forEach(each -> each.allowCause(Generation.Cause.EPOCHS_SKIPPED));
    }
    ByteWriter record = new ByteWriter();
    new MutationWriter(record).put(ByteBuffer.allocate(Long.BYTES), ByteBuffer.allocate(1));
    byte[] mutations = Arrays.copyOf(record.getArray(), record.getSize());
    region
        .getService(source.name)
        .submitUnverifiedWrite(new Write(source.name, 0, mutations, List.of()), token);
  }

  private static long selectLead(RandomGenerator random) {
    return EPOCH_LEADS[random.nextInt(EPOCH_LEADS.length)];
  }
}

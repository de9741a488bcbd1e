package io.crosscut.admin.decision;

import io.crosscut.platform.EventLoop;
import io.crosscut.protocol.message.DecisionProtocol;
import java.io.Closeable;
import java.io.IOException;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A lease that is renewed in the background until it or its client is closed. Thread-safe. */
public final class Lease implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Lease.class);

  private final DecisionClient client;
  private final EventLoop loop;
  private final LeaseRenewer renewer;

  Lease(DecisionClient client, EventLoop loop, LeaseRenewer renewer) {
    this.client = client;
    this.loop = loop;
    this.renewer = renewer;
  }

  /** Declares that the owner needs only the deltas after cut {@code epoch}. Does not block. */
  public void advance(long epoch) {
    loop.execute(() -> renewer.advanceLease(epoch));
  }

  /** See {@link LeaseRenewer#watchProgress}. {@code counter} must be thread-safe and not block. */
  public void watchProgress(LongSupplier counter) {
    loop.execute(() -> renewer.watchProgress(counter));
  }

  /** Releases the lease. Call it before the client is closed. */
  @Override
  public void close() {
    try {
      client.callSession(_ -> renewer.releaseLease());
    } catch (IOException e) {
      LOGGER.warn(
          "the lease was not released, and lapses in {} s: {}",
          DecisionProtocol.LEASE_DURATION.toSeconds(),
          e.getMessage());
    }
  }
}

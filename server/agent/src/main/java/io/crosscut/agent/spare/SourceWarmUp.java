package io.crosscut.agent.spare;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.agent.source.SourceAccess;
import io.crosscut.agent.source.SourceAdapter;
import io.crosscut.platform.EventLoop;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the calls of a candidate a few times in the spare of an external source. Otherwise its
 * takeover would start by loading the server's client library. Measurements:
 * journal/cold-takeover.md.
 */
public final class SourceWarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(SourceWarmUp.class);
  private static final int ROUND_COUNT = 5;
  private static final int TAIL_READS_PER_ROUND = 20;
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long RETRY_INTERVAL_NANOS = SECONDS.toNanos(30);

  private final EventLoop loop;
  private final SourceAccess access;
  private final SourceAdapter source;
  private final BooleanSupplier isSpare;
  private int completedRoundCount;

  /** The source thread calls {@code isSpare}, which ends the warm-up with its first false. */
  public SourceWarmUp(
      EventLoop loop, SourceAccess access, SourceAdapter source, BooleanSupplier isSpare) {
    this.loop = loop;
    this.access = access;
    this.source = source;
    this.isSpare = isSpare;
  }

  /** Does nothing unless the source is external. */
  public void startWarmUp() {
    if (source.getClosure() != null) {
      submitRound();
    }
  }

  private void submitRound() {
    access.submit(
        () -> isSpare.getAsBoolean() && runRound(),
        hasSucceeded -> {
          completedRoundCount += hasSucceeded ? 1 : 0;
          if (completedRoundCount < ROUND_COUNT && isSpare.getAsBoolean()) {
            loop.schedule(hasSucceeded ? INTERVAL_NANOS : RETRY_INTERVAL_NANOS, this::submitRound);
          }
        },
        () -> {});
  }

  /** Runs on the source thread. The active process reports the failures of the server. */
  private boolean runRound() {
    try {
      if (!source.isReady()) {
        return false;
      }
      for (int count = 0; count < TAIL_READS_PER_ROUND; count++) {
        var _ = source.readTail();
      }
      return true;
    } catch (IOException e) {
      LOGGER.debug("cannot read the source for the warm-up", e);
      return false;
    } finally {
      requireNonNull(source.getClosure()).releaseWriterState();
    }
  }
}

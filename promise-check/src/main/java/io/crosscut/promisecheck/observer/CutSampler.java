package io.crosscut.promisecheck.observer;

import io.crosscut.promisecheck.history.Event.StatusReading;
import io.crosscut.promisecheck.history.EventLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Records the markers of announced cuts, as fast as {@code cuts show} runs. An epoch's priority is
 * its count of trailing zero bits, so the sample stays evenly spaced at any speed.
 */
final class CutSampler {
  private record Attempt(long epoch, int priority, int failureCount) {}

  /** The cut at which the backup stalls decides the loss window for the whole stall. */
  private static final int STALLED_CUT_PRIORITY = Integer.MAX_VALUE;

  /** The cuts after a stall have late markers, which are the likeliest to break closure. */
  private static final int LATE_CUT_PRIORITY_INCREMENT = 2;

  private static final long STALL_US = 300_000;
  private static final int MAX_FAILURE_COUNT = 10;
  private static final long RETRY_DELAY_MS = 1000;
  private static final long LISTING_INTERVAL_MS = 5000;
  private static final int LISTING_LIMIT = 300;

  private final CrosscutCli cli;
  private final EventLog log;
  private final BlockingQueue<Attempt> attempts =
      new PriorityBlockingQueue<>(
          1,
          Comparator.comparingInt(Attempt::priority).thenComparingLong(Attempt::epoch).reversed());
  private final List<Long> shownEpochs = Collections.synchronizedList(new ArrayList<>());
  private long newestEpoch;
  private long lastAdvanceUs;
  private boolean stalled;

  CutSampler(CrosscutCli cli, EventLog log) {
    this.cli = cli;
    this.log = log;
  }

  synchronized void addReading(StatusReading reading) {
    if (!stalled && newestEpoch > 0 && reading.receivedUs() - lastAdvanceUs > STALL_US) {
      stalled = true;
      attempts.add(new Attempt(newestEpoch, STALLED_CUT_PRIORITY, 0));
    }
    if (reading.savedEpoch() > newestEpoch) {
      for (long epoch = newestEpoch == 0 ? reading.savedEpoch() : newestEpoch + 1;
          epoch <= reading.savedEpoch();
          epoch++) {
        attempts.add(
            new Attempt(
                epoch,
                Long.numberOfTrailingZeros(epoch) + (stalled ? LATE_CUT_PRIORITY_INCREMENT : 0),
                0));
      }
      newestEpoch = reading.savedEpoch();
      lastAdvanceUs = reading.receivedUs();
      stalled = false;
    }
  }

  void showNextCut() throws IOException, InterruptedException {
    Attempt attempt = attempts.take();
    if (shownEpochs.contains(attempt.epoch())) {
      return;
    }
    try {
      log.appendEvent(cli.showCut(attempt.epoch()));
      shownEpochs.add(attempt.epoch());
    } catch (CrosscutCli.CommandFailedException exception) {
      System.err.println("promise-check: " + exception.getMessage());
      Thread.sleep(RETRY_DELAY_MS);
      if (attempt.failureCount() < MAX_FAILURE_COUNT) {
        attempts.add(
            new Attempt(attempt.epoch(), attempt.priority() - 1, attempt.failureCount() + 1));
      }
    }
  }

  /** Lists the cuts, and shows an earlier one again, to expose cuts that vanish or change. */
  void revisitCuts() throws IOException, InterruptedException {
    Thread.sleep(LISTING_INTERVAL_MS);
    try {
      log.appendEvent(cli.listCuts(LISTING_LIMIT));
      if (!shownEpochs.isEmpty()) {
        log.appendEvent(
            cli.showCut(shownEpochs.get(ThreadLocalRandom.current().nextInt(shownEpochs.size()))));
      }
    } catch (CrosscutCli.CommandFailedException exception) {
      System.err.println("promise-check: " + exception.getMessage());
    }
  }
}

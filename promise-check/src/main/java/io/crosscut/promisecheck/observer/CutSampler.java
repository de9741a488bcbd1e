package io.crosscut.promisecheck.observer;

import io.crosscut.promisecheck.history.EventLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;

/** Records the markers of announced cuts, newest first, as fast as {@code cuts show} runs. */
final class CutSampler {
  /**
   * A pending {@code cuts show}.
   *
   * @param delayed whether the cut was saved while catching up. Such cuts go first, because late
   *     markers are the likeliest to break closure
   */
  private record Attempt(long epoch, boolean delayed, int failureCount) {}

  private static final int SAMPLES_PER_CATCH_UP = 3;
  private static final int MAX_FAILURE_COUNT = 10;
  private static final long RETRY_DELAY_MS = 1000;
  private static final long LISTING_INTERVAL_MS = 5000;
  private static final int LISTING_LIMIT = 300;

  private final CrosscutCli cli;
  private final EventLog log;
  private final BlockingQueue<Attempt> attempts =
      new PriorityBlockingQueue<>(
          1, Comparator.comparing(Attempt::delayed).thenComparingLong(Attempt::epoch).reversed());
  private final List<Long> shownEpochs = Collections.synchronizedList(new ArrayList<>());
  private long newestEpoch;

  CutSampler(CrosscutCli cli, EventLog log) {
    this.cli = cli;
    this.log = log;
  }

  synchronized void addAnnouncedEpoch(long epoch) {
    if (epoch <= newestEpoch) {
      return;
    }
    long stride = (epoch - newestEpoch) / SAMPLES_PER_CATCH_UP;
    if (newestEpoch > 0 && stride > 0) {
      for (long skippedEpoch = newestEpoch + 1; skippedEpoch < epoch; skippedEpoch += stride) {
        attempts.add(new Attempt(skippedEpoch, true, 0));
      }
    }
    attempts.add(new Attempt(epoch, false, 0));
    newestEpoch = epoch;
  }

  void showNextCut() throws IOException, InterruptedException {
    Attempt attempt = attempts.take();
    try {
      log.appendEvent(cli.showCut(attempt.epoch()));
      shownEpochs.add(attempt.epoch());
    } catch (CrosscutCli.CommandFailedException exception) {
      System.err.println("promise-check: " + exception.getMessage());
      if (attempt.failureCount() < MAX_FAILURE_COUNT) {
        attempts.add(new Attempt(attempt.epoch(), false, attempt.failureCount() + 1));
      }
      Thread.sleep(RETRY_DELAY_MS);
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

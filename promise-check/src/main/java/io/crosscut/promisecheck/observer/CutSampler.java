package io.crosscut.promisecheck.observer;

import io.crosscut.promisecheck.history.EventLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.ThreadLocalRandom;

/** Records the markers of announced cuts, newest first, as fast as {@code cuts show} runs. */
final class CutSampler {
  private record Attempt(long epoch, int failureCount) {}

  private static final int MAX_FAILURE_COUNT = 10;
  private static final long RETRY_DELAY_MS = 1000;
  private static final long LISTING_INTERVAL_MS = 5000;
  private static final int LISTING_LIMIT = 300;

  private final CrosscutCli cli;
  private final EventLog log;
  private final Set<Long> announcedEpochs = ConcurrentHashMap.newKeySet();
  private final BlockingDeque<Attempt> attempts = new LinkedBlockingDeque<>();
  private final List<Long> shownEpochs = Collections.synchronizedList(new ArrayList<>());

  CutSampler(CrosscutCli cli, EventLog log) {
    this.cli = cli;
    this.log = log;
  }

  void addAnnouncedEpoch(long epoch) {
    if (epoch > 0 && announcedEpochs.add(epoch)) {
      attempts.addFirst(new Attempt(epoch, 0));
    }
  }

  void showNextCut() throws IOException, InterruptedException {
    Attempt attempt = attempts.takeFirst();
    try {
      log.appendEvent(cli.showCut(attempt.epoch()));
      shownEpochs.add(attempt.epoch());
    } catch (CrosscutCli.CommandFailedException exception) {
      System.err.println("promise-check: " + exception.getMessage());
      if (attempt.failureCount() < MAX_FAILURE_COUNT) {
        attempts.addFirst(new Attempt(attempt.epoch(), attempt.failureCount() + 1));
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

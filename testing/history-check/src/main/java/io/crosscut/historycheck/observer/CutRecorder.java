package io.crosscut.historycheck.observer;

import io.crosscut.historycheck.history.Event.CutListing;
import io.crosscut.historycheck.history.Event.CutMarkers;
import io.crosscut.historycheck.history.EventLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;

/** Records the listing of the cuts, and the markers of every cut. */
final class CutRecorder {
  private static final long LISTING_INTERVAL_MS = 2000;
  private static final int LISTING_LIMIT = 300;

  private final CrosscutCli cli;
  private final EventLog log;
  private final List<Long> recordedEpochs = new ArrayList<>();

  CutRecorder(CrosscutCli cli, EventLog log) {
    this.cli = cli;
    this.log = log;
  }

  /** Also shows an earlier cut again, to detect cuts that change. */
  void recordNewCuts() throws IOException, InterruptedException {
    Thread.sleep(LISTING_INTERVAL_MS);
    try {
      CutListing listing = cli.listCuts(LISTING_LIMIT);
      log.appendEvent(listing);
      long lastEpoch = recordedEpochs.isEmpty() ? 0 : recordedEpochs.getLast();
      OptionalLong firstEpoch =
          LongStream.rangeClosed(
                  Math.max(lastEpoch + 1, listing.range().first()), listing.range().last())
              .filter(epoch -> !listing.isInGap(epoch))
              .findFirst();
      if (firstEpoch.isPresent()) {
        for (CutMarkers cut : cli.listMarkers(firstEpoch.getAsLong(), LISTING_LIMIT)) {
          log.appendEvent(cut);
          recordedEpochs.add(cut.epoch());
        }
      }
      if (!recordedEpochs.isEmpty()) {
        log.appendEvent(
            cli.showCut(
                recordedEpochs.get(ThreadLocalRandom.current().nextInt(recordedEpochs.size()))));
      }
    } catch (CrosscutCli.CommandFailedException exception) {
      System.err.println("promise-check: " + exception.getMessage());
    }
  }
}

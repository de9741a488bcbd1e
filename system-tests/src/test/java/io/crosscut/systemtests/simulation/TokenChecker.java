package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;

import io.crosscut.audit.SavedHistory;
import io.crosscut.audit.wait.TokenRules;
import io.crosscut.catalog.WatermarkReader;
import io.crosscut.client.CausalToken;
import io.crosscut.client.wait.WaitResult;
import io.crosscut.core.topology.Topology;
import io.crosscut.simulation.Simulation;
import java.util.UUID;

/** Checks that the rules of {@code crosscut wait} confirm no write that the saved cuts lack. */
record TokenChecker(Simulation simulation, ExpectedBackup expected, SavedCuts savedCuts) {
  /** Evaluates the oldest missing write of each lineage against a confirmed {@code reading}. */
  void checkReading(WatermarkReader.Reading reading, long readerNanos) {
    SavedHistory history =
        new SavedHistory(
            reading.watermark(),
            reading.reports().stream()
                .map(
                    report ->
                        expected.getTopology(
                            report.storage().topologyTimeline(), report.storage().topologyEpoch()))
                .reduce(Topology.NONE, Topology::getNewest),
            reading.computeProvenAgeNanos(readerNanos).stream()
                .map(ageNanos -> simulation.getNowNanos() - ageNanos)
                .findFirst());
    for (ExpectedSource source : expected.getSources()) {
      Lineage.Prefix saved =
          savedCuts.getContent(history.findNewestEpoch(source.timeline)).get(source);
      for (Lineage lineage = source.firstLineage;
          saved != null && lineage != null;
          lineage = lineage.successor) {
        saved
            .findOldestMissingWrite(lineage)
            .ifPresent(write -> checkWrite(source, write, history));
      }
    }
  }

  private static void checkWrite(ExpectedSource source, Write missing, SavedHistory history) {
    WaitResult result =
        TokenRules.evaluateToken(
            new CausalToken(new UUID(0, 0), source.timeline, missing.replyClock),
            missing.waitStartNanos,
            history);
    requireTrue(
        result.state() != WaitResult.State.SAVED,
        "wait: cut %d lacks %s, but confirms its token of epoch %d",
        result.epoch(),
        missing,
        missing.replyClock.epoch());
  }
}

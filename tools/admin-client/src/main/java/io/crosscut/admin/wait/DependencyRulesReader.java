package io.crosscut.admin.wait;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.crosscut.admin.DeltaReader;
import io.crosscut.admin.SavedHistory;
import io.crosscut.admin.wait.DependencyRules.Loss;
import io.crosscut.connector.Connectors;
import io.crosscut.connector.external.WaitSupport;
import io.crosscut.connector.external.WaitSupport.MarkerContent;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.DecisionProtocol.Rewind;
import io.crosscut.protocol.topology.SourceHistory;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads what the {@link DependencyRules} of the newest saved cut need. For one thread. */
final class DependencyRulesReader {
  private final DeltaReader deltas;

  /** The time of the last loss. It is kept, because the cuts that prove it expire. */
  private long lossEpoch = -1;

  private long lossBeforeMs;

  DependencyRulesReader(DeltaReader deltas) {
    this.deltas = deltas;
  }

  private static Optional<WaitSupport> findSupport(String service) {
    return Connectors.findByService(service)
        .filter(WaitSupport.class::isInstance)
        .map(WaitSupport.class::cast);
  }

  /**
   * Returns rules without a source if no connector of the cut takes dependency tokens.
   *
   * @throws IOException with the reason for which no token has a verdict now
   */
  DependencyRules readRules(SavedHistory history) throws IOException {
    long epoch = history.watermark().epoch();
    if (epoch == 0) {
      throw new IOException("no cut is saved yet");
    }
    int timeline = history.topology().listSourcesAt(epoch).getFirst().timeline();
    boolean isFinal = history.hasEnded(timeline);
    // Production lacks the writes of the cuts that follow the cut of a rewind.
    epoch = history.findRewindBefore(timeline, epoch).map(Rewind::epoch).orElse(epoch);
    if (history.lost().getEpochs().contains(epoch) || history.hasExpired(epoch)) {
      throw new IOException("no reachable standby has an intact copy of cut " + epoch);
    }
    List<SourceHistory> sources = history.topology().listSourcesAt(epoch);
    Map<String, MarkerContent> contents = new LinkedHashMap<>();
    long endedAtMs = 0;
    for (SourceHistory source : sources) {
      WaitSupport support = findSupport(source.definition().service()).orElse(null);
      if (support == null) {
        continue;
      }
      // The cut is from before the loss, and those after the reseed will lack some of its writes.
      if (!isFinal && hasLaterDivergence(source, epoch)) {
        throw new IOException(
            "source '%s' has lost acknowledged writes, and no wait ends before 'crosscut reseed' has finished"
                .formatted(source.getName()));
      }
      MarkerEntry entry = deltas.readMarker(source, epoch);
      contents.put(source.getName(), support.decodeContent(entry.marker()));
      if (entry.nextEpoch() != null) {
        endedAtMs = MICROSECONDS.toMillis(entry.nextEpoch().openedAtMicros());
      }
    }
    return new DependencyRules(
        epoch,
        contents,
        endedAtMs,
        !history.flags().listBreaks(epoch).isEmpty(),
        isFinal,
        contents.isEmpty() ? null : findLastLoss(history, sources, epoch));
  }

  private static boolean hasLaterDivergence(SourceHistory source, long epoch) {
    long generation = source.getGenerationAt(epoch).firstEpoch();
    return source.breaks().stream().anyMatch(loss -> loss.generation() >= generation);
  }

  private @Nullable Loss findLastLoss(SavedHistory history, List<SourceHistory> sources, long epoch)
      throws IOException {
    TreeMap<Long, String> descriptionsByEpoch = new TreeMap<>();
    history
        .flags()
        .flags()
        .forEach(
            flag ->
                descriptionsByEpoch.put(
                    flag.lastBrokenEpoch(), describeLoss(flag.historyBreak().source())));
    history
        .flags()
        .alerts()
        .forEach(
            alert ->
                descriptionsByEpoch.put(
                    alert.loss().reportEpoch(), describeLoss(alert.loss().source())));
    int timeline = sources.getFirst().timeline();
    if (history.topology().sources().stream().anyMatch(source -> source.timeline() < timeline)) {
      descriptionsByEpoch.put(
          sources.stream().mapToLong(SourceHistory::getFirstEpoch).min().orElseThrow() - 1,
          "a promotion has replaced the services");
    }
    // A break that extends beyond the newest cut flags it, and so confirms nothing.
    Map.Entry<Long, String> last = descriptionsByEpoch.lowerEntry(epoch);
    if (last == null) {
      return null;
    }
    if (last.getKey() != lossEpoch) {
      lossBeforeMs = readTimeAfter(history, last.getKey());
      lossEpoch = last.getKey();
    }
    return new Loss(last.getValue(), lossBeforeMs);
  }

  /** Returns the time at which the first readable cut after {@code epoch} was closed. */
  private long readTimeAfter(SavedHistory history, long epoch) throws IOException {
    IntervalSet readableEpochs =
        history
            .retention()
            .selectRestorable(history.watermark().savedEpochs())
            .subtract(history.lost().getEpochs());
    long nextEpoch = readableEpochs.findFirstPresent(epoch + 1);
    SourceHistory source = history.topology().listSourcesAt(nextEpoch).getFirst();
    return MICROSECONDS.toMillis(deltas.readMarker(source, nextEpoch).placedBeforeMicros());
  }

  private static String describeLoss(String source) {
    return "source '" + source + "' has lost writes, or a write had a false token";
  }
}

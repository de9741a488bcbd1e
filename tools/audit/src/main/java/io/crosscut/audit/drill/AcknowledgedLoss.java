package io.crosscut.audit.drill;

import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.LossAlert;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A loss in production that an operator has accepted. Later cuts are not flagged, but they lack the
 * lost writes unless those were repeated.
 *
 * @param lastIntactEpoch the cuts up to this one precede the loss
 * @param acknowledgedEpoch the cut with which {@code crosscut acknowledge} ended the break or alert
 */
public record AcknowledgedLoss(
    String source, long lastIntactEpoch, long acknowledgedEpoch, String detail) {
  /** Lists the losses that were acknowledged before cut {@code epoch}, the oldest first. */
  static List<AcknowledgedLoss> listLosses(CutFlags flags, long epoch) {
    List<AcknowledgedLoss> losses = new ArrayList<>();
    for (CutFlags.Flag flag : flags.flags()) {
      HistoryBreak loss = flag.historyBreak();
      Long acknowledged = flag.lastFlaggedEpoch();
      if (acknowledged != null && acknowledged < epoch) {
        losses.add(
            new AcknowledgedLoss(
                loss.source(), loss.lastClosedEpoch(), acknowledged, loss.detail()));
      }
    }
    List<AcknowledgedLoss> breaks = List.copyOf(losses);
    for (CutFlags.Alert alert : flags.alerts()) {
      LossAlert loss = alert.loss();
      Long acknowledged = alert.acknowledgedEpoch();
      if (acknowledged != null
          && acknowledged < epoch
          // A break and the alerts that were acknowledged with it describe one incident.
          && breaks.stream()
              .noneMatch(
                  known ->
                      known.source.equals(loss.source())
                          && known.acknowledgedEpoch == acknowledged)) {
        losses.add(
            new AcknowledgedLoss(
                loss.source(), loss.lastIntactEpoch(), acknowledged, loss.detail()));
      }
    }
    losses.sort(Comparator.comparingLong(AcknowledgedLoss::lastIntactEpoch));
    return losses;
  }
}

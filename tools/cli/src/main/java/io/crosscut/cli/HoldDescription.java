package io.crosscut.cli;

import io.crosscut.protocol.message.HoldTerms;
import io.crosscut.protocol.message.Retention;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A hold as the {@code cuts} commands report it.
 *
 * @param label empty without one
 * @param until null if the hold lasts until it is released
 */
record HoldDescription(long epoch, String label, @Nullable Instant until) {
  static HoldDescription create(Retention retention, long epoch) {
    Optional<HoldTerms> terms = retention.getPolicy().findHoldTerms(epoch);
    return new HoldDescription(
        epoch,
        terms.map(HoldTerms::label).orElse(""),
        terms
            .filter(each -> !each.isHeldForBreak() || each.endsAtMs() > System.currentTimeMillis())
            .flatMap(HoldTerms::findEndTime)
            .orElse(null));
  }

  /** Returns the words that follow "held", which are none without a label and an end. */
  String formatTerms() {
    return (label.isEmpty() ? "" : " as '" + label + "'")
        + (until == null ? "" : " until " + until);
  }
}

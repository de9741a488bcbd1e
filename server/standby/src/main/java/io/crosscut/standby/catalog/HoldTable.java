package io.crosscut.standby.catalog;

import io.crosscut.protocol.message.DecisionProtocol.PlaceHold;
import io.crosscut.protocol.message.HoldTerms;
import io.crosscut.protocol.message.Retention;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The holds of a {@link CatalogState} while one command is applied to them. */
final class HoldTable {
  private final NavigableMap<Long, Long> versionsByEpoch;
  private final NavigableMap<Long, HoldTerms> termsByEpoch = new TreeMap<>();

  HoldTable(CatalogState state) {
    versionsByEpoch = new TreeMap<>(state.holdVersions());
    state
        .retention()
        .getPolicy()
        .holdTerms()
        .forEach(terms -> termsByEpoch.put(terms.epoch(), terms));
  }

  /** Replaces all holds by those of {@code recovered}, at catalog time {@code timeMs}. */
  void replaceHolds(Retention recovered, long timeMs) {
    versionsByEpoch.clear();
    termsByEpoch.clear();
    recovered.listHolds().forEach(epoch -> versionsByEpoch.put(epoch, recovered.version()));
    recovered
        .getPolicy()
        .holdTerms()
        .forEach(terms -> termsByEpoch.put(terms.epoch(), terms.limitDeadline(timeMs)));
  }

  /** Places a hold without an end, also if {@code epoch} had one. */
  void placeAutomaticHold(long epoch, long version) {
    versionsByEpoch.put(epoch, version);
    termsByEpoch.remove(epoch);
  }

  void placeHold(PlaceHold hold, long version, long timeMs) {
    HoldTerms previous = termsByEpoch.get(hold.epoch());
    String label = hold.label().isEmpty() && previous != null ? previous.label() : hold.label();
    versionsByEpoch.put(hold.epoch(), version);
    termsByEpoch.put(
        hold.epoch(),
        new HoldTerms(
            hold.epoch(), label, hold.endsAtMs(), hold.durationMs(), timeMs + hold.durationMs()));
  }

  /** Returns whether {@code epoch} is held by an operator or the schedule, and not for a break. */
  boolean hasTerms(long epoch) {
    HoldTerms terms = termsByEpoch.get(epoch);
    return terms != null && !terms.isHeldForBreak();
  }

  boolean isHeld(long epoch) {
    return versionsByEpoch.containsKey(epoch);
  }

  /** Returns whether {@code epoch} has a hold that was last placed up to {@code version}. */
  boolean isHeldSince(long epoch, long version) {
    return isHeld(epoch) && versionsByEpoch.getOrDefault(epoch, 0L) <= version;
  }

  void removeHold(long epoch) {
    versionsByEpoch.remove(epoch);
    termsByEpoch.remove(epoch);
  }

  void removeHoldsAfter(long epoch) {
    versionsByEpoch.tailMap(epoch, false).clear();
    termsByEpoch.tailMap(epoch, false).clear();
  }

  NavigableMap<Long, Long> getVersions() {
    return versionsByEpoch;
  }

  List<HoldTerms> listTerms() {
    return List.copyOf(termsByEpoch.values());
  }
}

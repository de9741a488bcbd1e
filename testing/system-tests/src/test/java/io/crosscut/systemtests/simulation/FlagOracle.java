package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.systemtests.simulation.CutClosure.MissingWrite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Derives from the true history which cuts must be flagged and which may be (rules 20 and 21), and
 * compares the backup's flags with that. Of a flag, it reads only its cuts and its source.
 */
final class FlagOracle {
  /**
   * A flag of {@code source} must cover the cuts from {@code epoch} on, through the first
   * acknowledged cut at or after {@code listedEpoch}.
   *
   * @param listedEpoch the first cut whose acknowledgement waives this cause
   */
  private record RequiredFlag(ExpectedSource source, long epoch, long listedEpoch, String cause) {}

  /** The cuts of all requests to acknowledge. Each may have taken effect. */
  final NavigableSet<Long> requestedAcknowledgements = new TreeSet<>();

  /** The cuts of the requests that the backup has confirmed. */
  final NavigableSet<Long> confirmedAcknowledgements = new TreeSet<>();

  /** Each unflagged cut whose successor a tracked write or a reseed has left unclosed. */
  final Set<Long> lastClosedEpochs = new TreeSet<>();

  private final ExpectedBackup expected;
  private final NavigableSet<Long> savedEpochs = new TreeSet<>();

  /** The flags that must be stored before their first cut is saved. */
  private final List<RequiredFlag> requiredFlags = new ArrayList<>();

  /** Each source's first loss that only an untracked write depends on. Its report can be late. */
  private final Map<ExpectedSource, RequiredFlag> lateFlags = new LinkedHashMap<>();

  /** The lost writes that have an entry in {@link #requiredFlags}. */
  private final Set<Write> requiredWrites = new HashSet<>();

  /**
   * For each lost write, the first cut that has the proof of it or of a later write of its log, or
   * that follows the reseed of that log.
   */
  private final Map<Write, Long> listedEpochs = new HashMap<>();

  /**
   * The cuts that add a write with a missing dependency, or follow the reseed of a diverged source.
   */
  private final Set<Long> causeEpochs = new HashSet<>();

  private CutFlags checkedFlags = CutFlags.NONE;

  FlagOracle(ExpectedBackup expected) {
    this.expected = expected;
  }

  /** Adds the next saved cut. Call {@link #checkStoredFlags} afterwards. */
  void addCut(CutClosure cut) {
    long previousEpoch = savedEpochs.isEmpty() ? 0 : savedEpochs.last();
    int previousFlagCount = requiredFlags.size();
    savedEpochs.add(cut.epoch);
    for (ExpectedSource source : listDivergedSources(previousEpoch, cut.epoch)) {
      causeEpochs.add(cut.epoch);
      source.appendedWrites.stream()
          .filter(write -> cut.isLost(source, write))
          .forEach(write -> listedEpochs.putIfAbsent(write, cut.epoch));
    }
    for (ExpectedSource source : cut.reseededSources) {
      requiredFlags.add(
          new RequiredFlag(source, cut.epoch, cut.epoch, "it follows the reseed of a lost disk"));
    }
    cut.missingWrites.stream().filter(MissingWrite::isProven).forEach(each -> listWrite(cut, each));
    cut.missingWrites.forEach(missing -> requireFlag(cut.epoch, missing));
    CutFlags breakFlags = expected.createBreakFlags();
    if (requiredFlags.size() > previousFlagCount
        && previousEpoch > 0
        && !isFlagged(breakFlags, previousEpoch)
        && isFlagged(breakFlags, cut.epoch)) {
      lastClosedEpochs.add(previousEpoch);
    }
    if (checkedFlags.equals(expected.createFlags())) {
      checkCuts(savedEpochs.tailSet(cut.epoch, true));
    }
  }

  /** Checks every saved cut again if the stored flags have changed. */
  void checkStoredFlags() {
    CutFlags flags = expected.createFlags();
    if (!flags.equals(checkedFlags)) {
      checkedFlags = flags;
      checkCuts(savedEpochs);
    }
  }

  /**
   * Checks a reader's {@code flags}, which include the alerts that only standbys have.
   *
   * @param acknowledgedEpoch the last cut that they may cover
   */
  void checkFinalFlags(CutFlags flags, long acknowledgedEpoch) {
    // After a promotion, no writer can refute the claim of an idle clone.
    checkFlagStarts(
        flags,
        savedEpochs,
        epoch ->
            causeEpochs.contains(epoch)
                || isAtRisk(epoch, source -> source.mayHaveBreak() || source.hasClone()));
    for (long epoch : savedEpochs.tailSet(acknowledgedEpoch, false)) {
      requireTrue(
          !isFlagged(flags, epoch),
          "rule 21: cut %d follows the acknowledged cut %d and no further loss, but has the breaks"
              + " %s",
          epoch,
          acknowledgedEpoch,
          flags.listBreaks(epoch));
    }
  }

  /**
   * Checks that each reported loss flags the untracked writes that depend on it. If a fence has
   * preceded the report, {@link #areLateFlagsPresent} applies instead.
   */
  void checkLateFlags() {
    listCurrentLateFlags()
        .forEach(flag -> checkRequiredFlag(expected.createFlags(), savedEpochs, flag));
  }

  /** Returns whether {@link #checkLateFlags} passes. */
  boolean areLateFlagsStored() {
    return listCurrentLateFlags().stream()
        .allMatch(flag -> findUnflaggedCut(expected.createFlags(), savedEpochs, flag).isEmpty());
  }

  private List<RequiredFlag> listCurrentLateFlags() {
    return lateFlags.values().stream()
        .filter(flag -> flag.source.timeline == expected.getTopology().timeline())
        .toList();
  }

  /**
   * Returns whether a reader's {@code flags} cover every unclosed cut, also of untracked writes.
   */
  boolean areLateFlagsPresent(CutFlags flags) {
    return Stream.concat(requiredFlags.stream(), lateFlags.values().stream())
        .allMatch(flag -> findUnflaggedCut(flags, savedEpochs, flag).isEmpty());
  }

  /**
   * Returns the sources that have lost writes, and start a generation after {@code previousEpoch}.
   */
  private List<ExpectedSource> listDivergedSources(long previousEpoch, long epoch) {
    return expected.getTopology().listSourcesAt(epoch).stream()
        .filter(source -> source.getGenerationAt(epoch).firstEpoch() > previousEpoch)
        .map((SourceHistory source) -> expected.getSource(source.timeline(), source.getName()))
        .filter(ExpectedSource::mayHaveBreak)
        .toList();
  }

  /** A proof also implies the earlier writes of its log, so its waiver covers those. */
  private void listWrite(CutClosure cut, MissingWrite missing) {
    causeEpochs.add(cut.epoch);
    if (!missing.isTracked()) {
      return;
    }
    for (Write write = missing.lost();
        write != null && !listedEpochs.containsKey(write) && cut.isLost(missing.source(), write);
        write = write.predecessor) {
      listedEpochs.put(write, cut.epoch);
    }
  }

  private void requireFlag(long epoch, MissingWrite missing) {
    RequiredFlag flag =
        new RequiredFlag(
            missing.source(),
            epoch,
            listedEpochs.getOrDefault(missing.lost(), epoch),
            missing.toString());
    if (missing.isTracked() && requiredWrites.add(missing.lost())) {
      requiredFlags.add(flag);
    } else if (!missing.isTracked() && !missing.isProven()) {
      lateFlags.putIfAbsent(missing.source(), flag);
    }
  }

  /** A break needs a cause in the cut's content. An alert needs an untracked write and a loss. */
  private void checkCuts(NavigableSet<Long> epochs) {
    CutFlags breakFlags = expected.createBreakFlags();
    requiredFlags.forEach(flag -> checkRequiredFlag(breakFlags, epochs, flag));
    checkFlagStarts(breakFlags, epochs, causeEpochs::contains);
    checkFlagStarts(
        checkedFlags,
        epochs,
        epoch -> causeEpochs.contains(epoch) || isAtRisk(epoch, ExpectedSource::mayHaveLostWrites));
  }

  /** Returns whether a source justifies an alert, and cut {@code epoch} counts as untracked. */
  private boolean isAtRisk(long epoch, Predicate<ExpectedSource> justifiesAlert) {
    Long previousEpoch = savedEpochs.lower(epoch);
    IntervalSet addedEpochs =
        IntervalSet.ofRange(previousEpoch == null ? 1 : previousEpoch + 1, epoch);
    return !expected.getWatermark().untrackedCuts().intersect(addedEpochs).isEmpty()
        && expected.getSources().stream().anyMatch(justifiesAlert);
  }

  private void checkFlagStarts(CutFlags flags, NavigableSet<Long> epochs, LongPredicate hasCause) {
    for (long epoch : flags.flags().isEmpty() ? Set.<Long>of() : epochs) {
      Long previousEpoch = savedEpochs.lower(epoch);
      requireTrue(
          !isFlagged(flags, epoch)
              || (previousEpoch != null && isFlagged(flags, previousEpoch))
              || hasCause.test(epoch),
          "rule 21: cut %d lacks no dependency of its own writes, and follows no reseed and no"
              + " flagged cut, but has the breaks %s; the acknowledged cuts are %s",
          epoch,
          flags.listBreaks(epoch),
          requestedAcknowledgements);
    }
  }

  private void checkRequiredFlag(CutFlags flags, NavigableSet<Long> epochs, RequiredFlag flag) {
    Optional<Long> unflaggedEpoch = findUnflaggedCut(flags, epochs, flag);
    requireTrue(
        unflaggedEpoch.isEmpty(),
        "rule 20: no break of %s flags cut %d, although cut %d is not closed: %s; the acknowledged"
            + " cuts are %s, and the flags are %s",
        flag.source.name,
        unflaggedEpoch.orElse(0L),
        flag.epoch,
        flag.cause,
        requestedAcknowledgements,
        flags);
  }

  private Optional<Long> findUnflaggedCut(
      CutFlags flags, NavigableSet<Long> epochs, RequiredFlag flag) {
    Long lastEpoch = requestedAcknowledgements.ceiling(flag.listedEpoch);
    return epochs.stream()
        .filter(epoch -> epoch >= flag.epoch && (lastEpoch == null || epoch <= lastEpoch))
        .filter(
            epoch ->
                flags.listBreaks(epoch).stream()
                    .noneMatch(historyBreak -> historyBreak.source().equals(flag.source.name)))
        .findFirst();
  }

  private static boolean isFlagged(CutFlags flags, long epoch) {
    return !flags.listBreaks(epoch).isEmpty();
  }
}

package io.crosscut.systemtests.simulation;

import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.topology.Topology;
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

/**
 * Derives from the true history which cuts must be flagged (rules 20 and 21), and compares the
 * stored flags with that. It reads only which cuts a break flags, and its source.
 */
final class FlagOracle {
  /**
   * A break of {@code source} must flag the cuts from {@code epoch} on, through the first
   * acknowledged cut at or after {@code listedEpoch}.
   *
   * @param listedEpoch the first cut whose acknowledgement waives this cause
   */
  private record RequiredFlag(ExpectedSource source, long epoch, long listedEpoch, String cause) {}

  /** The cuts of all requests to acknowledge. Each may have taken effect. */
  final NavigableSet<Long> requestedAcknowledgements = new TreeSet<>();

  /** The cuts of the confirmed requests. Each must take effect. */
  final NavigableSet<Long> confirmedAcknowledgements = new TreeSet<>();

  private final ExpectedBackup expected;
  private final NavigableSet<Long> savedEpochs = new TreeSet<>();

  /** The flags that must be stored before their first cut is saved. */
  private final List<RequiredFlag> requiredFlags = new ArrayList<>();

  /** Each source's first loss that only an untracked write depends on. Its report can be late. */
  private final Map<ExpectedSource, RequiredFlag> lateFlags = new LinkedHashMap<>();

  /** The lost writes that have an entry in {@link #requiredFlags}. */
  private final Set<Write> requiredWrites = new HashSet<>();

  /** For each lost write, the first cut with the proof of it or of a later write of its log. */
  private final Map<Write, Long> listedEpochs = new HashMap<>();

  private CutFlags checkedFlags = CutFlags.NONE;

  FlagOracle(ExpectedBackup expected) {
    this.expected = expected;
  }

  /** Adds the next saved cut. Call {@link #checkStoredFlags} afterwards. */
  void addCut(CutClosure cut) {
    savedEpochs.add(cut.epoch);
    for (ExpectedSource source : cut.reseededSources) {
      requiredFlags.add(
          new RequiredFlag(source, cut.epoch, cut.epoch, "it follows the reseed of a lost disk"));
    }
    cut.missingWrites.stream().filter(MissingWrite::isProven).forEach(each -> listWrite(cut, each));
    // The scenarios of KB255 and KB294 check their own writes, which list no dependencies.
    cut.missingWrites.stream()
        .filter(missing -> !missing.dependent().dependencies.isEmpty())
        .forEach(missing -> requireFlag(cut.epoch, missing));
    if (checkedFlags.equals(expected.createFlags())) {
      checkFlags(checkedFlags, savedEpochs.tailSet(cut.epoch, true));
    }
  }

  /** Checks every saved cut again if the stored flags have changed. */
  void checkStoredFlags() {
    CutFlags flags = expected.createFlags();
    if (!flags.equals(checkedFlags)) {
      checkedFlags = flags;
      checkFlags(flags, savedEpochs);
    }
  }

  /**
   * Checks that each reported loss flags the untracked writes that depend on it. If a fence has
   * preceded the report, {@link #areLateFlagsPresent} applies instead.
   */
  void checkLateFlags() {
    Topology topology = expected.getTopology();
    lateFlags.values().stream()
        .filter(flag -> flag.source.timeline == topology.timeline())
        .forEach(flag -> checkRequiredFlag(expected.createFlags(), savedEpochs, flag));
  }

  /**
   * Returns whether a reader's {@code flags} cover every unclosed cut, also of untracked writes.
   */
  boolean areLateFlagsPresent(CutFlags flags) {
    return lateFlags.values().stream()
            .allMatch(flag -> findUnflaggedCut(flags, savedEpochs, flag).isEmpty())
        && requiredFlags.stream()
            .allMatch(flag -> findUnflaggedCut(flags, savedEpochs, flag).isEmpty());
  }

  /** A proof also implies the earlier writes of its log, so its waiver covers those. */
  private void listWrite(CutClosure cut, MissingWrite missing) {
    for (Write write = missing.lost();
        write != null
            && !listedEpochs.containsKey(write)
            && !cut.containsWrite(missing.source(), write);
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
    if (!missing.isTracked()) {
      if (!missing.isProven()) {
        lateFlags.putIfAbsent(missing.source(), flag);
      }
    } else if (requiredWrites.add(missing.lost())) {
      requiredFlags.add(flag);
    }
  }

  private void checkFlags(CutFlags flags, NavigableSet<Long> epochs) {
    requiredFlags.forEach(flag -> checkRequiredFlag(flags, epochs, flag));
  }

  private void checkRequiredFlag(CutFlags flags, NavigableSet<Long> epochs, RequiredFlag flag) {
    findUnflaggedCut(flags, epochs, flag)
        .ifPresent(
            epoch -> {
              throw new AssertionError(
                  ("rule 20: no break of %s flags cut %d, although cut %d is not closed: %s; the"
                          + " acknowledged cuts are %s, and the flags are %s")
                      .formatted(
                          flag.source.name,
                          epoch,
                          flag.epoch,
                          flag.cause,
                          requestedAcknowledgements,
                          flags.flags()));
            });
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
}

package io.crosscut.standby.catalog;

import io.crosscut.protocol.config.ScheduleConfig;
import io.crosscut.protocol.message.DecisionProtocol;
import io.crosscut.protocol.message.DecisionProtocol.PlaceHold;
import io.crosscut.protocol.message.DecisionProtocol.ReleaseHold;
import io.crosscut.protocol.message.HoldTerms;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.standby.catalog.CatalogCommand.AdvanceSchedule;
import io.crosscut.standby.catalog.CatalogCommand.Execute;
import java.time.Instant;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * On the catalog's leader, chooses the cuts that {@code [schedule]} holds, and the holds that end.
 */
final class HoldSchedule {
  /** Cut {@code epoch} has every write that was acknowledged before {@code time}. */
  private record CompleteCut(long epoch, Instant time, LocalDate day) {}

  private @Nullable ScheduleConfig config;

  /** The first cut seen of a new day, until it is announced. */
  private @Nullable CompleteCut candidate;

  void updateConfig(@Nullable ScheduleConfig edited) {
    config = edited;
  }

  /** Returns the release of a hold that has ended, or the next step of the schedule. */
  Optional<CatalogCommand> findCommand(
      CatalogState state, CatalogHost host, long timeMs, long wallTimeMs) {
    Retention.Policy policy = state.retention().getPolicy();
    long gracePeriodMs = Math.min(policy.periodMs(), DecisionProtocol.MAX_GRACE_PERIOD.toMillis());
    return policy.holdTerms().stream()
        .filter(terms -> terms.hasEnded(wallTimeMs, timeMs))
        .findFirst()
        .<CatalogCommand>map(
            terms ->
                new Execute(timeMs, new ReleaseHold(terms.epoch(), state.version(), gracePeriodMs)))
        .or(() -> findAdvance(state, host, timeMs));
  }

  private Optional<AdvanceSchedule> findAdvance(CatalogState state, CatalogHost host, long timeMs) {
    if (config == null) {
      return state.scheduleDay() == 0
          ? Optional.empty()
          : Optional.of(new AdvanceSchedule(timeMs, 0, null));
    }
    Watermark watermark = host.getWatermark();
    if (watermark.ageEvidence() == null || watermark.epoch() == 0) {
      return Optional.empty();
    }
    Instant time = Instant.ofEpochMilli(watermark.ageEvidence().openedAtMicros() / 1000);
    LocalDate day = LocalDate.ofInstant(time, config.getTimeZone());
    // A clock that returns to the preceding day must not cause a second hold for it.
    if (state.scheduleDay() == 0 || day.toEpochDay() < state.scheduleDay() - 1) {
      return Optional.of(new AdvanceSchedule(timeMs, day.toEpochDay(), null));
    }
    if (day.toEpochDay() <= state.scheduleDay()) {
      candidate = null;
      return Optional.empty();
    }
    if (candidate == null
        || !candidate.day().equals(day)
        || candidate.epoch() < state.retention().floorEpoch()
        || !watermark.savedEpochs().contains(candidate.epoch())) {
      candidate = new CompleteCut(watermark.epoch(), time, day);
    }
    if (candidate.epoch() < state.retention().floorEpoch()
        || OperationValidator.requireAnnounced(candidate.epoch(), state.createView(), host)
            .isPresent()) {
      return Optional.empty();
    }
    return Optional.of(
        new AdvanceSchedule(
            timeMs,
            day.toEpochDay(),
            createHold(config, candidate, LocalDate.ofEpochDay(state.scheduleDay()))
                .filter(hold -> !isHeldThrough(state.retention(), hold))
                .orElse(null)));
  }

  private static Optional<PlaceHold> createHold(
      ScheduleConfig config, CompleteCut cut, LocalDate previousDay) {
    YearMonth month = YearMonth.from(cut.day());
    LocalDate endDay = cut.day().plusDays(config.getDailyCount());
    String label = "daily " + cut.day().minusDays(1);
    if (config.getMonthlyCount() > 0 && month.isAfter(YearMonth.from(previousDay))) {
      endDay =
          Collections.max(List.of(endDay, month.plusMonths(config.getMonthlyCount()).atDay(1)));
      label = "monthly " + month.minusMonths(1);
    }
    long endsAtMs = endDay.atStartOfDay(config.getTimeZone()).toInstant().toEpochMilli();
    return endDay.isAfter(cut.day())
        ? Optional.of(
            new PlaceHold(cut.epoch(), label, endsAtMs, endsAtMs - cut.time().toEpochMilli()))
        : Optional.empty();
  }

  /** Returns whether {@code hold} would shorten an existing hold. */
  private static boolean isHeldThrough(Retention retention, PlaceHold hold) {
    return retention.listHolds().contains(hold.epoch())
        && retention.getPolicy().provisionalEpoch() != hold.epoch()
        && retention
            .getPolicy()
            .findHoldTerms(hold.epoch())
            .filter(terms -> !terms.isHeldForBreak())
            .flatMap(HoldTerms::findEndTime)
            .filter(end -> end.toEpochMilli() < hold.endsAtMs())
            .isEmpty();
  }
}

package io.crosscut.bench.workload;

import static com.fasterxml.jackson.annotation.JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The {@code [schedule]} table. Times are seconds from the start of load. */
public record Schedule(List<Fault> faults, List<Restore> restores, List<Freshness> freshness) {

  /** The {@code do} of a fault. */
  public enum Action {
    KILL,
    PAUSE,
    POWER_LOSS,
    WIPE,
    ROLLBACK,
    DESTROY,
    PAUSE_REPEATEDLY,
    ROLLING_RESTART,
    PARTITION,
    DELAY_BACKUP_TRAFFIC,
    LIMIT_NETWORK,
    LIMIT_CPU,
    SET_LINK,
    RESET_LINK_CONNECTIONS,
    SLOW_DISK,
    FILL_DISK,
    FLIP_STORED_BITS,
    STEP_CLOCK,
    ADD_PARTITIONS,
    ADD_GROUP,
    MOVE_SOURCE,
    REGION_LOSS;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * An entry of {@code faults}. Validation ensures that the keys that its action needs are present.
   *
   * @param target {@code coordinator}, {@code previous} or {@code KIND:SELECTOR}
   * @param from the targets on the other side of a partition; a kind without a selector means all
   * @param afterRejoin whether to wait until earlier faults are undone and all coordinators work
   * @param pauseMs empty, one duration, or {@code [min, max]}
   */
  public record Fault(
      double atS,
      @JsonProperty("do") Action action,
      @Nullable String target,
      @Nullable Double forS,
      @Nullable Integer count,
      @Nullable Double toS,
      @Nullable Double everyMs,
      @JsonFormat(with = ACCEPT_SINGLE_VALUE_AS_ARRAY) List<Double> pauseMs,
      @Nullable Double downS,
      @JsonFormat(with = ACCEPT_SINGLE_VALUE_AS_ARRAY) List<String> from,
      @Nullable Boolean oneWay,
      @Nullable Double delayMs,
      @Nullable Double rttMs,
      @Nullable Double jitterMs,
      @Nullable Double mbitS,
      @Nullable Double lossPercent,
      @Nullable Integer mtu,
      @Nullable Double reorderPercent,
      @Nullable Double mibS,
      @Nullable Double iops,
      @Nullable Double cpuShare,
      @Nullable Double byMs,
      @Nullable String topic,
      @Nullable Integer group,
      @Nullable Boolean afterRejoin) {
    /** Returns the target of a fault whose action needs one. */
    public FaultTarget parseTarget() {
      return FaultTarget.parse(requireNonNull(target));
    }

    public List<FaultTarget> parsePeers() {
      return from.stream().map(FaultTarget::parse).toList();
    }

    /** Returns a label such as {@code kill standby:1 at 28.0 s}. */
    public String formatLabel() {
      return action + (target == null ? "" : " " + target) + " at " + atS + " s";
    }

    Fault scale(double factor) {
      return new Fault(
          atS,
          action,
          target,
          forS,
          count,
          toS,
          everyMs,
          pauseMs,
          downS,
          from,
          oneWay,
          delayMs,
          rttMs,
          jitterMs,
          Workload.scaleValue(mbitS, factor),
          lossPercent,
          mtu,
          reorderPercent,
          Workload.scaleValue(mibS, factor),
          iops,
          cpuShare,
          byMs,
          topic,
          group,
          afterRejoin);
    }
  }

  /**
   * An entry of {@code restores}.
   *
   * @param cuts each {@code newest}, {@code oldest}, {@code at:T} or {@code random:N}
   */
  public record Restore(
      double atS,
      @JsonFormat(with = ACCEPT_SINGLE_VALUE_AS_ARRAY) List<String> cuts,
      @Nullable Boolean resumeConsumers,
      @Nullable Double killRestoreAtFraction) {
    /** Returns {@code cuts}; the default is the newest cut. */
    public List<String> getCuts() {
      return cuts.isEmpty() ? List.of("newest") : cuts;
    }

    public boolean isResumeConsumers() {
      return requireNonNullElse(resumeConsumers, false);
    }
  }

  /** Whether a freshness window must hold or is only reported. */
  public enum Tier {
    BRIEF,
    TARGET;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** An entry of {@code freshness}: limits on the loss window from {@code fromS} to {@code toS}. */
  public record Freshness(
      Tier tier,
      double fromS,
      double toS,
      @Nullable Double p99Ms,
      @Nullable Double maxMs,
      @Nullable Double maxGapBetweenCutsS) {}

  /** Returns when the primary region is lost for good; infinite if never. */
  public double findRegionLossS() {
    return faults.stream()
        .filter(fault -> fault.action() == Action.REGION_LOSS && fault.forS() == null)
        .mapToDouble(Fault::atS)
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }

  Schedule scale(double factor) {
    return new Schedule(
        faults.stream().map(fault -> fault.scale(factor)).toList(), restores, freshness);
  }
}

package io.crosscut.bench.workload;

import static com.fasterxml.jackson.annotation.JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import io.crosscut.platform.codec.Json;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The {@code [schedule]} table. Times are seconds from the start of load. */
public record Schedule(List<Fault> faults, List<Restore> restores, List<Freshness> freshness) {

  /** A service needs this time after the undo of its fault to start and to answer its backlog. */
  public static final long SERVICE_RECOVERY_S = 10;

  /** The {@code do} of a fault. */
  public enum Action {
    KILL("target count for_s"),
    PAUSE("target count for_s"),
    POWER_LOSS("target count for_s"),
    WIPE("target count for_s"),
    ROLLBACK("target count for_s to_s"),
    DESTROY("target count"),
    PAUSE_REPEATEDLY("target count for_s every_ms pause_ms"),
    ROLLING_RESTART("target count for_s every_ms down_s"),
    PARTITION("target count for_s from one_way"),
    DELAY_BACKUP_TRAFFIC("target count for_s delay_ms mbit_s"),
    LIMIT_NETWORK("target count for_s delay_ms mbit_s"),
    LIMIT_CPU("target count for_s cpu_share"),
    SET_LINK("for_s rtt_ms jitter_ms mbit_s loss_percent mtu reorder_percent"),
    RESET_LINK_CONNECTIONS(""),
    SLOW_DISK("target count for_s mib_s iops"),
    FILL_DISK("target count for_s"),
    FLIP_STORED_BITS("target count"),
    STEP_CLOCK("target count for_s by_ms"),
    ADD_PARTITIONS("topic count"),
    ADD_GROUP(""),
    MOVE_SOURCE("target count group"),
    REGION_LOSS("for_s");

    /** The keys of a fault that this action reads, separated by spaces. */
    private final String keys;

    Action(String keys) {
      this.keys = keys;
    }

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

    /** Returns the keys that this fault sets, although its action ignores them. */
    public List<String> listUnusedKeys() {
      Set<String> usedKeys = Set.of(("at_s do after_rejoin " + action.keys).split(" "));
      return Json.MAPPER.valueToTree(this).properties().stream()
          .filter(
              key ->
                  !key.getValue().isNull()
                      && !(key.getValue().isArray() && key.getValue().isEmpty()))
          .map(Map.Entry::getKey)
          .filter(key -> !usedKeys.contains(key))
          .toList();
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

  /** Returns when the primary region is lost permanently; infinite if never. */
  public double findRegionLossS() {
    return faults.stream()
        .filter(fault -> fault.action() == Action.REGION_LOSS && fault.forS() == null)
        .mapToDouble(Fault::atS)
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }

  /**
   * Returns whether a fault with one of {@code actions} can affect a request to {@code stream} that
   * is pending from {@code sentS} to {@code failedS}.
   */
  public boolean mayAffectRequest(
      Set<Action> actions, String stream, double sentS, double failedS) {
    FaultTarget.Kind kind = FaultTarget.Kind.PREVIOUS;
    for (Fault fault : faults.stream().sorted(Comparator.comparingDouble(Fault::atS)).toList()) {
      if (fault.target() != null && fault.parseTarget().kind() != FaultTarget.Kind.PREVIOUS) {
        kind = fault.parseTarget().kind();
      }
      double durationS =
          requireNonNullElse(
              fault.forS(), fault.action() == Action.FILL_DISK ? Double.POSITIVE_INFINITY : 0);
      if (actions.contains(fault.action())
          && kind.includesServiceOf(stream)
          && failedS >= fault.atS()
          && sentS <= fault.atS() + durationS + SERVICE_RECOVERY_S) {
        return true;
      }
    }
    return false;
  }

  Schedule scale(double factor) {
    return new Schedule(
        faults.stream().map(fault -> fault.scale(factor)).toList(), restores, freshness);
  }
}

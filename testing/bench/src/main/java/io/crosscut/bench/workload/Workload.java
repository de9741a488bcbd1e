package io.crosscut.bench.workload;

import static com.fasterxml.jackson.annotation.JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import io.crosscut.platform.InvalidKeyException;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.TomlFiles;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The content of a workload file; docs/reference/workloads.md describes the keys. */
public record Workload(
    @Nullable String name,
    @Nullable Long seed,
    double durationS,
    @Nullable TopologySpec topology,
    @Nullable LinkSpec link,
    @Nullable ClockSpec clocks,
    Map<String, DataSpec> data,
    Map<String, KeySpaceSpec> keys,
    @Nullable InitialSpec initial,
    @JsonProperty("chain") List<ChainSpec> chains,
    @Nullable Schedule schedule) {

  /** Reads and validates {@code file}, or throws a {@link UsageException} that names the key. */
  public static Workload read(Path file) {
    return TomlFiles.read(
        file,
        Workload.class,
        workload -> WorkloadValidator.validateWorkload(workload, new KeyPath("")));
  }

  public String getName() {
    return requireNonNullElse(name, "unnamed");
  }

  public long getSeed() {
    return requireNonNullElse(seed, 0L);
  }

  public TopologySpec getTopology() {
    return requireNonNullElse(
        topology,
        new TopologySpec(
            null, Map.of(), null, null, null, null, null, null, null, null, null, null, null));
  }

  public LinkSpec getLink() {
    return requireNonNullElse(link, new LinkSpec(null, null, null, null, null));
  }

  public InitialSpec getInitial() {
    return requireNonNullElse(initial, new InitialSpec(List.of(), List.of()));
  }

  public Schedule getSchedule() {
    return requireNonNullElse(schedule, new Schedule(List.of(), List.of(), List.of()));
  }

  /**
   * Returns a copy with the chain rates, the link bandwidth, the sizes of the key spaces that
   * {@code [initial]} loads, and the disk limits multiplied by {@code factor}.
   */
  public Workload scale(double factor) {
    if (!(factor >= 1e-6 && factor <= 1000)) {
      throw new UsageException("--scale is " + factor + "; use a factor from 0.000001 to 1000");
    }
    Map<String, KeySpaceSpec> scaledKeys = new LinkedHashMap<>(keys);
    Stream.concat(getInitial().rows().stream(), getInitial().objects().stream())
        .map(InitialData::key)
        .forEach(space -> scaledKeys.put(space, requireNonNull(keys.get(space)).scale(factor)));
    Workload scaled =
        new Workload(
            name,
            seed,
            durationS,
            getTopology().scale(factor),
            getLink().scale(factor),
            clocks,
            data,
            scaledKeys,
            initial,
            chains.stream().map(chain -> chain.scale(factor)).toList(),
            getSchedule().scale(factor));
    try {
      WorkloadValidator.validateWorkload(scaled, new KeyPath(""));
    } catch (InvalidKeyException e) {
      throw new UsageException(
          "workload " + getName() + " at --scale " + factor + ": " + e.getMessage(), e);
    }
    return scaled;
  }

  static @Nullable Double scaleValue(@Nullable Double value, double factor) {
    return value == null ? null : value * factor;
  }

  /**
   * The {@code [topology]} table.
   *
   * @param topics the partition count by topic name
   */
  public record TopologySpec(
      @Nullable Integer dbShards,
      Map<String, Integer> topics,
      @Nullable Integer objectPartitions,
      @Nullable Integer clientProcesses,
      @Nullable Integer minSourceHosts,
      @Nullable Double retentionS,
      @Nullable Double queueRetentionS,
      @Nullable Double standbyDiskBytes,
      @Nullable Double backlogLimitBytes,
      @Nullable Double backupStartsAtS,
      @Nullable Integer replicaGroups,
      @Nullable Integer sourceReplicas,
      @Nullable Boolean archive) {
    public boolean hasArchive() {
      return Boolean.TRUE.equals(archive);
    }

    public int getReplicaGroups() {
      return requireNonNullElse(replicaGroups, 1);
    }

    public int getDbShards() {
      return requireNonNullElse(dbShards, 1);
    }

    public int getObjectPartitions() {
      return requireNonNullElse(objectPartitions, 8);
    }

    public int getClientProcesses() {
      return requireNonNullElse(clientProcesses, 1);
    }

    public int getMinSourceHosts() {
      return requireNonNullElse(minSourceHosts, 1);
    }

    public double getBackupStartsAtS() {
      return requireNonNullElse(backupStartsAtS, 0.0);
    }

    TopologySpec scale(double factor) {
      return new TopologySpec(
          dbShards,
          topics,
          objectPartitions,
          clientProcesses,
          minSourceHosts,
          retentionS,
          queueRetentionS,
          scaleValue(standbyDiskBytes, factor),
          scaleValue(backlogLimitBytes, factor),
          backupStartsAtS,
          replicaGroups,
          sourceReplicas,
          archive);
    }
  }

  /** The {@code [link]} table. The runner chooses the value of an absent key. */
  public record LinkSpec(
      @Nullable Double rttMs,
      @Nullable Double jitterMs,
      @Nullable Double mbitS,
      @Nullable Double lossPercent,
      @Nullable Integer mtu) {
    LinkSpec scale(double factor) {
      return new LinkSpec(rttMs, jitterMs, scaleValue(mbitS, factor), lossPercent, mtu);
    }
  }

  /** The {@code [clocks]} table. Each list is empty or {@code [min, max]}. */
  public record ClockSpec(List<Double> offsetMs, List<Double> driftPpm) {}

  /** The distribution of payload sizes. */
  public enum Distribution {
    FIXED,
    LOGNORMAL,
    DECK;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** The {@code format} of a payload. Without one, {@code random_fraction} decides its bytes. */
  public enum Format {
    JSON;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * An entry of {@code [data]}.
   *
   * @param cards pairs of a size in bytes and a card count
   */
  public record DataSpec(
      Distribution dist,
      @Nullable Double bytes,
      @Nullable Double mean,
      @Nullable Double sigma,
      @Nullable Double max,
      List<List<Double>> cards,
      @Nullable Double randomFraction,
      @Nullable Format format) {
    public double getRandomFraction() {
      return requireNonNullElse(randomFraction, 1.0);
    }

    /** Returns the mean size, disregarding {@code max}. */
    public double getMeanBytes() {
      return switch (dist) {
        case FIXED -> requireNonNull(bytes);
        case LOGNORMAL -> requireNonNull(mean);
        case DECK ->
            cards.stream().mapToDouble(card -> card.getFirst() * card.getLast()).sum()
                / cards.stream().mapToDouble(List::getLast).sum();
      };
    }

    /**
     * Returns the largest size that can be drawn. Without {@code max}, it is 100 times {@code
     * mean}.
     */
    public long getMaxBytes() {
      return Math.round(
          switch (dist) {
            case FIXED -> requireNonNull(bytes);
            case LOGNORMAL -> max != null ? max : 100 * requireNonNull(mean);
            case DECK -> cards.stream().mapToDouble(List::getFirst).max().orElseThrow();
          });
    }
  }

  /**
   * An entry of {@code [keys]}.
   *
   * @param hot the share of all draws for each of the top keys; the other keys follow {@code zipf}
   */
  public record KeySpaceSpec(
      long count,
      @Nullable Double zipf,
      @JsonFormat(with = ACCEPT_SINGLE_VALUE_AS_ARRAY) List<Double> hot,
      @JsonFormat(with = ACCEPT_SINGLE_VALUE_AS_ARRAY) List<Double> reshuffleAtS) {
    public double getZipf() {
      return requireNonNullElse(zipf, 0.0);
    }

    public KeySpaceSpec scale(double factor) {
      long minCount = Math.min(count, hot.size() + 1L);
      return new KeySpaceSpec(
          Math.max(minCount, Math.round(count * factor)), zipf, hot, reshuffleAtS);
    }
  }

  /** The {@code [initial]} table. */
  public record InitialSpec(
      @JsonFormat(with = ACCEPT_SINGLE_VALUE_AS_ARRAY) List<InitialData> rows,
      @JsonFormat(with = ACCEPT_SINGLE_VALUE_AS_ARRAY) List<InitialData> objects) {}

  /** One record of payload {@code data} for each key of the key space {@code key}. */
  public record InitialData(String key, String data) {}
}

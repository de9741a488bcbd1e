package io.crosscut.restore;

import io.crosscut.admin.DeltaRange;
import io.crosscut.admin.RestorePlan;
import io.crosscut.admin.RestorePlan.SourcePlan;
import io.crosscut.connector.Connector;
import io.crosscut.connector.Connectors;
import io.crosscut.connector.restore.SelectionSupport;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.UsageException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The part of a cut that a restore writes.
 *
 * @param streams empty for all that support {@code keyPrefix}
 * @param keyPrefix empty for all keys
 */
public record DataSelection(Set<String> streams, String keyPrefix) {
  public static final DataSelection ALL = new DataSelection(Set.of(), "");

  public boolean isPartial() {
    return !equals(ALL);
  }

  /** Returns the options of {@code crosscut restore} that make this selection. */
  public String formatOptions() {
    return ((streams.isEmpty() ? "" : "--stream " + String.join(",", new TreeSet<>(streams)))
            + (keyPrefix.isEmpty() ? "" : " --key-prefix " + keyPrefix))
        .stripLeading();
  }

  /**
   * Returns the part of {@code plan} that this selection needs, or throws a {@link UsageException}.
   * The other sources of a {@link SelectionSupport} stay without data, so that the configuration
   * routes each key to the same stream.
   */
  public RestorePlan selectSources(RestorePlan plan) {
    if (!isPartial()) {
      return plan;
    }
    List<SourceTopology> sources = plan.sources().stream().map(SourcePlan::source).toList();
    validateStreams(sources);
    List<SourceTopology> selectedSources =
        sources.stream().filter(this::hasSelectedStream).toList();
    if (selectedSources.isEmpty()) {
      throw new UsageException(
          "no stream of cut " + plan.epoch() + " supports --key-prefix; omit it");
    }
    List<SourcePlan> plans = new ArrayList<>();
    for (SourcePlan sourcePlan : plan.sources()) {
      SourceTopology source = sourcePlan.source();
      Connector connector = Connectors.getBySource(source);
      List<SourceTopology> relatedSources =
          selectedSources.stream()
              .filter(other -> Connectors.getBySource(other).equals(connector))
              .toList();
      if (selectedSources.contains(source)) {
        plans.add(sourcePlan);
      } else if (connector instanceof SelectionSupport support && !relatedSources.isEmpty()) {
        plans.add(
            relatedSources.stream().anyMatch(selected -> support.needsSource(selected, source))
                ? sourcePlan
                : createEmptyPlan(sourcePlan));
      }
    }
    return new RestorePlan(plan.epoch(), plans, plan.breaks());
  }

  private static SourcePlan createEmptyPlan(SourcePlan plan) {
    return new SourcePlan(
        plan.source(),
        List.of(new DeltaRange(plan.ranges().getLast().sequence(), 1, 0, new long[0])));
  }

  private void validateStreams(List<SourceTopology> sources) {
    for (String stream : streams) {
      SourceTopology source =
          sources.stream()
              .filter(candidate -> candidate.streams().contains(stream))
              .findFirst()
              .orElseThrow(
                  () ->
                      new UsageException(
                          "the cut has no stream '%s'; 'crosscut topology show' lists the streams"
                              .formatted(stream)));
      if (!keyPrefix.isEmpty() && !supportsKeyPrefix(source, stream)) {
        throw new UsageException(
            "stream '%s' can be restored only with all its keys; omit --key-prefix"
                .formatted(stream));
      }
      if (!(Connectors.getBySource(source) instanceof SelectionSupport)
          && !streams.containsAll(source.streams())) {
        throw new UsageException(
            "source '%s' can be restored only with all its streams; pass --stream %s"
                .formatted(source.name(), String.join(",", source.streams())));
      }
    }
  }

  private static boolean supportsKeyPrefix(SourceTopology source, String stream) {
    return Connectors.getBySource(source) instanceof SelectionSupport support
        && support.supportsKeyPrefix(stream);
  }

  private boolean hasSelectedStream(SourceTopology source) {
    return source.streams().stream().anyMatch(stream -> isSelected(source, stream));
  }

  private boolean isSelected(SourceTopology source, String stream) {
    return streams.isEmpty() ? supportsKeyPrefix(source, stream) : streams.contains(stream);
  }

  /** Returns null if all records of {@code source} are restored unchanged. */
  @Nullable RecordFilter createFilter(SourceTopology source) {
    if (!isPartial() || !(Connectors.getBySource(source) instanceof SelectionSupport support)) {
      return null;
    }
    List<Boolean> isSelectedByIndex =
        source.streams().stream().map(stream -> isSelected(source, stream)).toList();
    return (streamIndex, output) ->
        isSelectedByIndex.get(streamIndex)
            ? support.createKeyFilter(keyPrefix, output)
            : support.createBookkeepingFilter(output);
  }
}

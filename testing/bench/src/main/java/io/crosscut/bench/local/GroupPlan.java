package io.crosscut.bench.local;

import static java.util.Objects.requireNonNull;

import io.crosscut.bench.workload.Workload;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.standin.StandinConfig;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * How the sources of a new cluster are spread over replica groups.
 *
 * @param bytesPerSByService the expected payload of each service; an absent one has none
 */
public record GroupPlan(int groupCount, Map<String, Double> bytesPerSByService) {
  static GroupPlan fromWorkload(Workload workload) {
    List<ServiceLoad> loads = ServiceLoad.estimateLoads(workload);
    return new GroupPlan(
        workload.getTopology().getReplicaGroups(),
        IntStream.range(0, loads.size())
            .boxed()
            .collect(
                Collectors.toMap(
                    ServiceLoad.SERVICES::get, service -> loads.get(service).bytesPerS())));
  }

  /**
   * Gives each source, the busiest first, to the group with the fewest bytes. Returns the groups by
   * source name.
   */
  Map<String, Integer> assignSources(List<? extends SourceConfig> sources) {
    Map<String, Integer> streamCounts =
        sources.stream()
            .collect(
                Collectors.groupingBy(
                    SourceConfig::service,
                    Collectors.summingInt(source -> source.streams().size())));
    // The added byte spreads idle sources too. A real source is named after its service.
    ToDoubleFunction<SourceConfig> bytesPerS =
        source ->
            1
                + bytesPerSByService.getOrDefault(
                        source instanceof StandinConfig ? source.service() : source.name(), 0.0)
                    * source.streams().size()
                    / requireNonNull(streamCounts.get(source.service()));
    List<Double> groupBytesPerS = new ArrayList<>(Collections.nCopies(groupCount, 0.0));
    Map<String, Integer> groupsBySource = new HashMap<>();
    for (SourceConfig source :
        sources.stream().sorted(Comparator.comparingDouble(bytesPerS).reversed()).toList()) {
      int index = groupBytesPerS.indexOf(Collections.min(groupBytesPerS));
      groupBytesPerS.set(index, groupBytesPerS.get(index) + bytesPerS.applyAsDouble(source));
      groupsBySource.put(source.name(), index + 1);
    }
    return groupsBySource;
  }
}

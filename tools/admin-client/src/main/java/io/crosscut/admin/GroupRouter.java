package io.crosscut.admin;

import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.Answer;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.Deltas;
import io.crosscut.protocol.message.CatalogProtocol.Query;
import io.crosscut.protocol.message.CatalogProtocol.ReadDeltas;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.CatalogProtocol.ReadStart;
import io.crosscut.protocol.message.CatalogProtocol.StoredFrames;
import io.crosscut.protocol.message.CatalogProtocol.StoredStart;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Reads a source from the replica groups to which the topology has assigned it. The newest of them
 * has every cut from the floor on, and an earlier one has the older held cuts. Thread-safe.
 */
final class GroupRouter implements HistoryReader {
  private final CatalogClient catalog;
  private final Function<StandbyConfig, List<StandbyClient>> connector;
  private final Map<List<StandbyConfig>, StandbyPool> pools = new ConcurrentHashMap<>();
  private final Map<SequenceId, Integer> lastGroupsBySequence = new ConcurrentHashMap<>();

  /** {@code connector} returns a node's connections when its group is first asked. */
  GroupRouter(CatalogClient catalog, Function<StandbyConfig, List<StandbyClient>> connector) {
    this.catalog = catalog;
    this.connector = connector;
  }

  StandbyPool getPool(int group) {
    return pools.computeIfAbsent(
        catalog.listStandbys(group),
        standbys -> new StandbyPool(standbys.stream().map(connector).toList()));
  }

  @Override
  public StoredStart readStart(SequenceId sequence, long epoch) throws IOException {
    return queryAnyGroup(
        sequence,
        new ReadStart(sequence, epoch),
        StoredStart.class,
        StoredStart::found,
        "the base for " + sequence.describeDelta(epoch));
  }

  @Override
  public List<Delta> readDeltas(SequenceId sequence, long first, long last) throws IOException {
    return queryAnyGroup(
            sequence,
            new ReadDeltas(sequence, first, Math.clamp(last - first + 1, 1, Integer.MAX_VALUE)),
            Deltas.class,
            answer -> !answer.deltas().isEmpty(),
            sequence.describeDelta(first))
        .deltas();
  }

  @Override
  public List<Frame> readFrames(ReadFrames query) throws IOException {
    return queryAnyGroup(
            query.sequence(),
            query,
            StoredFrames.class,
            answer ->
                !answer.frames().isEmpty()
                    && answer.frames().getFirst().set().equals(query.set())
                    && answer.frames().stream().allMatch(Frames::hasValidChecksum),
            "a frame of " + query.sequence().describeDelta(query.epoch()))
        .frames();
  }

  /** Acts like {@link StandbyPool#queryAnyNode}. */
  private <T extends Answer> T queryAnyGroup(
      SequenceId sequence, Query query, Class<T> answerType, Predicate<T> isUsable, String subject)
      throws IOException {
    Set<Integer> groups = new LinkedHashSet<>();
    Optional.ofNullable(lastGroupsBySequence.get(sequence)).ifPresent(groups::add);
    catalog
        .getPlacement(sequence)
        .assignments()
        .reversed()
        .forEach(assignment -> groups.add(assignment.group()));
    List<String> failures = new ArrayList<>();
    for (int group : groups) {
      if (catalog.listStandbys(group).isEmpty()) {
        failures.add(CatalogClient.describeUnknownGroup(group));
        continue;
      }
      Optional<T> answer = getPool(group).findAnswer(query, answerType, isUsable, failures::add);
      if (answer.isPresent()) {
        lastGroupsBySequence.put(sequence, group);
        return answer.get();
      }
    }
    throw StandbyPool.createUnavailableError(subject, failures);
  }
}

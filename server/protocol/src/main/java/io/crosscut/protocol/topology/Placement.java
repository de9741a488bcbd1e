package io.crosscut.protocol.topology;

import io.crosscut.protocol.frame.IntervalSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Which replica group saves a source in each cut. A move has two steps, so that it delays no cut:
 * the target group copies the source from the present one, and then becomes responsible for it.
 *
 * @param assignments oldest first; neighbours name different groups
 * @param targetGroup the group that the operator has chosen
 */
public record Placement(List<Assignment> assignments, int targetGroup) {
  /**
   * Makes {@code group} responsible for the cuts from {@code firstEpoch} to the next assignment.
   */
  public record Assignment(long firstEpoch, int group) {}

  public Placement {
    if (assignments.isEmpty()) {
      throw new IllegalArgumentException("assignments is empty");
    }
  }

  static Placement create(long firstEpoch, int group) {
    return new Placement(List.of(new Assignment(firstEpoch, group)), group);
  }

  /** Returns the group that is responsible for new cuts. */
  public int getGroup() {
    return assignments.getLast().group();
  }

  /** Returns the first epoch of the newest assignment. */
  public long getAssignmentEpoch() {
    return assignments.getLast().firstEpoch();
  }

  public int getGroupAt(long cutEpoch) {
    return assignments.reversed().stream()
        .filter(assignment -> assignment.firstEpoch() <= cutEpoch)
        .findFirst()
        .orElse(assignments.getFirst())
        .group();
  }

  public boolean isMoving() {
    return targetGroup != getGroup();
  }

  /** Returns the cuts for which each group is responsible. */
  public Map<Integer, IntervalSet> mapGroupsToEpochs() {
    Map<Integer, IntervalSet> epochsByGroup = new TreeMap<>();
    long lastEpoch = Topology.MAX_EPOCH;
    for (Assignment assignment : assignments.reversed()) {
      epochsByGroup.merge(
          assignment.group(),
          IntervalSet.ofRange(assignment.firstEpoch(), lastEpoch),
          IntervalSet::unite);
      lastEpoch = assignment.firstEpoch() - 1;
    }
    return epochsByGroup;
  }

  Placement startMove(int group) {
    return new Placement(assignments, group);
  }

  /** Returns this placement if {@code move} is a duplicate, or was overtaken by another change. */
  Placement finishMove(TopologyChange.FinishMove move, long firstEpoch) {
    int group = move.group();
    return isMoving()
            && group == targetGroup
            && move.assignmentEpoch() == getAssignmentEpoch()
            && firstEpoch > move.assignmentEpoch()
        ? new Placement(
            Stream.concat(assignments.stream(), Stream.of(new Assignment(firstEpoch, group)))
                .toList(),
            group)
        : this;
  }
}

package io.crosscut.protocol.topology;

import io.crosscut.connector.source.Proof;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.protocol.config.ClusterConfig;
import java.util.List;

/** A request to change the {@link Topology}. Repeating one has no effect. */
public sealed interface TopologyChange {
  /** A source, the name of its agent, and the replica group that is to save it. */
  record SourceDefinition(SourceTopology source, String agent, int group) {}

  /**
   * From an operator, and from the first leader of a timeline: adds the sources and appended
   * streams that {@code sources}, the complete list, has beyond the timeline's present ones. It
   * also starts to move each source whose group differs.
   *
   * @param topologyEpoch unless 0, the change applies only to the topology of that epoch, so that a
   *     delayed duplicate cannot undo a later change
   */
  record DefineSources(List<SourceDefinition> sources, long topologyEpoch)
      implements TopologyChange {
    public DefineSources(List<SourceDefinition> sources) {
      this(sources, 0);
    }

    public static DefineSources fromConfig(ClusterConfig config) {
      return new DefineSources(
          config.agents().stream()
              .map(
                  agent ->
                      new SourceDefinition(
                          config.getSource(agent.source()).toSourceTopology(),
                          agent.getBaseName(),
                          agent.getGroup()))
              .distinct()
              .toList());
    }
  }

  /** A change that applies only while {@code generation} is the source's newest. */
  sealed interface SourceChange extends TopologyChange {
    String source();

    /** Returns the generation's first epoch. */
    long generation();
  }

  /**
   * From the source's agent, which has opened a snapshot.
   *
   * @param snapshotId lets the agent recognize the generation that belongs to its snapshot
   * @param highestEpoch the highest epoch in the snapshot; the change applies only in a later one
   */
  record StartGeneration(
      String source, long generation, Generation.Cause cause, long snapshotId, long highestEpoch)
      implements SourceChange {}

  /**
   * From the source's agent: {@code group}, the target of a move, has copied the source.
   *
   * @param assignmentEpoch the first epoch of the assignment that ends
   */
  record FinishMove(String source, long generation, long assignmentEpoch, int group)
      implements SourceChange {}

  /**
   * From the source's agent: the source has diverged. Adds a {@link HistoryBreak} and its {@link
   * LossAlert}. With the {@code detail} of the current break, it adds {@code lostTails} to both.
   *
   * @param assignmentEpoch the first epoch of the newest assignment that the agent knows. The
   *     change applies only during it, because a former group yields too low a {@code
   *     lastClosedEpoch}
   * @param lastClosedEpoch the source's newest marker on the standbys
   * @param lostTails the ends of the earlier writers' logs that the source lacks
   */
  record ReportBreak(
      String source,
      long generation,
      long assignmentEpoch,
      long lastClosedEpoch,
      String detail,
      long lastIntactEpoch,
      List<Proof> lostTails)
      implements SourceChange {
    /** Creates the report of a source that was intact at {@code lastClosedEpoch}. */
    public ReportBreak(
        String source, long generation, long assignmentEpoch, long lastClosedEpoch, String detail) {
      this(
          source, generation, assignmentEpoch, lastClosedEpoch, detail, lastClosedEpoch, List.of());
    }
  }

  /**
   * From the source's agent, which has lost nothing: an old image has reported the break with
   * {@code detail}.
   */
  record WithdrawBreak(String source, long generation, String detail) implements SourceChange {}

  /**
   * Adds a {@link HistoryBreak} for cuts that follow a flagged promotion or have wrong data, unless
   * one has {@code detail}.
   */
  record FlagCuts(String source, long generation, long lastClosedEpoch, String detail)
      implements SourceChange {}

  /**
   * From the source's agent, for the standbys that have found {@code cuts}. They save the cuts once
   * a {@link HistoryBreak} flags them (rule 20).
   *
   * @param acknowledgedEpoch the newest cut that an operator has acknowledged, or 0
   */
  record ReportUnclosedCuts(
      String source, long generation, UnclosedCuts cuts, long acknowledgedEpoch)
      implements SourceChange {}

  /**
   * From the source's agent: adds the lost writes of {@code proofs} to a {@link LossAlert}.
   *
   * @param acknowledgedEpoch the newest cut that an operator has acknowledged, or 0
   */
  record RaiseAlert(
      String source, long generation, String detail, List<Proof> proofs, long acknowledgedEpoch)
      implements SourceChange {}

  /**
   * From the agent of a diverged source, whose data an operator has restored in place of {@code
   * generation}. Acts like that operator's {@link RequestReseed}.
   */
  record AcceptRebuild(String source, long generation) implements SourceChange {}

  /**
   * From an operator only: makes the agent start a generation.
   *
   * @param acceptsBreak false if the operator saw no break in {@code generation}, so that a delayed
   *     duplicate cannot accept one
   */
  record RequestReseed(
      String source, long generation, boolean acceptsBreak, boolean followsSkippedEpochs)
      implements SourceChange {
    /** Creates an operator's request. */
    public RequestReseed(String source, long generation, boolean acceptsBreak) {
      this(source, generation, acceptsBreak, false);
    }

    public static RequestReseed fromHistory(SourceHistory history) {
      return new RequestReseed(
          history.getName(),
          history.generations().getLast().firstEpoch(),
          history.isCurrentGenerationBroken());
    }
  }
}

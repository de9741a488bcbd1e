package io.crosscut.protocol.topology;

import io.crosscut.connector.source.LostWrites;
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
                          agent.name(),
                          agent.getGroup()))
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
   * From the source's agent: production has lost acknowledged writes. See {@link HistoryBreak}.
   *
   * @param assignmentEpoch the first epoch of the newest assignment that the agent knows. The
   *     change applies only during it, because a former group yields too low a {@code
   *     lastClosedEpoch}
   */
  record ReportBreak(
      String source, long generation, long assignmentEpoch, long lastClosedEpoch, String detail)
      implements SourceChange {}

  /**
   * From the source's agent, which has lost nothing: an old image has reported the break with
   * {@code detail}.
   */
  record WithdrawBreak(String source, long generation, String detail) implements SourceChange {}

  /**
   * From the source's agent: a refused copy has accepted writes. Adds a {@link HistoryBreak} with
   * {@code detail}, or renews it.
   *
   * @param replacedEpoch the {@link HistoryBreak#getReportEpoch} of the break to renew, or 0
   * @param tailHash see {@link HistoryBreak#copyTailHash}; 0 keeps that of the renewed break
   * @param earlierTailHashes added to the {@link HistoryBreak#earlierTailHashes}
   */
  record ReportCopy(
      String source,
      long generation,
      long lastClosedEpoch,
      String detail,
      long replacedEpoch,
      long tailHash,
      List<Long> earlierTailHashes)
      implements SourceChange {
    /** Creates the report of writes whose log is unknown. */
    public ReportCopy(
        String source, long generation, long lastClosedEpoch, String detail, long replacedEpoch) {
      this(source, generation, lastClosedEpoch, detail, replacedEpoch, 0, List.of());
    }
  }

  /** From the source's agent: adds {@code losses} to {@link SourceHistory#knownLosses}. */
  record RecordLosses(String source, long generation, List<LostWrites> losses)
      implements SourceChange {
    public static final int MIN_PROTOCOL = 4;
  }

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

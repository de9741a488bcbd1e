package io.crosscut.protocol.message;

import io.crosscut.protocol.topology.HistoryBreak;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Between {@code promote} and the process of a {@code [[host]]} table. A host learns promotions and
 * placements only from the catalog. Each side repeats its newest messages on a new connection.
 */
public sealed interface HostProtocol extends ProtocolMessage {
  /** How far a host has come with the placement that its {@link HostReport} names. */
  enum HostPhase {
    /** The host has no part in the placement, or knows none. */
    UNASSIGNED,
    /** It applies the final cut. */
    RESTORING,
    /** Its sources are at the final cut, and it lacks the decisions of other sources. */
    RESTORED,
    /** It has also stored the decisions of all sources, and waits until the placement is final. */
    READY,
    /** It resolves its transactions, and starts its nodes. */
    STARTING,
    /** Its services accept requests. */
    SERVING,
    /** It has lost the directory of a final placement, whose services may have taken writes. */
    DATA_LOST
  }

  /**
   * The transactions that one source has committed at the final cut, in its connector's encoding.
   */
  record SourceDecisions(String source, byte[] content) {}

  /**
   * Asks a host to check that it could activate {@code placement}, and to apply a cut to its
   * sources in it. The host resumes following when the connection ends.
   *
   * @param earlierEpoch the cut to apply; null for the newest
   * @param isDryRun whether to make only the check
   */
  record PrepareHost(
      long id, int timeline, HostPlacement placement, @Nullable Long earlierEpoch, boolean isDryRun)
      implements HostProtocol {}

  /** The reply to a {@link PrepareHost}: the applied cut, or else the {@code failure}. */
  record HostPrepared(long id, long epoch, @Nullable String failure) implements HostProtocol {}

  /** Tells a host that the catalog has changed. */
  record RefreshPlacement() implements HostProtocol {}

  /**
   * From a host: the decisions that it has read or stored. To a host: those of all sources.
   *
   * @param breaks those that flag the final cut; only to a host
   */
  record TransactionDecisions(
      int timeline, List<SourceDecisions> decisions, List<HistoryBreak> breaks)
      implements HostProtocol {}

  /**
   * A host's state, which it sends after each change.
   *
   * @param timeline that of the newest promotion that the host knows, or 0
   * @param failure why the last attempt has failed, until the next one starts
   */
  record HostReport(int timeline, int placementNumber, HostPhase phase, @Nullable String failure)
      implements HostProtocol {}
}

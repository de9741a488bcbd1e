package io.crosscut.systemtests.simulation;

import io.crosscut.externalclient.DependencyToken;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The state of an unmodified, replicated server with one stream. A log server appends each write at
 * once. An item server, like a bucket with a journal topic, reveals a write before its log has it.
 */
final class ExternalServer {
  /**
   * An acknowledged write.
   *
   * @param token null for a client without a wrapper
   * @param predecessors the writes that its client had seen since its last write, and that write
   */
  record ExternalWrite(
      long id,
      ExternalServer server,
      @Nullable DependencyToken token,
      Set<Long> predecessors,
      long acknowledgedAtNanos,
      boolean hasFalseDependency) {}

  final String name;
  final long streamId;
  final boolean hasItems;
  final List<ExternalWrite> log = new ArrayList<>();
  final Map<Long, Integer> logIndexesById = new LinkedHashMap<>();
  final SequencedMap<Long, ExternalWrite> writesById = new LinkedHashMap<>();

  /** Decides whether an agent's call fails. Clients still reach the server. */
  BooleanSupplier failsCall = () -> false;

  /** The log before this index has expired. */
  int firstRetainedIndex;

  boolean delaysSnapshot;

  /** Returns the size of the incompressible value of the write with an id. */
  LongToIntFunction valueBytesById = _ -> 0;

  /** Each write counts as this many bytes towards the limit of a scan for dependencies. */
  int scannedBytesPerWrite = 1;

  /** The greatest limit that a scan for dependencies has had. */
  int maxScanBytes;

  /**
   * The length of the log on a deposed leader, which still answers the agents; null without one.
   * Only a proposal asks the replicas, and fails.
   */
  @Nullable Integer deposedLogLength;

  /** The next proposal needs this many steps of preparation. */
  int backlogStepCount;

  /** Each proposal lacks the stream's id, as if the stream had appeared just afterwards. */
  boolean listsStreamLate;

  /** This many further extensions report their dependencies as newer than the observation. */
  int unobservedExtensionCount;

  boolean alwaysNeedsNewProposals;

  ExternalServer(String name, long streamId, boolean hasItems) {
    this.name = name;
    this.streamId = streamId;
    this.hasItems = hasItems;
  }

  void appendToLog(ExternalWrite write) {
    logIndexesById.put(write.id, log.size());
    log.add(write);
  }

  /** Returns whether the first {@code logLength} entries have write {@code id}. */
  boolean isInLog(long id, int logLength) {
    return logIndexesById.getOrDefault(id, Integer.MAX_VALUE) < logLength;
  }

  @Override
  public String toString() {
    return name;
  }
}

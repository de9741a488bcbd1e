package io.crosscut.postgres.wal;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.connector.external.WaitSupport.Presence;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.externalclient.StreamIds;
import io.crosscut.platform.codec.ByteReader;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.postgresclient.PostgresTokens;
import io.crosscut.postgresclient.WalHistory;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;

/**
 * The end of a WAL record.
 *
 * @param probe at or after {@code lsn}; a server that has it also has the same WAL before it
 * @param runEnds the newest ends of runs between the base backup and {@code probe}, oldest first
 * @param replicaRunIds the present and the newest earlier runs of the replicas, oldest first
 * @param abandonedRunIds the newest runs from before a loss that a seeding has accepted
 * @param sequences as they were after {@code probe}
 */
public record WalPosition(
    long lsn,
    Probe probe,
    List<RunEnd> runEnds,
    List<Long> replicaRunIds,
    List<Long> abandonedRunIds,
    BaseState bases,
    List<UnloggedSequence> sequences) {
  private static final int FORMAT_VERSION = 2;

  /** Its positions have no runs and no base state. */
  private static final int FIRST_FORMAT_VERSION = 1;

  private static final int MAX_EARLIER_REPLICA_RUN_COUNT = 8;
  private static final int MAX_RUN_END_COUNT = 8;

  /**
   * A message that an agent has committed synchronously, so that the WAL up to it is durable.
   *
   * @param nonce the 8 bytes before {@code endLsn}: 4 random ones, and the transaction's id
   * @param isReplicated whether the commit has waited for a synchronous replica
   * @param replicaCount the most replicas that the agent has seen connected to this run, up to
   *     {@link #MAX_REPLICA_COUNT}
   */
  public record Probe(
      long systemIdentifier,
      long timeline,
      long runId,
      long endLsn,
      long nonce,
      boolean isReplicated,
      int replicaCount) {
    public static final int MAX_REPLICA_COUNT = 127;

    /** With this length, the record's last byte is the nonce's, and no padding follows. */
    public static final String MESSAGE_PREFIX = "crosscut-mark";

    public int getTransactionId() {
      return (int) nonce;
    }

    public boolean isInRunOf(Probe other) {
      return systemIdentifier == other.systemIdentifier
          && timeline == other.timeline
          && runId == other.runId;
    }

    public WalPosition getEndPosition() {
      return new WalPosition(
          endLsn, this, List.of(), List.of(), List.of(), BaseState.UNKNOWN, List.of());
    }
  }

  public static WalPosition decodeMarker(Marker marker) {
    return decodePosition(marker.positions().getFirst());
  }

  public static WalPosition decodePosition(Position position) {
    ByteReader input = new ByteReader(position.bytes(), 0, position.bytes().length);
    try {
      int version = input.readByte();
      if (version != FORMAT_VERSION && version != FIRST_FORMAT_VERSION) {
        throw new CorruptDataException("a PostgreSQL position has the unknown version " + version);
      }
      long lsn = input.readVarLong();
      Probe probe = readProbe(input, lsn, version);
      if (version == FIRST_FORMAT_VERSION) {
        return probe.getEndPosition().withLsn(lsn);
      }
      List<RunEnd> runEnds = new ArrayList<>();
      for (int count = input.readByte(); count > 0; count--) {
        runEnds.add(
            new RunEnd(
                input.readVarLong(),
                input.readVarLong(),
                input.readVarLong(),
                input.readByte() != 0,
                input.readByte() != 0));
      }
      return new WalPosition(
          lsn,
          probe,
          List.copyOf(runEnds),
          readRunIds(input),
          readRunIds(input),
          BaseState.readFrom(input),
          input.hasRemaining()
              ? UnloggedSequence.decodeText(UTF_8.decode(input.readSized()).toString())
              : List.of());
    } catch (CorruptDataException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<Long> readRunIds(ByteReader input) throws CorruptDataException {
    List<Long> runIds = new ArrayList<>();
    for (int count = input.readVarInt(); count > 0; count--) {
      runIds.add(input.readVarLong());
    }
    return List.copyOf(runIds);
  }

  private static Probe readProbe(ByteReader input, long lsn, int version)
      throws CorruptDataException {
    long systemIdentifier = input.readLong();
    long timeline = input.readVarLong();
    long runId = version == FIRST_FORMAT_VERSION ? 0 : input.readVarLong();
    long endLsn = lsn + input.readVarLong();
    long nonce = input.readLong();
    int replication = input.readByte() & 0xff;
    return new Probe(
        systemIdentifier, timeline, runId, endLsn, nonce, (replication & 1) != 0, replication >> 1);
  }

  public Position encodePosition() {
    ByteWriter output =
        new ByteWriter()
            .writeByte(FORMAT_VERSION)
            .writeVarLong(lsn)
            .writeLong(probe.systemIdentifier)
            .writeVarLong(probe.timeline)
            .writeVarLong(probe.runId)
            .writeVarLong(probe.endLsn - lsn)
            .writeLong(probe.nonce)
            .writeByte(probe.replicaCount << 1 | (probe.isReplicated ? 1 : 0))
            .writeByte(runEnds.size());
    for (RunEnd end : runEnds) {
      output
          .writeVarLong(end.timeline())
          .writeVarLong(end.runId())
          .writeVarLong(end.lsn())
          .writeByte(end.isReplicaAhead() ? 1 : 0)
          .writeByte(end.hasAsynchronousSetting() ? 1 : 0);
    }
    for (List<Long> runIds : List.of(replicaRunIds, abandonedRunIds)) {
      output.writeVarLong(runIds.size());
      runIds.forEach(output::writeVarLong);
    }
    bases.writeTo(output);
    if (!sequences.isEmpty()) {
      output.writeSized(UTF_8.encode(UnloggedSequence.encodeText(sequences)));
    }
    return new Position(Arrays.copyOf(output.getArray(), output.getSize()));
  }

  public Marker createMarker(long epoch) {
    return new Marker(epoch, List.of(encodePosition()));
  }

  /** Returns a copy that also has {@code end}, and forgets the oldest one if it has too many. */
  public WalPosition addRunEnd(RunEnd end) {
    List<RunEnd> ends = new ArrayList<>(runEnds);
    ends.add(end);
    if (ends.size() > MAX_RUN_END_COUNT) {
      ends.removeFirst();
    }
    return new WalPosition(
        lsn, probe, List.copyOf(ends), replicaRunIds, abandonedRunIds, bases, sequences);
  }

  /** Returns a copy that also has the present runs of the replicas, and forgets the oldest ones. */
  public WalPosition addReplicaRuns(Collection<Long> presentRunIds) {
    SequencedSet<Long> runIds = new LinkedHashSet<>(replicaRunIds);
    presentRunIds.forEach(runIds::addLast);
    while (runIds.size() > presentRunIds.size() + MAX_EARLIER_REPLICA_RUN_COUNT) {
      runIds.removeFirst();
    }
    return new WalPosition(
        lsn, probe, runEnds, List.copyOf(runIds), abandonedRunIds, bases, sequences);
  }

  /**
   * Returns a copy that has the primary's runs of {@code lost} as abandoned. The backup has already
   * reported their loss, so a dependency on one is only unverifiable.
   */
  public WalPosition abandonRuns(WalPosition lost) {
    SequencedSet<Long> runIds = new LinkedHashSet<>(lost.abandonedRunIds);
    lost.runEnds.forEach(end -> runIds.add(end.runId()));
    runIds.add(lost.probe.runId);
    runIds.remove(0L);
    runIds.remove(probe.runId);
    while (runIds.size() > 2 * MAX_RUN_END_COUNT) {
      runIds.removeFirst();
    }
    return new WalPosition(
        lsn, probe, runEnds, replicaRunIds, List.copyOf(runIds), bases, sequences);
  }

  public boolean isAbandoned(PositionDependency dependency) {
    return abandonedRunIds.contains(WalHistory.decodeHistory(dependency.history()).runId());
  }

  /**
   * Returns whether a crash or failover that has lost no acknowledged commit can have discarded
   * {@code dependency}, which is of a run that started and ended between two markers.
   */
  public boolean mayBeOfUnseenRun(PositionDependency dependency) {
    WalHistory history = WalHistory.decodeHistory(dependency.history());
    List<RunEnd> ends =
        runEnds.stream()
            .filter(
                end -> end.timeline() >= history.timeline() && end.lsn() < dependency.position())
            .toList();
    return !history.isReplica()
        && history.runId() != probe.runId
        && findRunEnd(dependency).isEmpty()
        && ends.stream().anyMatch(end -> end.timeline() == history.timeline())
        && ends.stream().noneMatch(end -> end.losesCommits(history));
  }

  /** Returns a copy at the end of {@code newProbe}. */
  public WalPosition withProbe(Probe newProbe) {
    return new WalPosition(
        newProbe.endLsn, newProbe, runEnds, replicaRunIds, abandonedRunIds, bases, sequences);
  }

  /**
   * Returns the stream id, and the ids of the runs that distinguish this source from its clones.
   */
  public Set<Long> listStreamIds() {
    long streamId = PostgresTokens.computeStreamId(probe.systemIdentifier);
    List<Long> runIds = new ArrayList<>(List.of(0L, probe.runId));
    runIds.addAll(replicaRunIds);
    runIds.addAll(abandonedRunIds);
    runEnds.forEach(end -> runIds.add(end.runId()));
    Set<Long> ids = new HashSet<>(Set.of(streamId));
    runIds.forEach(runId -> ids.add(StreamIds.computeRunStreamId(streamId, runId)));
    return ids;
  }

  public WalPosition withLsn(long newLsn) {
    return new WalPosition(
        newLsn, probe, runEnds, replicaRunIds, abandonedRunIds, bases, sequences);
  }

  public WalPosition withBases(BaseState newBases) {
    return new WalPosition(
        lsn, probe, runEnds, replicaRunIds, abandonedRunIds, newBases, sequences);
  }

  public WalPosition withSequences(List<UnloggedSequence> newSequences) {
    return new WalPosition(
        lsn, probe, runEnds, replicaRunIds, abandonedRunIds, bases, newSequences);
  }

  /** Returns whether a cut that ends here has all commits that {@code dependency} stands for. */
  public Presence findPresence(PositionDependency dependency) {
    if (isAbandoned(dependency)) {
      return Presence.UNVERIFIABLE;
    }
    WalHistory history = WalHistory.decodeHistory(dependency.history());
    Optional<RunEnd> ownEnd = findRunEnd(dependency);
    boolean isCurrentRun = history.timeline() == probe.timeline && history.runId() == probe.runId;
    // Without its own end, any end before the position can be the one that has discarded it.
    boolean isLost =
        ownEnd.map(List::of).orElse(isCurrentRun ? List.of() : runEnds).stream()
            .anyMatch(
                end ->
                    end.timeline() >= history.timeline()
                        && dependency.position() > end.lsn()
                        && end.losesCommits(history));
    // A position beyond the probe can be of a later run, which a later marker knows.
    if (isLost && (ownEnd.isPresent() || dependency.position() <= probe.endLsn)) {
      return Presence.LOST;
    }
    if (history.timeline() > probe.timeline || clampPosition(dependency) > lsn) {
      return Presence.ABSENT;
    }
    boolean isVerified;
    if (history.isReplica()) {
      isVerified =
          history.timeline() >= (runEnds.isEmpty() ? probe.timeline : runEnds.getFirst().timeline())
              && !mayBeOnAbandonedTimeline(history, dependency.position());
    } else if (ownEnd.isPresent()) {
      // Also the session's own synchronous commit can be beyond the end: an old disk looks like a
      // crash, and a canceled wait for a replica like a success.
      isVerified = dependency.position() <= ownEnd.get().lsn();
    } else {
      isVerified = isCurrentRun;
    }
    return isVerified ? Presence.PRESENT : Presence.UNVERIFIABLE;
  }

  /**
   * Returns whether a replica's {@code position} can be in WAL that a failover has discarded, and
   * that the replica has replayed from its own files, as a former primary does without a rewind. A
   * client then names the end of a record plus 1, and no streamed position is odd. A replica that
   * no marker knows can also have streamed that WAL, because the failover's survey has omitted it.
   */
  private boolean mayBeOnAbandonedTimeline(WalHistory history, long position) {
    boolean isUnknownReplica = history.runId() != 0 && !replicaRunIds.contains(history.runId());
    return (position % 2 == 1 || isUnknownReplica)
        && history.timeline() < probe.timeline
        && runEnds.stream()
            .filter(end -> end.timeline() == history.timeline())
            .allMatch(end -> position - 1 > end.lsn());
  }

  /**
   * Returns the part of {@code dependency} that has survived its run. A client's position includes
   * the WAL of other sessions' unfinished commits, which a crash or a failover discards.
   */
  public long clampPosition(PositionDependency dependency) {
    return Math.min(
        dependency.position(), findRunEnd(dependency).map(RunEnd::lsn).orElse(Long.MAX_VALUE));
  }

  private Optional<RunEnd> findRunEnd(PositionDependency dependency) {
    WalHistory history = WalHistory.decodeHistory(dependency.history());
    return runEnds.stream().filter(end -> end.endsHistory(history)).findFirst();
  }

  @Override
  public String toString() {
    return Lsn.formatLsn(lsn)
        + " on timeline "
        + probe.timeline
        + ", base backup from "
        + Lsn.formatLsn(bases.current().startLsn());
  }
}

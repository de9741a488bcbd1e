package io.crosscut.postgres.source;

import io.crosscut.connector.external.CutClosure;
import io.crosscut.connector.external.CutClosure.MarkerExtension;
import io.crosscut.connector.external.DependencyCursor;
import io.crosscut.connector.external.ServerInspection;
import io.crosscut.connector.external.ServerInspection.Finding;
import io.crosscut.connector.source.BlobAccess;
import io.crosscut.connector.source.BlobObject;
import io.crosscut.connector.source.ContentInspection;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import io.crosscut.connector.source.RebuildOrigin;
import io.crosscut.connector.source.Source;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.connector.source.StagedUploads;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.postgres.PostgresConfig;
import io.crosscut.postgres.restore.PostgresRebuild;
import io.crosscut.postgres.server.ContentInspector;
import io.crosscut.postgres.server.PrimarySession;
import io.crosscut.postgres.server.SequenceReader;
import io.crosscut.postgres.server.SettingsInspector;
import io.crosscut.postgres.server.SlotKeeper;
import io.crosscut.postgres.server.SqlConnection;
import io.crosscut.postgres.wal.SequenceScanner;
import io.crosscut.postgres.wal.TokenScanner;
import io.crosscut.postgres.wal.WalPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The WAL of a primary and its successors, as one stream. */
public final class PostgresSource
    implements Source, BlobAccess, StagedUploads, ContentInspection, CutClosure, ServerInspection {
  /** While markers are being placed, the tail needs no commit of its own. */
  private static final long MAX_TAIL_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final Comparator<WalPosition> POSITION_ORDER =
      Comparator.comparingLong((WalPosition position) -> position.probe().timeline())
          .thenComparingLong(WalPosition::lsn);

  @FunctionalInterface
  private interface Query<T> {
    T runQuery(SqlConnection primary) throws IOException;
  }

  private final Supplier<PostgresConfig> config;
  private final LiveHistory history;
  private final SlotKeeper slots;
  private final SequenceReader sequences;
  private final SnapshotSpool spool;
  private final BaseReplacer bases;
  private final Disk disk;
  private final TokenScanner tokens = new TokenScanner();
  private final SequenceScanner newSequences = new SequenceScanner();
  private long lastProposedEpoch;
  private @Nullable WalPosition lastProposal;

  /** After a divergence, it names the runs whose loss the next seeding accepts. */
  private @Nullable WalPosition lastComparedPosition;

  /** Contacts no server. */
  public PostgresSource(Supplier<PostgresConfig> config, UUID clusterId, Clock clock, Disk disk) {
    this.config = config;
    history = new LiveHistory(config, clock, disk);
    slots = new SlotKeeper(config, clusterId);
    sequences = new SequenceReader(config, clock);
    spool = new SnapshotSpool(config, slots::getSlotName, sequences, disk);
    bases = new BaseReplacer(config, slots::getSlotName, clock, disk);
    this.disk = disk;
  }

  /** Always true: each other method connects, and its error says why it cannot. */
  @Override
  public boolean isReady() {
    return true;
  }

  @Override
  public void reconnect() {
    history.closeSession();
  }

  @Override
  public boolean isEmpty() throws IOException {
    return !queryPrimary(primary -> ContentInspector.hasTableData(config.get(), primary));
  }

  @Override
  public Optional<RebuildOrigin> findRebuildOrigin() throws IOException {
    return RebuildOrigin.findIn(
        queryPrimary(
                primary ->
                    primary.queryRow(
                        "SELECT current_setting(?, true)", PostgresRebuild.ORIGIN_SETTING))
            .getFirst());
  }

  @Override
  public boolean needsSnapshot() {
    return true;
  }

  @Override
  public SourceSnapshot openSnapshot() throws IOException {
    slots.retainNewWal(history.getSession().getSqlConnection());
    WalPosition start = history.readEndPosition(null);
    return takeSnapshot(
        lastComparedPosition == null ? start : start.abandonRuns(lastComparedPosition));
  }

  @Override
  public SourceSnapshot openSuccessorSnapshot(Marker previous) throws IOException {
    WalPosition start = history.readSuccessorPosition(decodeComparedMarker(previous));
    slots.retainNewWal(history.getSession().getSqlConnection());
    return takeSnapshot(start);
  }

  /** {@code start} is from the present session. */
  private SourceSnapshot takeSnapshot(WalPosition start) throws IOException {
    tokens.reset();
    history.setUnshippedLsn(Long.MAX_VALUE);
    bases.discardAttempt();
    BaseCopy.deleteCopies(config.get(), disk);
    return spool.takeSnapshot(history.getSession(), start);
  }

  @Override
  public @Nullable SourceSnapshot reopenSnapshot(long snapshotId) throws IOException {
    return spool.reopenSnapshot(snapshotId);
  }

  @Override
  public List<Marker> placeMarkers(long firstEpoch, long lastEpoch, @Nullable Marker previous)
      throws IOException {
    if (firstEpoch > lastEpoch) {
      return List.of();
    }
    WalPosition start = previous == null ? null : decodeComparedMarker(previous);
    WalPosition end = history.readEndPosition(start);
    if (start != null) {
      end = updateSequences(start, end.withBases(bases.proposeState(start, history.getSession())));
    }
    lastProposal = end;
    lastProposedEpoch = Math.max(lastProposedEpoch, lastEpoch);
    return LongStream.rangeClosed(firstEpoch, lastEpoch).mapToObj(end::createMarker).toList();
  }

  @Override
  public Marker readTail() throws IOException {
    PrimarySession session = history.getSession();
    if (session.getLastProbeAgeNanos() > MAX_TAIL_AGE_NANOS) {
      session.commitProbe();
    } else {
      // A candidate must notice a lost primary before it blames the writer.
      session.getSqlConnection().queryRow("SELECT 1");
    }
    return session.getLastProbe().getEndPosition().createMarker(0);
  }

  @Override
  public int comparePositions(Position left, Position right) {
    return POSITION_ORDER.compare(
        WalPosition.decodePosition(left), WalPosition.decodePosition(right));
  }

  @Override
  public void verifyMarker(Marker marker) throws IOException {
    history.verifyProbe(decodeComparedMarker(marker).probe());
  }

  @Override
  public SourceCursor openCursor(@Nullable Marker marker) throws IOException {
    if (marker == null) {
      throw new SourceTrimmedException(
          "WAL reproduces a PostgreSQL server only from a base backup");
    }
    return new WalCursor(
        history, WalPosition.decodeMarker(marker), epoch -> epoch <= lastProposedEpoch);
  }

  @Override
  public void retainFrom(Marker marker) throws IOException {
    WalPosition position = WalPosition.decodeMarker(marker);
    // The marker's nonce can be in the bytes before it.
    slots.retainFrom(position.lsn() - Long.BYTES);
    bases.releaseParts(position.bases());
  }

  @Override
  public List<Upload> listUploads() {
    return bases.listUploads();
  }

  @Override
  public void recordStoredUpload(UUID blobId) {
    bases.recordStoredUpload(blobId);
  }

  @Override
  public boolean readBlob(UUID blobId, long offset, ByteBuffer destination) throws IOException {
    return bases.readBlob(blobId, offset, destination);
  }

  @Override
  public boolean verifiesChunks(UUID blobId) {
    return true;
  }

  @Override
  public List<UUID> listObsoleteBlobs(List<BlobObject> objects) {
    return objects.stream().map(object -> object.blob().id()).filter(bases::isPartLost).toList();
  }

  @Override
  public Set<Long> listStreamIds() throws IOException {
    return (lastProposal == null ? history.readEndPosition(null) : lastProposal).listStreamIds();
  }

  @Override
  public DependencyCursor openDependencyCursor(Marker start, Marker end) throws IOException {
    WalPosition endPosition = WalPosition.decodeMarker(end);
    verifyMarker(start);
    DependencyCursor cursor =
        tokens.openCursor(
            history,
            history.getSession().getFormat(),
            WalPosition.decodeMarker(start),
            endPosition);
    return (maxBytes, sink) -> {
      history.verifyProbe(endPosition.probe());
      return cursor.readDependencies(maxBytes, sink);
    };
  }

  @Override
  public MarkerExtension extendMarker(Marker proposed, List<ExternalDependency> required)
      throws IOException {
    MarkerExtension extension = new MarkerExtender(history).extendMarker(proposed, required);
    WalPosition end = WalPosition.decodeMarker(extension.marker());
    return end.probe().equals(WalPosition.decodeMarker(proposed).probe())
        ? extension
        : new MarkerExtension(
            updateSequences(WalPosition.decodeMarker(proposed), end).createMarker(proposed.epoch()),
            extension.missing(),
            extension.unverifiable());
  }

  /** The next writer may start a generation at a lower position than this process has released. */
  @Override
  public void releaseWriterState() {
    history.closeSession();
    sequences.close();
    slots.close();
    bases.discardAttempt();
    tokens.reset();
    history.setUnshippedLsn(Long.MAX_VALUE);
  }

  @Override
  public List<Finding> inspectServer() throws IOException {
    return SettingsInspector.inspectServers(config.get(), slots.getSlotName());
  }

  @Override
  public List<Finding> inspectConnectedServer() throws IOException {
    return queryPrimary(
        primary -> SettingsInspector.inspectDurability(config.get(), slots.getSlotName(), primary));
  }

  @Override
  public void close() {
    bases.discardAttempt();
    history.close();
    sequences.close();
    slots.close();
  }

  /** Requires that the probe of {@code end} has committed. */
  private WalPosition updateSequences(WalPosition start, WalPosition end) throws IOException {
    PrimarySession session = history.getSession();
    Set<String> searchedOids =
        newSequences.findDatabaseOids(session, session.getFormat(), start.probe(), end.probe());
    return end.withSequences(
        sequences.readSequences(session.getSqlConnection(), end.sequences(), searchedOids));
  }

  private WalPosition decodeComparedMarker(Marker marker) {
    lastComparedPosition = WalPosition.decodeMarker(marker);
    return lastComparedPosition;
  }

  /** The agent does not reconnect after a failed inspection. */
  private <T> T queryPrimary(Query<T> query) throws IOException {
    try {
      return query.runQuery(history.getSession().getSqlConnection());
    } catch (IOException e) {
      history.closeSession();
      throw e;
    }
  }
}

package io.crosscut.postgres.source;

import io.crosscut.connector.external.CutClosure;
import io.crosscut.connector.external.DependencyCursor;
import io.crosscut.connector.external.ServerInspection;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import io.crosscut.connector.source.Source;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.postgres.PostgresConfig;
import io.crosscut.postgres.server.PrimarySession;
import io.crosscut.postgres.server.SettingsInspector;
import io.crosscut.postgres.server.SlotKeeper;
import io.crosscut.postgres.wal.TokenScanner;
import io.crosscut.postgres.wal.WalPosition;
import io.crosscut.postgresclient.PostgresTokens;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The WAL of a primary and its successors, as one stream. */
public final class PostgresSource implements Source, CutClosure, ServerInspection {
  /** While markers are being placed, the tail needs no commit of its own. */
  private static final long MAX_TAIL_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final Comparator<WalPosition> POSITION_ORDER =
      Comparator.comparingLong((WalPosition position) -> position.probe().timeline())
          .thenComparingLong(WalPosition::lsn);

  private final Supplier<PostgresConfig> config;
  private final LiveHistory history;
  private final SlotKeeper slots;
  private final SnapshotSpool spool;
  private final TokenScanner tokens = new TokenScanner();
  private long lastProposedEpoch;

  /** Contacts no server. */
  public PostgresSource(Supplier<PostgresConfig> config, UUID clusterId, Clock clock, Disk disk) {
    this.config = config;
    history = new LiveHistory(config, clock);
    slots = new SlotKeeper(config, clusterId);
    spool = new SnapshotSpool(config, disk);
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
  public boolean needsSnapshot() {
    return true;
  }

  @Override
  public SourceSnapshot openSnapshot() throws IOException {
    slots.retainNewWal(history.getSession().getSqlConnection());
    tokens.reset();
    return spool.takeSnapshot(history.getSession());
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
    WalPosition end =
        history.readEndPosition(previous == null ? null : WalPosition.decodeMarker(previous));
    lastProposedEpoch = Math.max(lastProposedEpoch, lastEpoch);
    return LongStream.rangeClosed(firstEpoch, lastEpoch).mapToObj(end::createMarker).toList();
  }

  @Override
  public Marker readTail() throws IOException {
    PrimarySession session = history.getSession();
    if (session.getLastProbeAgeNanos() > MAX_TAIL_AGE_NANOS) {
      session.commitProbe();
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
    history.verifyProbe(WalPosition.decodeMarker(marker).probe());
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
  public void retainFrom(Marker marker) {
    // The marker's nonce can be in the bytes before it.
    slots.retainFrom(WalPosition.decodeMarker(marker).lsn() - Long.BYTES);
  }

  @Override
  public Set<Long> listStreamIds() throws IOException {
    return Set.of(PostgresTokens.computeStreamId(history.getSession().getSystemIdentifier()));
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
    return new MarkerExtender(history).extendMarker(proposed, required);
  }

  @Override
  public List<Finding> inspectServer() throws IOException {
    return SettingsInspector.inspectServers(config.get(), slots.getSlotName());
  }

  @Override
  public void close() {
    history.closeSession();
    slots.close();
  }
}

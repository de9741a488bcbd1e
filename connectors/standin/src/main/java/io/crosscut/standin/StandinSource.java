package io.crosscut.standin;

import static java.util.Objects.requireNonNull;

import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.source.Admission;
import io.crosscut.connector.source.BlobAccess;
import io.crosscut.connector.source.BlobObject;
import io.crosscut.connector.source.CommittedSource;
import io.crosscut.connector.source.ContentInspection;
import io.crosscut.connector.source.EarlierHistory;
import io.crosscut.connector.source.EpochKey;
import io.crosscut.connector.source.EpochStamping;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.LossEvidence;
import io.crosscut.connector.source.LostWrites;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.MarkerProgressStore;
import io.crosscut.connector.source.Position;
import io.crosscut.connector.source.RebuildOrigin;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.connector.source.Sealing;
import io.crosscut.connector.source.ServiceHeartbeat;
import io.crosscut.connector.source.Source;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.connector.source.SourceDamagedException;
import io.crosscut.connector.source.SourceReplacedException;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.connector.source.TopologyBinding;
import io.crosscut.connector.source.UploadListing;
import io.crosscut.connector.source.UploadListing.Upload;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.platform.ResourceStack;
import io.crosscut.standin.backlog.PersistedSnapshot;
import io.crosscut.standin.backlog.SnapshotPin;
import io.crosscut.standin.backlog.StateReader;
import io.crosscut.standin.log.CommitLog;
import io.crosscut.standin.log.ControlBlock;
import io.crosscut.standin.log.ControlBlockDirectory;
import io.crosscut.standin.log.EarlierHistoryReader;
import io.crosscut.standin.log.HistoryConfirmation;
import io.crosscut.standin.log.PublishedLog;
import io.crosscut.standin.store.BlobFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The backup's view of one stand-in: its log, state, blobs and control block. */
public final class StandinSource
    implements Source,
        EpochStamping,
        Admission,
        TopologyBinding,
        MarkerProgressStore,
        Sealing,
        ServiceHeartbeat,
        BlobAccess,
        UploadListing,
        LossEvidence,
        ContentInspection {
  /** A longer log is not shipped as a first delta, which would delay every cut. */
  private static final long MAX_INITIAL_LOG_BYTES = 16 << 20;

  private final String name;
  private final Clock clock;
  private final Disk disk;
  private final Function<ClusterView, ControlBlockDirectory> controlBlocks;
  private final StateReader.Factory stateReaders;
  private final String blockName;
  private final int timeline;

  /** Follows edits of {@code control_directory} and of the stand-in's {@code data_directory}. */
  private final Supplier<? extends ClusterView> config;

  /** The table with which {@link #log} and {@link #blobs} were opened. */
  private StandinConfig standin;

  private BlobFiles blobs;
  private volatile @Nullable ControlBlock controlBlock;
  private @Nullable PublishedLog log;
  private @Nullable TopologyCheck topologyCheck;

  /** The caller may read the blobs of the records after this position. */
  private long neededPosition = Long.MAX_VALUE;

  /**
   * Creates a source without touching any file, so the service need not have started yet. Its
   * snapshots read the state through {@code stateReaders}.
   */
  public StandinSource(
      Supplier<? extends ClusterView> config,
      String standinName,
      Clock clock,
      Disk disk,
      StateReader.Factory stateReaders,
      Function<ClusterView, ControlBlockDirectory> controlBlocks) {
    this.config = config;
    name = standinName;
    timeline = config.get().getTimeline();
    standin = config.get().getSource(standinName, StandinConfig.class);
    this.clock = clock;
    this.stateReaders = stateReaders;
    this.disk = disk;
    this.controlBlocks = controlBlocks;
    blockName = ControlBlockDirectory.getBlockName(config.get(), standinName, clock);
    blobs = new BlobFiles(disk, standin.dataDirectory());
  }

  /** Also returns false while the control block is not that of the service's last run. */
  @Override
  public boolean isReady() throws IOException {
    if (log == null || hasMovedDirectory() || !log.isCurrent()) {
      ClusterView current = config.get();
      Optional<ControlBlock> control = controlBlocks.apply(current).findBlock(blockName);
      if (control.isEmpty() || control.get().load(ControlBlock.Field.READY) == 0) {
        return false;
      }
      StandinConfig table = current.getSource(name, StandinConfig.class);
      TimelineGuard.requireTimeline(disk, table.dataDirectory(), timeline);
      close();
      standin = table;
      blobs = new BlobFiles(disk, standin.dataDirectory());
      controlBlock = control.get();
      topologyCheck = new TopologyCheck(disk, standin.dataDirectory(), controlBlock);
      log = new PublishedLog(standin, disk, controlBlock);
      return log.isCurrent();
    }
    return true;
  }

  /**
   * Reopens the files, as a new agent process would, but never attaches to another control block.
   */
  @Override
  public void reconnect() throws IOException {
    requireUnmovedDirectory();
    close();
    log = new PublishedLog(standin, disk, requireNonNull(controlBlock));
    log.checkCurrent();
  }

  /** The previous directory and its block would look like those of a stopped service. */
  private void requireUnmovedDirectory() throws SourceReplacedException {
    if (hasMovedDirectory()) {
      throw new SourceReplacedException(
          "the data_directory of [[standin]] '%s' is no longer %s; restart that stand-in and its agent"
              .formatted(name, standin.dataDirectory()));
    }
  }

  private boolean hasMovedDirectory() {
    return !config
        .get()
        .getSource(name, StandinConfig.class)
        .dataDirectory()
        .equals(standin.dataDirectory());
  }

  @Override
  public boolean installEpochKey(EpochKey key) throws IOException {
    return getLog().installEpochKey(key);
  }

  @Override
  public Optional<EpochKey> findEpochKey() {
    return getLog().findEpochKey();
  }

  @Override
  public void followTopology(CommittedSource source) throws IOException {
    requireNonNull(topologyCheck).followTopology(source);
  }

  @Override
  public void admitStreams(int streamCount, long firstEpoch) {
    getLog().admitStreams(streamCount, firstEpoch);
  }

  @Override
  public void confirmHistory() throws IOException {
    getLog().checkNotDiverged();
    HistoryConfirmation.confirmHistory(requireNonNull(controlBlock), timeline);
  }

  @Override
  public MarkerProgress readMarkerProgress() throws IOException {
    return getLog().readMarkerProgress();
  }

  @Override
  public boolean isEmpty() throws IOException {
    return !CommitLog.hasData(disk, standin.dataDirectory());
  }

  @Override
  public Optional<RebuildOrigin> findRebuildOrigin() throws IOException {
    // An unfinished rebuild has no identity, and the history of a finished one starts with its
    // server.
    return isEmpty()
        ? Optional.empty()
        : StandinRebuildTarget.readOrigin(disk, standin.dataDirectory());
  }

  @Override
  public boolean needsSnapshot() throws IOException {
    return !getLog().reproducesState() || getLog().getCommittedPosition() > MAX_INITIAL_LOG_BYTES;
  }

  @Override
  public SourceSnapshot openSnapshot() throws IOException {
    requireNonNull(topologyCheck).acceptStreamOrder();
    getLog().acceptHistory();
    SnapshotPin.deleteUnlockedPins(disk, standin.dataDirectory());
    long retainPosition = getLog().getRetainPosition();
    // Nothing may be trimmed until the snapshot's position is known.
    getLog().setRetainPosition(0);
    ResourceStack resources = new ResourceStack();
    try {
      SnapshotPin pin = resources.add(SnapshotPin.create(disk, standin.dataDirectory(), clock));
      StateReader state =
          resources.add(stateReaders.openReader(standin.dataDirectory(), pin.createDirectory()));
      state.setStreamOrder(getMapping().listDirectoryIndexes());
      long position = state.getPosition();
      long fingerprint = LogPosition.fromMarker(getLog().createMarker(0, position)).fingerprint();
      pin.writePosition(position);
      retainPosition = Math.min(retainPosition, position);
      neededPosition = position;
      return new Snapshot(state, fingerprint, getMapping(), null, pin, resources);
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    } finally {
      getLog().setRetainPosition(retainPosition);
    }
  }

  @Override
  public @Nullable SourceSnapshot reopenSnapshot(long snapshotId) throws IOException {
    Optional<SnapshotPin> found = SnapshotPin.reopenPin(disk, standin.dataDirectory(), snapshotId);
    if (found.isEmpty()) {
      return null;
    }
    ResourceStack resources = new ResourceStack();
    try {
      SnapshotPin pin = resources.add(found.get());
      PersistedSnapshot persisted =
          pin.readPersistedSnapshot()
              .orElseThrow(() -> new IOException("the service has deleted snapshot " + snapshotId));
      StateReader state =
          resources.add(stateReaders.openReader(standin.dataDirectory(), pin.createDirectory()));
      if (state.getPosition() != persisted.position()) {
        throw new IOException(
            "snapshot %d has position %d, but was persisted at position %d"
                .formatted(snapshotId, state.getPosition(), persisted.position()));
      }
      StreamMapping mapping = new StreamMapping(persisted.topologyIndexes());
      state.setStreamOrder(mapping.listDirectoryIndexes());
      return new Snapshot(
          state, persisted.fingerprint(), mapping, persisted.streamCount(), pin, resources);
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  @Override
  public List<Marker> placeMarkers(long firstEpoch, long lastEpoch, @Nullable Marker previous)
      throws IOException {
    requireUnmovedDirectory();
    return getLog().placeMarkers(firstEpoch, lastEpoch, previous).stream()
        .map(requireNonNull(topologyCheck)::addCommittedStreams)
        .toList();
  }

  /** Acts like {@link #placeMarkers} for one epoch. */
  public Marker placeMarker(long epoch, @Nullable Marker previous) throws IOException {
    return placeMarkers(epoch, epoch, previous).getFirst();
  }

  /** All streams share one log, so one entry suffices. */
  @Override
  public Marker readTail() throws IOException {
    Marker tail = getLog().createMarker(0, getLog().getCommittedPosition());
    return LogPosition.fromMarker(tail).toMarker(0, 1);
  }

  @Override
  public int comparePositions(Position left, Position right) {
    return Long.compare(LogPosition.decode(left).offset(), LogPosition.decode(right).offset());
  }

  @Override
  public long getHeartbeatAgeNanos() {
    ControlBlock block = controlBlock;
    long heartbeatNanos = block == null ? 0 : block.load(ControlBlock.Field.HEARTBEAT_NANOS);
    return heartbeatNanos == 0 ? 0 : clock.getMonotonicNanos() - heartbeatNanos;
  }

  @Override
  public long getHighestEpoch() {
    return getLog().getHighestEpoch();
  }

  @Override
  public void verifyMarker(Marker marker) throws IOException {
    getLog().verifyMarker(marker);
  }

  @Override
  public SourceCursor openCursor(@Nullable Marker marker) throws IOException {
    long historyVersion = getLog().getHistoryVersion();
    if (marker != null) {
      verifyMarker(marker);
    } else if (!getLog().reproducesState()) {
      throw new SourceTrimmedException(
          "the log of stand-in '"
              + standin.name()
              + "' does not reproduce its data, because it was trimmed or the data was restored");
    }
    long position = PublishedLog.getPosition(marker);
    getLog().checkRetained(position);
    // A cursor before the trim position has failed, and so no longer explains a missing blob.
    neededPosition =
        getLog().isTrimmed(neededPosition) ? position : Math.min(neededPosition, position);
    return new Cursor(marker, historyVersion);
  }

  @Override
  public void retainFrom(Marker marker) throws IOException {
    getLog().checkNotDiverged();
    long position = PublishedLog.getPosition(marker);
    // The marker moves back when a standby loses deltas, but no open cursor does.
    neededPosition = Math.max(neededPosition, position);
    getLog().setRetainPosition(Math.max(position, getLog().getRetainPosition()));
  }

  @Override
  public void retainUnsavedFrom(@Nullable Marker savedMarker) {
    getLog().setSavedPosition(PublishedLog.getPosition(savedMarker));
    if (savedMarker != null) {
      getLog().setSavedEpoch(savedMarker.epoch());
    }
  }

  @Override
  public void raiseClosedEpoch(long epoch) {
    getLog().raiseSavedEpoch(epoch);
  }

  @Override
  public List<LostWrites> listLostWrites() throws IOException {
    return getLog().listLostWrites();
  }

  @Override
  public void setSealed(boolean sealed) throws IOException {
    getLog().setSealed(sealed);
  }

  /** Returns false from a kill in the middle of a commit until the service has restarted. */
  @Override
  public boolean isSealedAt(Marker marker) throws IOException {
    return getLog().isSealedAt(marker);
  }

  @Override
  public List<Upload> listUploads() throws IOException {
    List<Upload> uploads = new ArrayList<>();
    for (UUID blobId : blobs.listUploadIds()) {
      blobs.findVerifiableSize(blobId).ifPresent(size -> uploads.add(new Upload(blobId, size)));
    }
    return uploads;
  }

  @Override
  public boolean readBlob(UUID blobId, long offset, ByteBuffer destination) throws IOException {
    boolean exists;
    try {
      exists = blobs.readBlobOnce(blobId, offset, destination);
    } catch (IOException e) {
      throw new SourceDamagedException(String.valueOf(e.getMessage()));
    }
    if (!exists) {
      getLog().checkRetained(neededPosition);
      getLog().checkCurrent();
    }
    return exists;
  }

  @Override
  public boolean verifiesChunks(UUID blobId) {
    return blobs.findVerifiableSize(blobId).isPresent();
  }

  @Override
  public List<UUID> listObsoleteBlobs(List<BlobObject> objects) throws IOException {
    List<UUID> blobIds = new ArrayList<>();
    try (SnapshotPin pin = SnapshotPin.create(disk, standin.dataDirectory(), clock);
        StateReader state =
            stateReaders.openReader(standin.dataDirectory(), pin.createDirectory())) {
      for (BlobObject object : objects) {
        // A state from before the object's commit lacks it even if it is live.
        if (state.getPosition() >= object.commitPosition()
            && !state.containsObject(
                new BlobObject(
                    getMapping().getDirectoryIndex(object.streamIndex()),
                    object.key(),
                    object.blob(),
                    object.commitPosition()))) {
          blobIds.add(object.blob().id());
        }
      }
    }
    return blobIds;
  }

  private StreamMapping getMapping() {
    return requireNonNull(topologyCheck).getMapping();
  }

  private PublishedLog getLog() {
    if (log == null) {
      throw new IllegalStateException(
          "isReady has not returned true for stand-in '" + standin.name() + "'");
    }
    return log;
  }

  @Override
  public void close() throws IOException {
    if (log != null) {
      log.close();
    }
  }

  private final class Snapshot implements SourceSnapshot {
    private final StateReader state;
    private final long fingerprint;
    private final Closeable resources;
    private final StreamMapping mapping;
    private final SnapshotPin pin;

    /** Null unless the snapshot is reopened. */
    private final @Nullable Integer persistedStreamCount;

    private boolean isClosed;

    Snapshot(
        StateReader state,
        long fingerprint,
        StreamMapping mapping,
        @Nullable Integer persistedStreamCount,
        SnapshotPin pin,
        Closeable resources) {
      this.state = state;
      this.fingerprint = fingerprint;
      this.mapping = mapping;
      this.persistedStreamCount = persistedStreamCount;
      this.pin = pin;
      this.resources = resources;
    }

    @Override
    public Marker getMarker(long epoch) {
      return persistedStreamCount == null
          ? getLog().createMarker(epoch, state.getPosition(), fingerprint)
          : new LogPosition(state.getPosition(), fingerprint).toMarker(epoch, persistedStreamCount);
    }

    @Override
    public void persistSnapshot(long snapshotId, int streamCount) throws IOException {
      pin.writePersistedSnapshot(
          new PersistedSnapshot(
              snapshotId,
              state.getPosition(),
              fingerprint,
              streamCount,
              mapping.topologyIndexes()));
    }

    @Override
    public long getEstimatedBytes() throws IOException {
      return state.getEstimatedBytes();
    }

    @Override
    public boolean readRecords(int maxBytes, RecordSink sink) throws IOException {
      if (isClosed) {
        throw new IllegalStateException("the snapshot of '" + standin.name() + "' is closed");
      }
      return state.readRecords(maxBytes, mapping.translateRecords(sink));
    }

    @Override
    public void close() throws IOException {
      isClosed = true;
      resources.close();
    }
  }

  private final class Cursor implements SourceCursor {
    private final StreamMapping mapping = getMapping();
    private final long historyVersion;
    private final @Nullable Marker start;
    private @Nullable EarlierHistoryReader historyReader;
    private long position;

    Cursor(@Nullable Marker start, long historyVersion) {
      this.historyVersion = historyVersion;
      this.start = start;
      position = PublishedLog.getPosition(start);
    }

    @Override
    public boolean reportsDependencies() {
      return true;
    }

    @Override
    public List<LogPosition> listRunEnds(Marker marker) throws IOException {
      List<LogPosition> runEnds = getLog().listRunEnds(marker);
      getLog().checkHistoryVersion(historyVersion);
      return runEnds;
    }

    @Override
    public Optional<EarlierHistory> readEarlierHistory(int maxBytes) throws IOException {
      if (historyReader == null) {
        historyReader = getLog().openEarlierHistory(Objects.requireNonNull(start));
      }
      Optional<EarlierHistory> history = historyReader.readHistory(maxBytes);
      getLog().checkHistoryVersion(historyVersion);
      if (history.isPresent()) {
        historyReader = null;
      }
      return history;
    }

    @Override
    public void readOpenEpoch(long epoch, int maxBytes, RecordSink sink) throws IOException {
      getLog().checkHistoryVersion(historyVersion);
      position =
          getLog()
              .readBlocks(
                  position, Long.MAX_VALUE, epoch, maxBytes, mapping.translateRecords(sink));
    }

    @Override
    public boolean readToMarker(Marker marker, int maxBytes, RecordSink sink) throws IOException {
      getLog().checkHistoryVersion(historyVersion);
      long markerPosition = PublishedLog.getPosition(marker);
      if (position > markerPosition) {
        throw new IllegalStateException(
            "the cursor at position "
                + position
                + " has passed marker "
                + marker.epoch()
                + " at position "
                + markerPosition);
      }
      long startPosition = position;
      position =
          getLog()
              .readBlocks(
                  position,
                  markerPosition,
                  Long.MAX_VALUE,
                  maxBytes,
                  mapping.translateRecords(sink));
      if (position == startPosition || position >= markerPosition) {
        // Fails if the log ends before the marker or no longer has a block boundary there.
        verifyMarker(marker);
      }
      return position == markerPosition;
    }
  }
}

package io.crosscut.agent.source;

import static java.util.Objects.requireNonNull;

import io.crosscut.connector.external.CutClosure;
import io.crosscut.connector.external.ServerInspection;
import io.crosscut.connector.external.ServerInspection.Finding;
import io.crosscut.connector.external.ServerInspection.Severity;
import io.crosscut.connector.source.Admission;
import io.crosscut.connector.source.BlobAccess;
import io.crosscut.connector.source.BlobObject;
import io.crosscut.connector.source.BlobSpool;
import io.crosscut.connector.source.CommittedSource;
import io.crosscut.connector.source.ContentInspection;
import io.crosscut.connector.source.Dependency;
import io.crosscut.connector.source.EarlierHistory;
import io.crosscut.connector.source.EpochKey;
import io.crosscut.connector.source.EpochStamping;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.LossEvidence;
import io.crosscut.connector.source.LostWrites;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.MarkerProgressStore;
import io.crosscut.connector.source.Position;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.connector.source.Sealing;
import io.crosscut.connector.source.Source;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.connector.source.SourceDamagedException;
import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.connector.source.SourceReplacedException;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.connector.source.StagedUploads;
import io.crosscut.connector.source.TopologyBinding;
import io.crosscut.connector.source.UploadListing;
import io.crosscut.platform.Invariants;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.Worker;
import io.crosscut.protocol.topology.Topology;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The agent's calls of a connector's {@link Source}, where each method is documented. It supplies
 * the result of a capability that the source lacks, and turns an ordinary {@link IOException}, or
 * an unchecked exception, into a {@link SourceFailedException}.
 */
public final class SourceAdapter {
  @FunctionalInterface
  private interface Action {
    void run() throws IOException;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(SourceAdapter.class);

  private final Source source;
  private final @Nullable ClosureAdapter closure;
  private boolean isReady;
  private volatile @Nullable CommittedSource committed;
  private volatile List<String> configuredStreams = List.of();
  private volatile @Nullable PromotedDataCheck promotedDataCheck;

  public SourceAdapter(Source source) {
    this.source = source;
    closure = source instanceof CutClosure capability ? new ClosureAdapter(capability) : null;
  }

  /** Returns null unless the coordinators choose this source's markers. */
  public @Nullable ClosureAdapter getClosure() {
    return closure;
  }

  public @Nullable ContentInspection getContentInspection() {
    return source instanceof ContentInspection capability ? capability : null;
  }

  /** Takes the source's entry in the newest topology. Any thread may call this. */
  public void setCommittedSource(CommittedSource committed) {
    this.committed = committed;
  }

  /** Takes the streams of the source's table in the newest file. Any thread may call this. */
  public void setConfiguredStreams(List<String> streams) {
    configuredStreams = streams;
  }

  /**
   * Applies {@link PromotedDataCheck} to a source without {@link TopologyBinding}, while it
   * requires promoted data and has no marker. Any thread may call this.
   */
  public void enablePromotedDataCheck(AdoptionFile adoption) {
    if (!(source instanceof TopologyBinding)) {
      promotedDataCheck = new PromotedDataCheck(this::openUncheckedSnapshot, adoption);
    }
  }

  public boolean isReady() throws IOException {
    isReady = callSource("connect", source::isReady);
    if (isReady && source instanceof ServerInspection inspection) {
      runAction("use the server", () -> requireSafeServer(inspection.inspectServer()));
    }
    return isReady;
  }

  /** Returns whether the source has a server whose settings can be inspected. */
  public boolean inspectsServer() {
    return source instanceof ServerInspection;
  }

  /** Fails if a setting has become unsafe since {@link #isReady}. */
  public void verifyServerSettings() throws IOException {
    if (source instanceof ServerInspection inspection) {
      runAction("use the server", () -> requireSafeServer(inspection.inspectConnectedServer()));
    }
  }

  private static void requireSafeServer(List<Finding> findings) throws IOException {
    for (Finding finding : findings) {
      if (finding.severity() == Severity.ERROR) {
        throw new IOException(
            "%s: %s; %s ('crosscut doctor' lists all findings)"
                .formatted(finding.subject(), finding.problem(), finding.remedy()));
      }
    }
  }

  void reconnect() throws IOException {
    if (isReady) {
      runAction("reconnect", source::reconnect);
      verifyServerSettings();
    }
  }

  public List<Marker> placeMarkers(long firstEpoch, long lastEpoch, @Nullable Marker previous)
      throws IOException {
    followTopology();
    return readLog(
        "place markers",
        () -> {
          List<Marker> markers = new ArrayList<>();
          for (Marker marker : source.placeMarkers(firstEpoch, lastEpoch, previous)) {
            checkSize(
                "the positions of a marker",
                marker.countPositionBytes(),
                Marker.MAX_POSITION_BYTES);
            markers.add(selectCommittedStreams(marker));
          }
          return markers;
        });
  }

  /**
   * Removes the positions of the streams that the topology adds after the epoch of {@code marker}.
   */
  private Marker selectCommittedStreams(Marker marker) throws IOException {
    CommittedSource current = committed;
    if (current == null) {
      return marker;
    }
    int streamCount = current.countStreamsAt(marker.epoch());
    if (marker.positions().size() < streamCount) {
      throw new IOException(
          "the source has %d of the topology's %d streams; update its configuration"
              .formatted(marker.positions().size(), streamCount));
    }
    if (!(source instanceof TopologyBinding)) {
      compareConfiguredStreams(current.definition().streams().subList(0, streamCount));
    }
    if (source instanceof Admission) {
      return new Marker(marker.epoch(), marker.positions().subList(0, streamCount));
    }
    // Without admission, a stream can have records before its first epoch.
    requireStreamsInTopology(marker.positions().size(), Topology.MAX_EPOCH);
    return marker;
  }

  private void compareConfiguredStreams(List<String> committedStreams) throws IOException {
    List<String> configured = configuredStreams;
    for (int index = 0; index < Math.min(configured.size(), committedStreams.size()); index++) {
      if (!configured.get(index).equals(committedStreams.get(index))) {
        throw new IOException(
            "stream %d of the source is '%s', but the topology has '%s'; update its configuration"
                .formatted(index, configured.get(index), committedStreams.get(index)));
      }
    }
  }

  /**
   * Ends the agent unless cut {@code epoch} has at least {@code streamCount} streams of the source.
   */
  public void requireStreamsInTopology(int streamCount, long epoch) {
    int committedCount = requireNonNull(committed).countStreamsAt(epoch);
    if (streamCount > committedCount) {
      throw new UsageException(
          "the service has "
              + streamCount
              + " streams, but the backup's topology has "
              + committedCount
              + "; list them all in the configuration, and run 'crosscut topology apply'");
    }
  }

  /** Returns whether only {@link #admitStreams} tells the source which streams its markers need. */
  boolean sizesMarkersByAdmission() {
    return source instanceof Admission && !(source instanceof TopologyBinding);
  }

  public void followTopology() throws IOException {
    CommittedSource current = committed;
    if (current != null && source instanceof TopologyBinding capability) {
      runAction("compare the source with the topology", () -> capability.followTopology(current));
    }
    checkPromotedData();
  }

  private void checkPromotedData() throws IOException {
    CommittedSource current = committed;
    PromotedDataCheck check = promotedDataCheck;
    if (check != null
        && current != null
        && current.requiresPromotedData()
        && readMarkerProgress().placedEpoch() == 0) {
      check.requireData();
    }
  }

  public Marker readTail() throws IOException {
    return readLog("read the end of the log", source::readTail);
  }

  public void verifyMarker(Marker marker) throws IOException {
    var _ = readLog("verify a marker", toTask(() -> source.verifyMarker(marker)));
  }

  public int comparePositions(Position left, Position right) {
    return source.comparePositions(left, right);
  }

  public SourceCursor openCursor(@Nullable Marker marker) throws IOException {
    return new Cursor(readLog("open the log", () -> source.openCursor(marker)), closure);
  }

  public void retainFrom(Marker marker) throws IOException {
    runAction("release the log", () -> source.retainFrom(marker));
  }

  public boolean needsSnapshot() throws IOException {
    // A closure starts from a marker, which only a snapshot supplies.
    return closure != null || callSource("inspect the log", source::needsSnapshot);
  }

  public SourceSnapshot openSnapshot() throws IOException {
    checkPromotedData();
    return openUncheckedSnapshot();
  }

  /** See {@link Source#openSuccessorSnapshot}. */
  public SourceSnapshot openSuccessorSnapshot(Marker previous) throws IOException {
    checkPromotedData();
    return new Snapshot(
        readState("open a snapshot", () -> source.openSuccessorSnapshot(previous)),
        /* isReopened= */ false);
  }

  private SourceSnapshot openUncheckedSnapshot() throws IOException {
    return new Snapshot(
        readState("open a snapshot", source::openSnapshot), /* isReopened= */ false);
  }

  /** A new snapshot can replace the persisted one, so a failure is not retried. */
  public Optional<SourceSnapshot> reopenSnapshot(long snapshotId) {
    try {
      return Optional.ofNullable(source.reopenSnapshot(snapshotId))
          .map(snapshot -> new Snapshot(snapshot, /* isReopened= */ true));
    } catch (IOException | RuntimeException e) {
      rethrowIfFatal(e);
      LOGGER.warn("cannot reopen snapshot {} of the source: {}", snapshotId, e.toString());
      return Optional.empty();
    }
  }

  /** See {@link SourceSnapshot#getMarker}. */
  public static Marker readSnapshotMarker(SourceSnapshot snapshot, long epoch) throws IOException {
    return callSource("read the position of a snapshot", () -> snapshot.getMarker(epoch));
  }

  public long getHighestEpoch() throws IOException {
    return source instanceof EpochStamping capability
        ? callSource("read the highest epoch", capability::getHighestEpoch)
        : 0;
  }

  public boolean installEpochKey(EpochKey key) throws IOException {
    return !(source instanceof EpochStamping capability)
        || callSource("install the epoch key", () -> capability.installEpochKey(key));
  }

  public Optional<EpochKey> findEpochKey() throws IOException {
    return source instanceof EpochStamping capability
        ? callSource("read the epoch key", capability::findEpochKey)
        : Optional.empty();
  }

  void admitStreams(int streamCount, long firstEpoch) throws IOException {

    if (source instanceof Admission capability) {
      runAction("admit streams", () -> capability.admitStreams(streamCount, firstEpoch));
    }
  }

  public void confirmHistory() throws IOException {
    if (source instanceof Admission capability) {
      runAction("confirm the history", capability::confirmHistory);
    }
  }

  public MarkerProgressStore.MarkerProgress readMarkerProgress() throws IOException {
    return source instanceof MarkerProgressStore capability
        ? callSource("read the marker progress", capability::readMarkerProgress)
        : MarkerProgressStore.MarkerProgress.NONE;
  }

  void setSealed(boolean sealed) throws IOException {
    if (source instanceof Sealing capability) {
      runAction("change the seal", () -> capability.setSealed(sealed));
    }
  }

  public boolean isSealedAt(Marker marker) throws IOException {
    return source instanceof Sealing capability
        && callSource("read the seal", () -> capability.isSealedAt(marker));
  }

  public boolean readBlob(UUID blobId, long offset, ByteBuffer destination) throws IOException {
    return source instanceof BlobAccess capability
        && readState("read a blob", () -> capability.readBlob(blobId, offset, destination));
  }

  public boolean verifiesChunks(UUID blobId) throws IOException {
    return source instanceof BlobAccess capability
        && readState("inspect a blob", () -> capability.verifiesChunks(blobId));
  }

  public List<UUID> listObsoleteBlobs(List<BlobObject> objects) throws IOException {
    return source instanceof BlobAccess capability
        ? readState("list obsolete blobs", () -> capability.listObsoleteBlobs(objects))
        : List.of();
  }

  public boolean stagesUploads() {
    return source instanceof StagedUploads;
  }

  public void recordStoredUpload(UUID blobId) throws IOException {
    if (source instanceof StagedUploads capability) {
      runAction("record a stored upload", () -> capability.recordStoredUpload(blobId));
    }
  }

  public List<UploadListing.Upload> listUploads() throws IOException {
    return source instanceof UploadListing capability
        ? callSource("list uploads", capability::listUploads)
        : List.of();
  }

  public void retainUnsavedFrom(@Nullable Marker savedMarker) throws IOException {
    if (source instanceof LossEvidence capability) {
      runAction("record the saved cut", () -> capability.retainUnsavedFrom(savedMarker));
    }
  }

  public void raiseClosedEpoch(long epoch) throws IOException {
    if (epoch > 0 && source instanceof LossEvidence capability) {
      runAction("record the closed cut", () -> capability.raiseClosedEpoch(epoch));
    }
  }

  public List<LostWrites> listLostWrites() throws IOException {
    return source instanceof LossEvidence capability
        ? callSource("list lost writes", capability::listLostWrites)
        : List.of();
  }

  private static void runAction(String operation, Action action) throws IOException {
    var _ = callSource(operation, toTask(action));
  }

  private static Worker.Task<Boolean> toTask(Action action) {
    return () -> {
      action.run();
      return true;
    };
  }

  /** For a call that reads no backed-up data, damage is an ordinary failure. */
  private static <T> T callSource(String operation, Worker.Task<T> call) throws IOException {
    try {
      return readState(operation, call);
    } catch (SourceDamagedException e) {
      throw new SourceFailedException(operation, e);
    }
  }

  /** A damaged log has lost committed records, so only an operator may replace its generation. */
  static <T> T readLog(String operation, Worker.Task<T> call) throws IOException {
    try {
      return readState(operation, call);
    } catch (SourceDamagedException e) {
      SourceDivergedException divergence =
          new SourceDivergedException("the log is damaged: " + e.getMessage());
      divergence.initCause(e);
      throw divergence;
    }
  }

  /** Passes on the damage of a snapshot or a blob, which the caller reports. */
  private static <T> T readState(String operation, Worker.Task<T> call) throws IOException {
    try {
      return call.run();
    } catch (SourceTrimmedException
        | SourceDivergedException
        | SourceDamagedException
        | SourceReplacedException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      rethrowIfFatal(e);
      throw new SourceFailedException(operation, e);
    }
  }

  /**
   * Throws {@code failure} of a connector's call if it must end the agent. Any other would end the
   * spare too, when that reads the same data.
   */
  public static void rethrowIfFatal(Exception failure) {
    if (failure instanceof UsageException || failure instanceof Invariants.ViolationException) {
      throw (RuntimeException) failure;
    }
  }

  /** Standbys would drop an oversized frame as damaged, in each retransmission. */
  private static void checkSize(String subject, long byteCount, int maxBytes) throws IOException {
    if (byteCount > maxBytes) {
      throw new IOException(
          "the size of %s is %d bytes, and the limit is %d; correct the connector"
              .formatted(subject, byteCount, maxBytes));
    }
  }

  /** Unless {@code reportsDependencies}, counts every record as untracked, and each only once. */
  private record BoundedSink(RecordSink sink, boolean reportsDependencies) implements RecordSink {
    @Override
    public void acceptRecord(int streamIndex, byte[] bytes, int offset, int length)
        throws IOException {
      checkSize("a record", length, MAX_RECORD_BYTES);
      sink.acceptRecord(streamIndex, bytes, offset, length);
      if (!reportsDependencies) {
        sink.acceptUntrackedWrite();
      }
    }

    @Override
    public void acceptCommit(long position, long fingerprint) {
      sink.acceptCommit(position, fingerprint);
    }

    @Override
    public void acceptDependency(Dependency dependency) {
      sink.acceptDependency(dependency);
    }

    @Override
    public void acceptUntrackedWrite() {
      if (reportsDependencies) {
        sink.acceptUntrackedWrite();
      }
    }
  }

  private record Cursor(SourceCursor cursor, @Nullable ClosureAdapter closure)
      implements SourceCursor {
    @Override
    public void readOpenEpoch(long epoch, int maxBytes, RecordSink sink) throws IOException {
      if (closure == null || closure.isEpochOpen(epoch)) {
        var _ =
            readLog(
                "read the log",
                toTask(() -> cursor.readOpenEpoch(epoch, maxBytes, wrapSink(sink))));
      }
    }

    @Override
    public boolean readToMarker(Marker marker, int maxBytes, RecordSink sink) throws IOException {
      return readLog("read the log", () -> cursor.readToMarker(marker, maxBytes, wrapSink(sink)));
    }

    @Override
    public boolean needsLaterMarker() {
      return cursor.needsLaterMarker();
    }

    @Override
    public void addLaterMarker(Marker marker) throws IOException {
      var _ = readLog("read the log", toTask(() -> cursor.addLaterMarker(marker)));
    }

    @Override
    public @Nullable BlobSpool openBlobSpool() {
      return cursor.openBlobSpool();
    }

    private RecordSink wrapSink(RecordSink sink) {
      // A closure counts the untracked writes of its marker.
      return new BoundedSink(sink, closure != null || cursor.reportsDependencies());
    }

    @Override
    public Optional<EarlierHistory> readEarlierHistory(int maxBytes) throws IOException {
      return readLog("read the log", () -> cursor.readEarlierHistory(maxBytes));
    }

    @Override
    public List<LogPosition> listRunEnds(Marker marker) throws IOException {
      return readLog("read the log", () -> cursor.listRunEnds(marker));
    }
  }

  private record Snapshot(SourceSnapshot snapshot, boolean isReopened) implements SourceSnapshot {
    @Override
    public Marker getMarker(long epoch) {
      return snapshot.getMarker(epoch);
    }

    @Override
    public long getEstimatedBytes() throws IOException {
      return readSnapshot("measure a snapshot", snapshot::getEstimatedBytes);
    }

    @Override
    public boolean readRecords(int maxBytes, RecordSink sink) throws IOException {
      return readSnapshot(
          "read a snapshot",
          () ->
              snapshot.readRecords(
                  maxBytes, new BoundedSink(sink, /* reportsDependencies= */ true)));
    }

    @Override
    public @Nullable BlobSpool openBlobSpool() {
      return snapshot.openBlobSpool();
    }

    /**
     * The service may have been repaired since a reopened snapshot, so its damage causes a reseed.
     */
    private <T> T readSnapshot(String operation, Worker.Task<T> call) throws IOException {
      return isReopened ? callSource(operation, call) : readState(operation, call);
    }

    /** Only a later process depends on the result, so a failure is not retried. */
    @Override
    public void persistSnapshot(long snapshotId, int streamCount) {
      try {
        snapshot.persistSnapshot(snapshotId, streamCount);
      } catch (IOException | RuntimeException e) {
        rethrowIfFatal(e);
        LOGGER.warn(
            "cannot persist snapshot {}, so a restart of the agent would repeat the seeding: {}",
            snapshotId,
            e.toString());
      }
    }

    /** No later call depends on the result, so a failure is not retried. */
    @Override
    public void close() {
      try {
        snapshot.close();
      } catch (IOException | RuntimeException e) {
        rethrowIfFatal(e);
        LOGGER.warn("cannot close a snapshot of the source: {}", e.toString());
      }
    }
  }
}

package io.crosscut.s3;

import io.crosscut.connector.external.CutClosure;
import io.crosscut.connector.external.CutClosure.ItemListing;
import io.crosscut.connector.external.CutClosure.MarkerExtension;
import io.crosscut.connector.external.DependencyCursor;
import io.crosscut.connector.external.ServerInspection;
import io.crosscut.connector.external.ServerInspection.Finding;
import io.crosscut.connector.source.BlobAccess;
import io.crosscut.connector.source.BlobObject;
import io.crosscut.connector.source.ContentInspection;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import io.crosscut.connector.source.Source;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.s3.bucket.VersionListing;
import io.crosscut.s3.cut.CandidateWarmUp;
import io.crosscut.s3.cut.HistoryComparison;
import io.crosscut.s3.cut.MarkerBuilder;
import io.crosscut.s3.cut.SnapshotListing;
import io.crosscut.s3.cut.SourceConnection;
import io.crosscut.s3.cut.UnreadableObjects;
import io.crosscut.s3.cut.VersionIndex;
import io.crosscut.s3.log.MarkerLog;
import io.crosscut.s3.log.MarkerNode;
import io.crosscut.s3.log.MarkerNode.Link;
import io.crosscut.s3.log.MarkerNode.Listing;
import io.crosscut.s3.log.MarkerNode.Progress;
import io.crosscut.s3.record.BlobStore;
import io.crosscut.s3.record.BucketSnapshot;
import io.crosscut.s3.record.RecordCursor;
import io.crosscut.s3client.BucketNames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A versioned bucket as one stream. A marker is a prefix of the clients' journal plus a set of
 * versions, and a node of the marker topic records both. See journal/s3-markers.md.
 */
final class S3Source
    implements Source, ContentInspection, CutClosure, BlobAccess, ServerInspection {
  private static final Duration CLOCK_POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration CLOCK_TICK_TIMEOUT = Duration.ofSeconds(10);

  /** The writer's proposals read the journal's end, and a request for the tail would delay them. */
  private static final Duration MAX_WRITER_TAIL_AGE = Duration.ofSeconds(1);

  /** A typical size, to convert {@code maxBytes} to a number of nodes. */
  private static final int NODE_BYTES = 16 << 10;

  private final S3Config config;
  private final BucketNames names;
  private @Nullable SourceConnection connection;
  private @Nullable BlobStore blobs;
  private @Nullable MarkerBuilder builder;
  private @Nullable CandidateWarmUp warmUp;
  private @Nullable Thread settingsInspection;
  private volatile List<Finding> settingsFindings = List.of();

  private @Nullable SnapshotListing snapshotListing;

  /** Continues the newest snapshot, once a marker of its generation is requested. */
  private @Nullable MarkerBuilder snapshotBuilder;

  S3Source(S3Config config) {
    this.config = config;
    names = new BucketNames(config.bucket());
  }

  /** A spare calls this at its start and at its takeover, and the files can change in between. */
  @Override
  public boolean isReady() throws IOException {
    if (connection != null && !connection.hasCurrentFiles()) {
      close();
      connection = null;
      warmUp = null;
      blobs = null;
      snapshotBuilder = null;
    }
    var _ = getConnection();
    return true;
  }

  /** The clients replace their own connections. This picks up rotated credentials. */
  @Override
  public void reconnect() throws IOException {
    getConnection().bucket().reloadCredentials();
  }

  @Override
  public boolean isEmpty() throws IOException {
    return VersionListing.findFirstVersion(getConnection().bucket(), "").isEmpty();
  }

  @Override
  public boolean needsSnapshot() {
    return true;
  }

  @Override
  public SourceSnapshot openSnapshot() throws IOException {
    return startGeneration(null);
  }

  @Override
  public SourceSnapshot openSuccessorSnapshot(Marker previous) throws IOException {
    return startGeneration(S3Position.fromMarker(previous));
  }

  /**
   * Reads the journal's end, and then waits for the next second of the server's clock. The snapshot
   * has the versions before that second, and so every version journaled before that end. It can
   * also have an upload that completes later, if the server dates it by its start. That upload's
   * intent is in the journal before the snapshot lists it, so the first marker must follow the last
   * page.
   *
   * @param previous the position whose versions the bucket must still have; null to accept a loss
   */
  private SourceSnapshot startGeneration(@Nullable S3Position previous) throws IOException {
    SourceConnection source = getConnection();
    long journalOffset = source.journal().readEndOffset();
    long journalId = source.journal().getJournalId();
    long endSecond = awaitNextSecond(source);
    long generation = new SecureRandom().nextLong(1, Long.MAX_VALUE);
    Listing listing = new Listing(endSecond - config.getMaxUploadS(), 0, 0);
    // Without a node, an earlier generation's journal cannot be shown to be the present one.
    boolean isJournalReplaced =
        source
            .markers()
            .readLastNode()
            .map(MarkerNode::progress)
            .map(
                last ->
                    last.isJournalReplaced()
                        || last.journalId() != journalId
                        || last.journalOffset() > journalOffset)
            .orElse(previous != null);
    Progress progress =
        new Progress(
            generation,
            journalId,
            journalOffset,
            endSecond,
            listing,
            previous == null ? null : previous.newestVersion(),
            isJournalReplaced,
            previous == null ? null : findBaseline(previous.node()));
    Link root =
        source
            .markers()
            .appendNode(new MarkerNode(null, progress, List.of(), DependencyToken.EMPTY, 0));
    VersionIndex index = new VersionIndex(listing.listedSecond(), endSecond);
    SnapshotListing objects =
        new SnapshotListing(source.bucket(), VersionListing.MAX_PAGE_SIZE, endSecond, index);
    BucketSnapshot snapshot =
        new BucketSnapshot(
            source.bucket(),
            objects,
            new HistoryComparison(source, progress),
            new UnreadableObjects(source, root, progress),
            S3Position.createPosition(names, root, progress).toMarker(0),
            generation);
    closeBuilder();
    snapshotBuilder = new MarkerBuilder(source, root, progress, index);
    snapshotListing = objects;
    getBlobs().setSnapshot(snapshot);
    return snapshot;
  }

  @Override
  public boolean prepareProposal(Marker previous) throws IOException {
    return selectBuilder(getNode(previous)).includeBacklog();
  }

  @Override
  public List<Marker> placeMarkers(long firstEpoch, long lastEpoch, @Nullable Marker previous)
      throws IOException {
    if (lastEpoch < firstEpoch) {
      return List.of();
    }
    Link previousNode = getNode(previous);
    MarkerBuilder current = selectBuilder(previousNode);
    current.proposeMarker(previousNode, lastEpoch);
    return LongStream.rangeClosed(firstEpoch, lastEpoch)
        .mapToObj(epoch -> createMarker(current, epoch))
        .toList();
  }

  @Override
  public Set<Long> listStreamIds() {
    return Set.of(names.objectStreamId(), names.journalStreamId());
  }

  @Override
  public DependencyCursor openDependencyCursor(Marker start, Marker end) throws IOException {
    MarkerLog markers = getConnection().markers();
    Deque<Link> path = markers.findPath(getNode(start), getNode(end));
    return (maxBytes, sink) -> {
      for (int count = 0; count <= maxBytes / NODE_BYTES && !path.isEmpty(); count++) {
        MarkerNode node = markers.readNode(path.removeFirst());
        node.dependencies().dependencies().forEach(sink::acceptDependency);
        for (int index = 0; index < node.untrackedCount(); index++) {
          sink.acceptUntrackedWrite();
        }
      }
      return path.isEmpty();
    };
  }

  @Override
  public MarkerExtension extendMarker(Marker proposed, List<ExternalDependency> required)
      throws IOException {
    MarkerBuilder current = selectBuilder(getNode(proposed));
    MarkerBuilder.Omissions omissions = current.includeDependencies(required);
    return new MarkerExtension(
        createMarker(current, proposed.epoch()), omissions.missing(), omissions.unverifiable());
  }

  @Override
  public ItemListing extendToAllItems(Marker proposed) throws IOException {
    MarkerBuilder current = selectBuilder(getNode(proposed));
    boolean isComplete = current.includeAllItems(proposed.epoch());
    return new ItemListing(createMarker(current, proposed.epoch()), isComplete);
  }

  /** Ends the listing of the bucket. */
  @Override
  public void releaseWriterState() {
    closeBuilder();
    snapshotBuilder = null;
  }

  @Override
  public Marker readTail() throws IOException {
    if (builder == null) {
      // An agent that cannot reach the bucket must not replace the writer.
      var _ = getConnection().bucket().readStatus();
      if (warmUp == null) {
        warmUp = new CandidateWarmUp(getConnection());
      }
    }
    Duration maxAge = builder == null ? Duration.ZERO : MAX_WRITER_TAIL_AGE;
    return S3Position.createTail(getConnection().journal().readRecentEndOffset(maxAge)).toMarker(0);
  }

  @Override
  public int comparePositions(Position left, Position right) {
    return Long.compare(
        S3Position.decodePosition(left).journalOffset(),
        S3Position.decodePosition(right).journalOffset());
  }

  /**
   * The topics hold no application data, so their loss is a {@link SourceTrimmedException}. The
   * bucket is checked first, because the reseed that follows would accept its loss without a flag.
   */
  @Override
  public void verifyMarker(Marker marker) throws IOException {
    S3Position position = S3Position.fromMarker(marker);
    if (position.isTail()) {
      if (getConnection().journal().readEndOffset() < position.journalOffset()) {
        throw new SourceTrimmedException(
            "topic '" + names.getJournalTopic() + "' has lost records");
      }
      return;
    }
    if (position.newestVersion() != null) {
      getConnection().bucket().verifyVersion(position.newestVersion());
    }
    MarkerNode node = getConnection().markers().readNode(position.node());
    if (builder != null && builder.getProgress().generation() == node.progress().generation()) {
      builder.checkBucket();
    }
  }

  @Override
  public SourceCursor openCursor(@Nullable Marker marker) throws IOException {
    return new RecordCursor(getConnection(), getNode(marker));
  }

  /** The topics' retention and the bucket's lifecycle rules bound the backlog. */
  @Override
  public void retainFrom(Marker marker) {}

  @Override
  public boolean readBlob(UUID blobId, long offset, ByteBuffer destination) throws IOException {
    return getBlobs().readBlob(blobId, offset, destination);
  }

  @Override
  public boolean verifiesChunks(UUID blobId) throws IOException {
    return getBlobs().verifiesChunks(blobId);
  }

  @Override
  public List<UUID> listObsoleteBlobs(List<BlobObject> objects) throws IOException {
    return getBlobs().listObsoleteBlobs(objects);
  }

  @Override
  public List<Finding> inspectServer() throws IOException {
    getConnection().bucket().reloadCredentials();
    return S3Inspection.inspectServer(getConnection());
  }

  /**
   * Returns the result of the last finished inspection, and starts the next. Waiting for it would
   * delay the cuts by a timeout whenever any broker or endpoint is silent.
   */
  @Override
  public List<Finding> inspectConnectedServer() throws IOException {
    if (settingsInspection == null || !settingsInspection.isAlive()) {
      SourceConnection source = getConnection();
      settingsInspection =
          Thread.ofVirtual()
              .name("s3-inspection")
              .start(() -> settingsFindings = S3Inspection.inspectSettings(source));
    }
    return settingsFindings;
  }

  @Override
  public void close() {
    if (settingsInspection != null) {
      settingsInspection.interrupt();
    }
    closeBuilder();
    if (warmUp != null) {
      warmUp.close();
    }
    if (connection != null) {
      connection.close();
    }
  }

  SourceConnection getConnection() throws IOException {
    if (connection == null) {
      connection = SourceConnection.openConnection(config);
    }
    return connection;
  }

  /** An interrupted seeding has compared nothing, and passes its baseline on. */
  private @Nullable Link findBaseline(Link previous) throws IOException {
    try {
      MarkerNode node = getConnection().markers().readNode(previous);
      return node.parent() == null ? node.progress().baseline() : previous;
    } catch (SourceTrimmedException expired) {
      return null;
    }
  }

  private BlobStore getBlobs() throws IOException {
    if (blobs == null) {
      blobs = new BlobStore(getConnection());
    }
    return blobs;
  }

  private MarkerBuilder selectBuilder(Link node) throws IOException {
    if (builder != null && builder.canContinue(node)) {
      return builder;
    }
    closeBuilder();
    if (snapshotBuilder != null && snapshotBuilder.canContinue(node)) {
      if (snapshotListing != null && !snapshotListing.isFinished()) {
        throw new IOException("the snapshot of bucket '" + config.bucket() + "' is not read yet");
      }
      snapshotBuilder.includeUnreadableObjects();
      builder = snapshotBuilder;
      snapshotBuilder = null;
    } else {
      Progress progress = getConnection().markers().readNode(node).progress();
      VersionIndex index =
          new VersionIndex(progress.listing().listedSecond(), progress.maxSecond());
      MarkerBuilder created = new MarkerBuilder(getConnection(), node, progress, index);
      created.includeUnreadableObjects();
      builder = created;
    }
    return builder;
  }

  private void closeBuilder() {
    if (builder != null) {
      builder.close();
      builder = null;
    }
  }

  private Marker createMarker(MarkerBuilder builder, long epoch) {
    return S3Position.createPosition(names, builder.getTip(), builder.getProgress())
        .toMarker(epoch);
  }

  private Link getNode(@Nullable Marker marker) throws SourceTrimmedException {
    if (marker == null) {
      throw new SourceTrimmedException("no log reproduces bucket '" + config.bucket() + "'");
    }
    return S3Position.fromMarker(marker).node();
  }

  private static long awaitNextSecond(SourceConnection source) throws IOException {
    long startNanos = System.nanoTime();
    long firstSecond = source.readServerSecond();
    while (System.nanoTime() - startNanos < CLOCK_TICK_TIMEOUT.toNanos()) {
      LockSupport.parkNanos(CLOCK_POLL_INTERVAL.toNanos());
      long second = source.readServerSecond();
      if (second > firstSecond) {
        return second;
      }
    }
    throw new IOException("the Date header of the S3 server does not advance");
  }
}

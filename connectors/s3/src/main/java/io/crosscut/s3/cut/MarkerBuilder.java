package io.crosscut.s3.cut;

import io.crosscut.externalclient.DependencyAccumulator;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.s3.cut.BucketLister.Event;
import io.crosscut.s3.cut.BucketLister.PassCompleted;
import io.crosscut.s3.cut.BucketLister.VersionFound;
import io.crosscut.s3.log.MarkerNode;
import io.crosscut.s3.log.MarkerNode.Entry;
import io.crosscut.s3.log.MarkerNode.Link;
import io.crosscut.s3.log.MarkerNode.Listing;
import io.crosscut.s3.log.MarkerNode.Progress;
import io.crosscut.s3client.VersionReference;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Appends nodes to one path of the marker topic. Its {@code tip} is the newest marker of this
 * process. A marker from elsewhere needs a new builder, which starts with an empty cache.
 */
public final class MarkerBuilder implements AutoCloseable {
  /** Bounds the delay that listed versions add to one proposal. */
  private static final int MAX_EVENTS_PER_STEP = 200;

  /** With {@link MarkerNode#MAX_ENTRY_COUNT}, keeps a node below Kafka's default limit of 1 MB. */
  private static final int MAX_DEPENDENCY_BYTES_PER_NODE = 256 << 10;

  private static final Duration LISTING_CALL_DURATION = Duration.ofMillis(300);
  private static final Duration EVENT_POLL_INTERVAL = Duration.ofMillis(5);

  private final SourceConnection connection;
  private final Coverage coverage;

  /** From the last marker that the caller has continued, to the tip. */
  private final Deque<Link> path = new ArrayDeque<>();

  /** Taken from the lister, and kept until a node has them. */
  private final List<Event> pendingEvents = new ArrayList<>();

  private Progress progress;

  /** No result is returned before the tip has the journal up to here, also after a failure. */
  private long requiredJournalOffset;

  private @Nullable BucketLister lister;
  private long includedPassNumber;
  private long requestedPassNumber;
  private long requestedPassEpoch = -1;

  public MarkerBuilder(
      SourceConnection connection, Link start, Progress progress, Coverage coverage) {
    this.connection = connection;
    this.progress = progress;
    this.coverage = coverage;
    path.add(start);
    requiredJournalOffset = progress.journalOffset();
  }

  public Link getTip() {
    return path.getLast();
  }

  public Progress getProgress() {
    return progress;
  }

  /**
   * Returns whether the tip is {@code node} or descends from it. The tip is then a valid result for
   * a call on {@code node}: at worst it includes the work of a call that failed or was abandoned.
   */
  public boolean canContinue(Link node) {
    return path.contains(node) && (lister == null || !lister.hasCrashed());
  }

  /** Throws if the listing has found that the bucket has lost data or its versioning. */
  public void checkBucket() throws IOException {
    if (lister != null) {
      lister.checkBucket();
    }
  }

  /** Adds the whole journal, and some of what the listing has found (rule 25). */
  public void proposeMarker(Link previous, long epoch) throws IOException {
    while (!path.getFirst().equals(previous)) {
      path.removeFirst();
    }
    BucketLister activeLister = startLister(epoch);
    activeLister.checkBucket();
    includeJournal(connection.journal().readEndOffset(progress));
    includeEvents(activeLister);
  }

  /** Adds {@code required} (rule 26), and returns those that do not exist (rule 28). */
  public List<ExternalDependency> includeDependencies(List<ExternalDependency> required)
      throws IOException {
    List<ExternalDependency> missing = new ArrayList<>();
    List<ItemDependency> items = new ArrayList<>();
    long journalOffset = requiredJournalOffset;
    long endOffset = -1;
    for (ExternalDependency dependency : required) {
      if (dependency instanceof ItemDependency item
          && item.streamId() == connection.names().objectStreamId()) {
        items.add(item);
      } else if (dependency instanceof PositionDependency position
          && position.streamId() == connection.names().journalStreamId()) {
        if (position.position() > journalOffset && endOffset < 0) {
          endOffset = connection.journal().readEndOffset(progress);
        }
        if (position.position() > Math.max(journalOffset, endOffset)) {
          missing.add(position);
        } else {
          journalOffset = Math.max(journalOffset, position.position());
        }
      } else {
        missing.add(dependency);
      }
    }
    includeJournal(journalOffset);
    MarkerDraft draft = createDraft();
    for (ItemDependency item : items) {
      VersionReference.parseItemId(item.itemId())
          .ifPresent(reference -> draft.requireVersion(reference, false));
    }
    draft.resolveVersions(connection.bucket(), connection.journal(), requiredJournalOffset);
    items.stream().filter(item -> !draft.includesItem(item)).forEach(missing::add);
    commitDraft(draft, progress.journalOffset(), progress.listing());
    return missing;
  }

  /**
   * Returns whether the tip includes a listing that started after the first call for this epoch.
   */
  public boolean includeAllItems(long epoch) throws IOException {
    BucketLister activeLister = startLister(epoch);
    if (requestedPassEpoch != epoch) {
      requestedPassEpoch = epoch;
      requestedPassNumber = activeLister.requestPass();
    }
    includeJournal(requiredJournalOffset);
    long startNanos = System.nanoTime();
    while (includedPassNumber < requestedPassNumber
        && System.nanoTime() - startNanos < LISTING_CALL_DURATION.toNanos()) {
      activeLister.checkProgress();
      if (!includeEvents(activeLister)) {
        LockSupport.parkNanos(EVENT_POLL_INTERVAL.toNanos());
      }
    }
    return includedPassNumber >= requestedPassNumber;
  }

  @Override
  public void close() {
    if (lister != null) {
      lister.close();
    }
  }

  private BucketLister startLister(long epoch) {
    if (lister == null) {
      lister = new BucketLister(connection, coverage, getTip(), progress.listing(), epoch);
    }
    lister.recordEndedEpoch(epoch);
    return lister;
  }

  private void includeJournal(long endOffset) throws IOException {
    requiredJournalOffset = Math.max(requiredJournalOffset, endOffset);
    while (progress.journalOffset() < requiredJournalOffset) {
      MarkerDraft draft = createDraft();
      long offset =
          connection
              .journal()
              .readEntries(progress.journalOffset(), requiredJournalOffset, draft::addJournalEntry);
      draft.resolveVersions(connection.bucket(), connection.journal(), requiredJournalOffset);
      commitDraft(draft, offset, progress.listing());
    }
  }

  /** Returns whether there was any event. */
  private boolean includeEvents(BucketLister activeLister) throws IOException {
    activeLister.drainEvents(pendingEvents, MAX_EVENTS_PER_STEP - pendingEvents.size());
    if (pendingEvents.isEmpty()) {
      return false;
    }
    MarkerDraft draft = createDraft();
    PassCompleted pass = null;
    for (Event event : pendingEvents) {
      switch (event) {
        case VersionFound found -> draft.requireVersion(found.version().toReference(), false);
        case PassCompleted completed -> pass = completed;
      }
    }
    draft.resolveVersions(connection.bucket(), connection.journal(), requiredJournalOffset);
    commitDraft(
        draft, progress.journalOffset(), pass == null ? progress.listing() : pass.listing());
    pendingEvents.clear();
    if (pass != null) {
      coverage.index().advanceListedSecond(pass.listing().listedSecond());
      includedPassNumber = pass.passNumber();
      activeLister.confirmPass();
    }
    return true;
  }

  private MarkerDraft createDraft() {
    return new MarkerDraft(connection.names(), coverage);
  }

  /** Appends the draft's nodes. The tip and the index change only after all are acknowledged. */
  private void commitDraft(MarkerDraft draft, long journalOffset, Listing listing)
      throws IOException {
    long maxSecond =
        draft.getEntries().stream()
            .mapToLong(entry -> entry.version().modifiedSecond())
            .reduce(progress.maxSecond(), Math::max);
    Progress next =
        new Progress(
            progress.generation(), progress.journalId(), journalOffset, maxSecond, listing);
    if (draft.getEntries().isEmpty() && next.equals(progress)) {
      return;
    }
    List<List<Entry>> entryChunks =
        draft.getEntries().stream()
            .gather(Gatherers.windowFixed(MarkerNode.MAX_ENTRY_COUNT))
            .toList();
    List<DependencyToken> tokens = splitDependencies(draft.listDependencies(journalOffset));
    Link link = getTip();
    for (int index = 0; index < Math.max(entryChunks.size(), tokens.size()); index++) {
      link =
          connection
              .markers()
              .appendNode(
                  new MarkerNode(
                      link,
                      next,
                      index < entryChunks.size() ? entryChunks.get(index) : List.of(),
                      index < tokens.size() ? tokens.get(index) : DependencyToken.EMPTY,
                      index == 0 ? draft.getUntrackedCount() : 0));
    }
    draft.getEntries().forEach(entry -> coverage.index().addVersion(entry.version()));
    progress = next;
    path.add(link);
  }

  /** Returns at least one token. */
  private static List<DependencyToken> splitDependencies(List<ExternalDependency> dependencies) {
    List<DependencyToken> tokens = new ArrayList<>();
    DependencyAccumulator chunk = new DependencyAccumulator();
    for (ExternalDependency dependency : dependencies) {
      if (chunk.getMaxEncodedBytes() >= MAX_DEPENDENCY_BYTES_PER_NODE) {
        tokens.add(DependencyToken.createToken(chunk.listDependencies()));
        chunk = new DependencyAccumulator();
      }
      chunk.addDependency(dependency);
    }
    tokens.add(DependencyToken.createToken(chunk.listDependencies()));
    return tokens;
  }
}

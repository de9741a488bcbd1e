package io.crosscut.s3.cut;

import io.crosscut.externalclient.DependencyAccumulator;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.s3.bucket.Futures;
import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3.cut.BucketLister.Event;
import io.crosscut.s3.cut.BucketLister.PassCompleted;
import io.crosscut.s3.cut.BucketLister.VersionFound;
import io.crosscut.s3.log.MarkerNode;
import io.crosscut.s3.log.MarkerNode.Entry;
import io.crosscut.s3.log.MarkerNode.Link;
import io.crosscut.s3.log.MarkerNode.Progress;
import io.crosscut.s3client.VersionReference;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Appends nodes to one path of the marker topic. Its {@code tip} is the newest marker of this
 * process. A marker from elsewhere needs a new builder, which starts with an empty cache.
 */
public final class MarkerBuilder implements AutoCloseable {
  /** The required dependencies that the tip is not proven to include. */
  public record Omissions(
      List<ExternalDependency> missing, List<ExternalDependency> unverifiable) {}

  /** Equals the listing's default pace at ten proposals a second. */
  private static final int MAX_EVENTS_PER_STEP = 500;

  /** Bounds the duration of a step, and the work that a failed request discards. */
  private static final int MAX_VERSIONS_PER_DRAFT = 2000;

  /** Bounds the memory for the tokens of one draft. */
  private static final int MAX_JOURNAL_ENTRIES_PER_DRAFT = 2000;

  /** After a more recent proposal, the journal has no backlog. */
  private static final Duration MAX_PROPOSAL_AGE = Duration.ofSeconds(1);

  /** With {@link MarkerNode#MAX_ENTRY_COUNT}, keeps a node below Kafka's default limit of 1 MB. */
  private static final int MAX_DEPENDENCY_BYTES_PER_NODE = 256 << 10;

  private static final Duration LISTING_CALL_DURATION = Duration.ofMillis(300);
  private static final Duration EVENT_POLL_INTERVAL = Duration.ofMillis(5);

  private final SourceConnection connection;
  private final VersionIndex versionIndex;
  private final HiddenKeys hiddenKeys;
  private final UnversionedWrites unversionedWrites;

  /** From the last marker that the caller has continued, to the tip. */
  private final Deque<Link> path = new ArrayDeque<>();

  /** Taken from the lister, and kept until a node has them. */
  private final List<Event> pendingEvents = new ArrayList<>();

  private Progress progress;

  /** No result is returned before the tip has the journal up to here, also after a failure. */
  private long requiredJournalOffset;

  /** When the last successful proposal started. */
  private long proposedAtNanos = System.nanoTime() - MAX_PROPOSAL_AGE.toNanos();

  /** The length of the last backlog that {@link #includeBacklog} has found for this proposal. */
  private long backlogEntryCount = Long.MAX_VALUE;

  /** The newest version of the last result. */
  private @Nullable ObjectVersion verifiedVersion;

  /** The check of {@link #verifiedVersion} that runs while the last node is appended. */
  private @Nullable FutureTask<Boolean> verification;

  private @Nullable BucketLister lister;
  private @Nullable VersionPrefetcher prefetcher;

  /** Whether a position of a former journal has raised the tip since the last proposal. */
  private boolean hasIncludedFormerPosition;

  private long includedPassNumber;
  private long requestedPassNumber;
  private long requestedPassEpoch = -1;

  public MarkerBuilder(
      SourceConnection connection, Link start, Progress progress, VersionIndex versionIndex) {
    this.connection = connection;
    this.progress = progress;
    this.versionIndex = versionIndex;
    hiddenKeys = new HiddenKeys(connection.bucket());
    unversionedWrites = new UnversionedWrites(connection, versionIndex, start);
    verifiedVersion = progress.newestVersion();
    path.add(start);
    requiredJournalOffset = progress.journalOffset();
  }

  /** Call it before the first marker, and after the end of a snapshot that the tip is from. */
  public void includeUnreadableObjects() throws IOException {
    Link first = UnreadableObjects.findFirstNode(connection, getTip());
    if (!first.equals(getTip())) {
      path.add(first);
    }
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

  /**
   * Adds one draft of the journal. Returns whether the rest is short, or has stopped shrinking, so
   * that {@link #proposeMarker} should follow.
   */
  public boolean includeBacklog() throws IOException {
    checkBucket();
    boolean startsBacklog = progress.journalOffset() == requiredJournalOffset;
    if (startsBacklog) {
      if (System.nanoTime() - proposedAtNanos < MAX_PROPOSAL_AGE.toNanos()) {
        return true;
      }
      long endOffset = connection.journal().readEndOffset(progress);
      long entryCount = endOffset - progress.journalOffset();
      if (entryCount == 0 || entryCount >= backlogEntryCount) {
        return true;
      }
      backlogEntryCount = entryCount;
      requiredJournalOffset = endOffset;
    }
    MarkerDraft draft = createDraft();
    commitDraft(draft, readJournal(draft), null);
    return startsBacklog && progress.journalOffset() == requiredJournalOffset;
  }

  /** Adds the whole journal, and some of what the listing has found (rule 25). */
  public void proposeMarker(Link previous, long epoch) throws IOException {
    while (!path.getFirst().equals(previous)) {
      path.removeFirst();
    }
    BucketLister activeLister = startLister(epoch);
    activeLister.checkBucket();
    hasIncludedFormerPosition = false;
    long startNanos = System.nanoTime();
    includeEvents(activeLister, draftJournal(connection.journal().readEndOffset(progress)));
    verifyHistory();
    proposedAtNanos = startNanos;
    backlogEntryCount = Long.MAX_VALUE;
  }

  /** Adds {@code required} (rule 26), and returns those that do not exist (rule 28). */
  public Omissions includeDependencies(List<ExternalDependency> required) throws IOException {
    List<ExternalDependency> missing = new ArrayList<>();
    List<ExternalDependency> unverifiable = new ArrayList<>();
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
        if (position.position() <= Math.max(journalOffset, endOffset)) {
          journalOffset = Math.max(journalOffset, position.position());
        } else if (progress.isJournalReplaced()) {
          // The snapshot has the former journal's writes, but in a context its position absorbs
          // those of the present journal. Following the end in each round would never end.
          unverifiable.add(position);
          if (!hasIncludedFormerPosition) {
            journalOffset = Math.max(journalOffset, endOffset);
            hasIncludedFormerPosition = true;
          }
        } else {
          missing.add(position);
        }
      } else {
        missing.add(dependency);
      }
    }
    MarkerDraft draft = draftJournal(journalOffset);
    for (ItemDependency item : items) {
      VersionReference.parseItemId(item.itemId())
          .ifPresent(reference -> draft.requireVersion(reference, false));
    }
    commitDraft(draft, requiredJournalOffset, null);
    items.stream().filter(item -> !draft.includesItem(item)).forEach(missing::add);
    if (!Objects.equals(verifiedVersion, progress.newestVersion())) {
      verifyHistory();
    }
    return new Omissions(missing, unverifiable);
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
    commitDraft(draftJournal(requiredJournalOffset), requiredJournalOffset, null);
    long startNanos = System.nanoTime();
    while (includedPassNumber < requestedPassNumber
        && System.nanoTime() - startNanos < LISTING_CALL_DURATION.toNanos()) {
      activeLister.checkProgress();
      includeEvents(activeLister, createDraft());
      if (pendingEvents.isEmpty() && includedPassNumber < requestedPassNumber) {
        LockSupport.parkNanos(EVENT_POLL_INTERVAL.toNanos());
      }
    }
    verifyHistory();
    return includedPassNumber >= requestedPassNumber;
  }

  @Override
  public void close() {
    if (lister != null) {
      lister.close();
    }
    if (prefetcher != null) {
      prefetcher.close();
    }
  }

  /**
   * Detects a server that has returned with an old disk (rule 12). It follows the reading of new
   * versions, because one from after the loss would otherwise replace {@link #verifiedVersion}.
   */
  private void verifyHistory() throws IOException {
    FutureTask<Boolean> check = verification == null ? createVerification() : verification;
    verification = null;
    check.run();
    var _ = Futures.awaitResult(check);
    verifiedVersion = progress.newestVersion();
  }

  private FutureTask<Boolean> createVerification() {
    ObjectVersion version = verifiedVersion;
    return new FutureTask<>(
        () -> {
          if (version != null) {
            connection.bucket().verifyVersion(version);
          }
          return true;
        });
  }

  private BucketLister startLister(long epoch) {
    BucketLister activeLister = createLister();
    activeLister.recordEndedEpoch(epoch);
    return activeLister;
  }

  /** Its thread first loads the index, which every draft needs. */
  private BucketLister createLister() {
    if (lister == null) {
      lister =
          new BucketLister(
              connection, versionIndex, unversionedWrites, getTip(), progress.listing());
    }
    return lister;
  }

  /**
   * Includes the journal up to {@code endOffset}, except for its last draft. That is in the result,
   * to which the caller can add versions, because each commit waits for Kafka's replicas. Each call
   * that can add versions starts with this.
   */
  private MarkerDraft draftJournal(long endOffset) throws IOException {
    verification = null;
    requiredJournalOffset = Math.max(requiredJournalOffset, endOffset);
    while (true) {
      MarkerDraft draft = createDraft();
      long offset = readJournal(draft);
      if (offset == requiredJournalOffset) {
        return draft;
      }
      commitDraft(draft, offset, null);
    }
  }

  /** Fills {@code draft} with the next required entries, and returns the offset after them. */
  private long readJournal(MarkerDraft draft) throws IOException {
    long startOffset = progress.journalOffset();
    return connection
        .journal()
        .readEntries(
            startOffset,
            requiredJournalOffset,
            (entry, nextOffset) -> {
              draft.addJournalEntry(entry);
              return draft.countRequirements() < MAX_VERSIONS_PER_DRAFT
                  && nextOffset - startOffset < MAX_JOURNAL_ENTRIES_PER_DRAFT;
            });
  }

  /**
   * Commits {@code draft}, which has the required journal, with the events of the previous call.
   * The versions of the next events are downloaded meanwhile, so that they delay no proposal.
   */
  private void includeEvents(BucketLister activeLister, MarkerDraft draft) throws IOException {
    PassCompleted pass = null;
    for (Event event : pendingEvents) {
      switch (event) {
        case VersionFound found -> draft.requireListedVersion(found.version());
        case PassCompleted completed -> pass = completed;
      }
    }
    commitDraft(draft, requiredJournalOffset, pass);
    pendingEvents.clear();
    if (pass != null) {
      versionIndex.advanceListedSecond(pass.listing().listedSecond());
      hiddenKeys.clearCache();
      includedPassNumber = pass.passNumber();
      activeLister.confirmPass();
    }
    activeLister.drainEvents(pendingEvents, MAX_EVENTS_PER_STEP);
    for (Event event : pendingEvents) {
      if (event instanceof VersionFound found) {
        startPrefetcher().prefetchVersion(found.version().toReference(), false);
      }
    }
  }

  private MarkerDraft createDraft() {
    var _ = createLister();
    return new MarkerDraft(
        connection.names(), versionIndex, hiddenKeys, unversionedWrites, startPrefetcher());
  }

  private VersionPrefetcher startPrefetcher() {
    if (prefetcher == null) {
      prefetcher = new VersionPrefetcher(connection, versionIndex);
    }
    return prefetcher;
  }

  /**
   * Resolves the draft, and appends its nodes. The tip and the index change only after all are
   * acknowledged.
   */
  private void commitDraft(MarkerDraft draft, long journalOffset, @Nullable PassCompleted pass)
      throws IOException {
    draft.resolveVersions(
        connection.bucket(),
        connection.journal(),
        journalOffset,
        requiredJournalOffset,
        progress.newestVersion() == null ? 0 : progress.newestVersion().modifiedSecond());
    long maxSecond =
        draft.getEntries().stream()
            .mapToLong(entry -> entry.version().modifiedSecond())
            .reduce(progress.maxSecond(), Math::max);
    ObjectVersion newestVersion = pass == null ? null : pass.newestVersion();
    if (progress.newestVersion() != null) {
      newestVersion = ObjectVersion.selectNewer(newestVersion, progress.newestVersion());
    }
    for (Entry entry : draft.getEntries()) {
      if (draft.provesHistory(entry)) {
        newestVersion = ObjectVersion.selectNewer(newestVersion, entry.version());
      }
    }
    Progress next =
        new Progress(
            progress.generation(),
            progress.journalId(),
            journalOffset,
            maxSecond,
            pass == null ? progress.listing() : pass.listing(),
            newestVersion,
            progress.isJournalReplaced(),
            /* baseline= */ null);
    if (draft.getEntries().isEmpty() && next.equals(progress)) {
      return;
    }
    List<List<Entry>> entryChunks =
        draft.getEntries().stream()
            .gather(Gatherers.windowFixed(MarkerNode.MAX_ENTRY_COUNT))
            .toList();
    List<DependencyToken> tokens = splitDependencies(draft.listDependencies(journalOffset));
    verification = createVerification();
    Thread.startVirtualThread(verification);
    List<Function<Link, MarkerNode>> factories = new ArrayList<>();
    for (int index = 0; index < Math.max(entryChunks.size(), tokens.size()); index++) {
      List<Entry> entries = index < entryChunks.size() ? entryChunks.get(index) : List.of();
      DependencyToken token = index < tokens.size() ? tokens.get(index) : DependencyToken.EMPTY;
      int untrackedCount = index == 0 ? draft.getUntrackedCount() : 0;
      factories.add(parent -> new MarkerNode(parent, next, entries, token, untrackedCount));
    }
    Link link = connection.markers().appendPath(getTip(), factories);
    Map<String, Set<String>> versionIdsByKey = new HashMap<>();
    for (Entry entry : draft.getEntries()) {
      ObjectVersion version = entry.version();
      versionIndex.addVersion(version);
      versionIdsByKey.computeIfAbsent(version.key(), _ -> new HashSet<>()).add(version.versionId());
      if (entry.isSuperseded()) {
        connection.values().discardValue(version);
      }
    }
    versionIdsByKey.forEach(startPrefetcher()::discardLookups);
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

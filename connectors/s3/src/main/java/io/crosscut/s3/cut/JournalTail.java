package io.crosscut.s3.cut;

import io.crosscut.externalclient.DependencyToken;
import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3client.JournalEntry;
import io.crosscut.s3client.JournalEntry.Kind;
import io.crosscut.s3client.VersionReference;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * What the journal after a marker states about some versions. An intent is open until the journal
 * has its result, and only an open one can be that of a version without an entry. See
 * journal/kb1006-s3-untracked-versions.md.
 */
final class JournalTail {
  /** A client journals a result within milliseconds, or has failed. */
  private static final Duration RESULT_TIMEOUT = Duration.ofMillis(200);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  /** A write's entry follows a read of its version by milliseconds. This is 2 s of the peak. */
  static final int MAX_BACKLOG_LOOKAHEAD = 8000;

  interface EntryReader {
    /** Passes the entries since the last call to {@code consumer}, up to the journal's end. */
    void readEntries(Consumer<JournalEntry> consumer) throws IOException;
  }

  interface RangeReader {
    /** Passes the entries from {@code startOffset} to {@code endOffset} to {@code consumer}. */
    void readRange(long startOffset, long endOffset, Consumer<JournalEntry> consumer)
        throws IOException;
  }

  interface EndReader {
    long readEndOffset() throws IOException;
  }

  interface VersionClassifier {
    /** Returns whether the version has no token of its own, so that its write had an intent. */
    boolean needsIntent(String key, String versionId) throws IOException;
  }

  private static final class KeyEntries {
    final List<DependencyToken> intentTokens = new ArrayList<>();
    final Map<String, DependencyToken> tokensByVersionId = new HashMap<>();

    /** In journal order: empty for an intent, and otherwise the id of a written version. */
    final Deque<Optional<String>> unmatchedEntries = new ArrayDeque<>();

    int openIntentCount;
  }

  private final EntryReader reader;
  private final VersionClassifier classifier;
  private final Map<String, KeyEntries> entriesByKey = new HashMap<>();

  /**
   * Reads up to the journal's end. An intent is acknowledged before its write starts, so those of
   * {@code versions} are below that end.
   */
  JournalTail(Collection<ObjectVersion> versions, EntryReader reader, VersionClassifier classifier)
      throws IOException {
    this.reader = reader;
    this.classifier = classifier;
    versions.forEach(version -> entriesByKey.put(version.key(), new KeyEntries()));
    reader.readEntries(entry -> addEntry(entry, true));
  }

  /**
   * Returns a reader of the entries from {@code draftEndOffset} on. It skips the distant part of a
   * backlog, because each of its drafts would read that again. The marker includes those entries
   * anyway, so their absence can only change the count of untracked writes.
   */
  static EntryReader createReader(
      long draftEndOffset, long backlogEndOffset, RangeReader ranges, EndReader end) {
    AtomicLong nextOffset = new AtomicLong(draftEndOffset);
    return consumer -> {
      long lookaheadEndOffset = nextOffset.get() + MAX_BACKLOG_LOOKAHEAD;
      if (lookaheadEndOffset < backlogEndOffset) {
        ranges.readRange(nextOffset.get(), lookaheadEndOffset, consumer);
        nextOffset.set(backlogEndOffset);
      }
      long endOffset = end.readEndOffset();
      ranges.readRange(nextOffset.get(), endOffset, consumer);
      nextOffset.set(endOffset);
    };
  }

  Optional<DependencyToken> findWriteToken(ObjectVersion version) {
    return Optional.ofNullable(getEntries(version).tokensByVersionId.get(version.versionId()));
  }

  /** Returns the tokens of the intents that can have preceded {@code version}. */
  List<DependencyToken> listIntentTokens(ObjectVersion version) {
    return getEntries(version).intentTokens;
  }

  /**
   * Reads on until each of {@code versions} has an entry, or its key has no open intent. Returns
   * the others after the timeout.
   */
  List<ObjectVersion> awaitResults(List<ObjectVersion> versions) throws IOException {
    List<ObjectVersion> undecidedVersions = selectUndecided(versions);
    long startNanos = System.nanoTime();
    for (long elapsedNanos = 0;
        !undecidedVersions.isEmpty() && elapsedNanos < RESULT_TIMEOUT.toNanos();
        elapsedNanos = System.nanoTime() - startNanos) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      reader.readEntries(entry -> addEntry(entry, false));
      undecidedVersions = selectUndecided(undecidedVersions);
    }
    return undecidedVersions;
  }

  private List<ObjectVersion> selectUndecided(List<ObjectVersion> versions) throws IOException {
    List<ObjectVersion> undecidedVersions = new ArrayList<>();
    for (ObjectVersion version : versions) {
      if (findWriteToken(version).isEmpty()
          && !listIntentTokens(version).isEmpty()
          && hasOpenIntent(version)) {
        undecidedVersions.add(version);
      }
    }
    return undecidedVersions;
  }

  private boolean hasOpenIntent(ObjectVersion version) throws IOException {
    KeyEntries entries = getEntries(version);
    while (!entries.unmatchedEntries.isEmpty()) {
      Optional<String> versionId = entries.unmatchedEntries.removeFirst();
      if (versionId.isEmpty()) {
        entries.openIntentCount++;
      } else if (entries.openIntentCount > 0
          && classifier.needsIntent(version.key(), versionId.get())) {
        entries.openIntentCount--;
      }
    }
    return entries.openIntentCount > 0;
  }

  private void addEntry(JournalEntry entry, boolean canPrecedeVersions) {
    for (String item : entry.items()) {
      if (entry.kind() == Kind.INTENT) {
        KeyEntries entries = findEntries(item).orElse(null);
        if (entries != null) {
          entries.unmatchedEntries.add(Optional.empty());
          if (canPrecedeVersions) {
            entries.intentTokens.add(entry.token());
          }
        }
      } else if (entry.kind() == Kind.WRITE) {
        VersionReference.parseItemId(item).ifPresent(written -> addWrite(written, entry.token()));
      }
    }
  }

  private void addWrite(VersionReference written, DependencyToken token) {
    KeyEntries entries = findEntries(written.key()).orElse(null);
    // A producer without idempotence can repeat an entry.
    if (entries != null && entries.tokensByVersionId.put(written.versionId(), token) == null) {
      entries.unmatchedEntries.add(Optional.of(written.versionId()));
    }
  }

  /** Returns the entries of the stored key that a client can mean by {@code key}. */
  private Optional<KeyEntries> findEntries(String key) {
    return Stream.of(key, VersionReference.normalizeKey(key))
        .filter(entriesByKey::containsKey)
        .findFirst()
        .map(entriesByKey::get);
  }

  private KeyEntries getEntries(ObjectVersion version) {
    return findEntries(version.key()).orElseThrow();
  }
}

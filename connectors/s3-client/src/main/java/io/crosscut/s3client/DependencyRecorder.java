package io.crosscut.s3client;

import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.DependencyContext.PendingWrite;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.externalclient.WriteDestination;
import io.crosscut.s3client.JournalEntry.Kind;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Applies rule 24 to the requests of one context on one bucket. */
record DependencyRecorder(BucketNames names, DependencyContext context, JournalPublisher journal) {
  /** More dependencies than this go to the journal, and the context keeps only that position. */
  private static final int MAX_DEPENDENCY_COUNT = 64;

  /** Returns the metadata of a single-request upload, with the context's token. */
  Map<String, String> addToken(String key, Map<String, String> metadata) {
    Map<String, String> result = addContextToken(key, metadata);
    if (result.containsKey(MetadataToken.METADATA_KEY)) {
      return result;
    }
    CompletableFuture<PositionDependency> intent = publishToken(Kind.INTENT, List.of(key));
    // What other threads have added to the context since the intent does not precede this upload.
    return journal.awaitAcknowledgement(intent)
        ? MetadataToken.addToken(
            names.bucket(),
            key,
            metadata,
            MetadataToken.addNonce(names, DependencyToken.createToken(List.of(intent.join()))))
        : result;
  }

  /** Returns {@code metadata} with the context's token, or without any if that does not fit. */
  Map<String, String> addContextToken(String key, Map<String, String> metadata) {
    return MetadataToken.addToken(
        names.bucket(), key, metadata, MetadataToken.addNonce(names, startWrite().getToken()));
  }

  /**
   * Journals the token of a write that cannot carry it, and returns whether that was acknowledged.
   */
  boolean recordIntent(List<String> keys) {
    return journal.awaitAcknowledgement(publishToken(Kind.INTENT, keys));
  }

  /** Journals acknowledged writes without waiting. Until then the context names the versions. */
  @SuppressWarnings("FutureReturnValueIgnored") // The agent's listing finds what is not journaled.
  void recordWrites(List<VersionReference> versions) {
    List<String> itemIds = formatItemIds(versions);
    if (itemIds.size() > MAX_DEPENDENCY_COUNT) {
      recordInJournal(Kind.WRITE, startWrite().getToken(), itemIds);
    } else if (!itemIds.isEmpty()) {
      addItems(itemIds);
      publishToken(Kind.WRITE, itemIds);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // After a failure the context keeps its items.
  void recordReads(List<VersionReference> versions) {
    List<String> itemIds = formatItemIds(versions);
    if (itemIds.size() > MAX_DEPENDENCY_COUNT) {
      recordInJournal(Kind.READ, DependencyToken.EMPTY, itemIds);
      return;
    }
    // A context that only reads would otherwise reach its size limit.
    int previousCount = context.getDependencyCount();
    addItems(itemIds);
    if (context.getDependencyCount() / MAX_DEPENDENCY_COUNT
        > previousCount / MAX_DEPENDENCY_COUNT) {
      publishToken(Kind.INTENT, List.of());
    }
  }

  private void recordInJournal(Kind kind, DependencyToken token, List<String> itemIds) {
    if (!journal.awaitAcknowledgement(
        publishEntries(kind, token, itemIds).thenAccept(context::addDependency))) {
      addItems(itemIds);
    }
  }

  /** Publishes the context's token, which the acknowledged position then replaces. */
  private CompletableFuture<PositionDependency> publishToken(Kind kind, List<String> items) {
    PendingWrite write = startWrite();
    return publishEntries(kind, write.getToken(), items)
        .thenApply(
            position -> {
              write.recordAcknowledgement(position);
              return position;
            });
  }

  /** Publishes as many entries as {@code items} need. The result is the highest position. */
  private CompletableFuture<PositionDependency> publishEntries(
      Kind kind, DependencyToken token, List<String> items) {
    int count = Math.min(items.size(), JournalEntry.MAX_ITEM_COUNT);
    CompletableFuture<PositionDependency> first =
        journal.publishEntry(names, new JournalEntry(kind, token, items.subList(0, count)));
    return count == items.size()
        ? first
        : first.thenCombine(
            publishEntries(kind, token, items.subList(count, items.size())),
            (left, right) -> left.position() > right.position() ? left : right);
  }

  /** The journal is read only if the bucket is backed up. */
  PendingWrite startWrite() {
    return context.startWrite(
        new WriteDestination(
            names.journalStreamId(),
            dependency ->
                dependency.streamId() == names.journalStreamId()
                    || dependency.streamId() == names.objectStreamId()));
  }

  private void addItems(List<String> itemIds) {
    itemIds.forEach(
        itemId ->
            context.addItem(new ItemDependency(names.objectStreamId(), itemId), this::storeItems));
  }

  private Optional<PositionDependency> storeItems(List<ItemDependency> items) {
    CompletableFuture<PositionDependency> position =
        publishEntries(Kind.INTENT, DependencyToken.createToken(items), List.of());
    return journal.awaitAcknowledgement(position) ? Optional.of(position.join()) : Optional.empty();
  }

  private static List<String> formatItemIds(List<VersionReference> versions) {
    return versions.stream()
        .filter(version -> !version.isDirectoryPlaceholder())
        .map(VersionReference::formatItemId)
        .toList();
  }
}

package io.crosscut.s3.cut;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.externalclient.DependencyAccumulator;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.s3.bucket.Bucket;
import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3.bucket.VersionListing;
import io.crosscut.s3.cut.KeyResolver.Request;
import io.crosscut.s3.cut.KeyResolver.Resolution;
import io.crosscut.s3.log.Journal;
import io.crosscut.s3.log.MarkerNode.Entry;
import io.crosscut.s3client.BucketNames;
import io.crosscut.s3client.JournalEntry;
import io.crosscut.s3client.JournalEntry.Kind;
import io.crosscut.s3client.MetadataToken;
import io.crosscut.s3client.VersionReference;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Collects what one step adds to a marker. It changes nothing, so a failed one is discarded. */
final class MarkerDraft {
  private static final int MAX_KEY_BYTES = 1024;

  /** After a takeover, adding this many versions again is faster than waiting for the index. */
  private static final int MAX_UNCERTAIN_COUNT = 64;

  private record VersionName(String key, String versionId) {}

  private record Requirement(
      VersionReference reference, boolean isJournaled, @Nullable ObjectVersion listedVersion) {}

  private final BucketNames names;
  private final VersionIndex versionIndex;
  private final HiddenKeys hiddenKeys;
  private final UnversionedWrites unversionedWrites;
  private final VersionPrefetcher prefetcher;

  /** Not yet compared with the cut. */
  private final List<Requirement> requirements = new ArrayList<>();

  /** Ordered by each key's last requirement. */
  private final SequencedMap<String, Request> requests = new LinkedHashMap<>();

  private final Set<VersionName> foundVersions = new HashSet<>();

  /** The keys of required versions that are in the cut if a listing has shown them. */
  private final Set<String> listedKeys = new HashSet<>();

  private final List<Entry> entries = new ArrayList<>();

  /** The delete markers that are not known to be above an object. */
  private final Set<ObjectVersion> redundantMarkers = new HashSet<>();

  private final DependencyAccumulator dependencies = new DependencyAccumulator();
  private int untrackedCount;

  /** Whether the server stores the required keys as {@link VersionReference#normalizeKey}. */
  private boolean normalizesKeys;

  MarkerDraft(
      BucketNames names,
      VersionIndex versionIndex,
      HiddenKeys hiddenKeys,
      UnversionedWrites unversionedWrites,
      VersionPrefetcher prefetcher) {
    this.unversionedWrites = unversionedWrites;
    this.prefetcher = prefetcher;
    this.names = names;
    this.versionIndex = versionIndex;
    this.hiddenKeys = hiddenKeys;
  }

  /** A journaled version that the bucket lacks stays a dependency, so that the cut is flagged. */
  void addJournalEntry(JournalEntry entry) {
    // A position in the journal precedes its entry, or is one of a former journal.
    entry.token().dependencies().stream()
        .filter(dependency -> dependency.streamId() != names.journalStreamId())
        .forEach(dependencies::addDependency);
    untrackedCount += entry.token().isComplete() ? 0 : 1;
    if (entry.kind() == Kind.INTENT) {
      return;
    }
    for (String itemId : entry.items()) {
      VersionReference reference = VersionReference.parseItemId(itemId).orElse(null);
      if (reference == null || itemId.getBytes(UTF_8).length > ItemDependency.MAX_ITEM_ID_BYTES) {
        untrackedCount++;
      } else {
        dependencies.addDependency(new ItemDependency(names.objectStreamId(), itemId));
        requireVersion(reference, entry.kind() == Kind.WRITE);
      }
    }
  }

  void requireVersion(VersionReference reference, boolean isJournaled) {
    if (reference.key().getBytes(UTF_8).length <= MAX_KEY_BYTES) {
      requirements.add(new Requirement(reference, isJournaled, null));
    }
  }

  void requireListedVersion(ObjectVersion version) {
    requirements.add(new Requirement(version.toReference(), false, version));
  }

  int countRequirements() {
    return requirements.size();
  }

  /** Turns the requirements into requests for the versions that the cut may lack. */
  private void createRequests(Bucket bucket) throws IOException {
    // A server that keeps leading slashes lists one, if any such version exists.
    normalizesKeys =
        requirements.stream().anyMatch(required -> required.reference().key().startsWith("/"))
            && VersionListing.findFirstVersion(bucket, "/").isEmpty();
    long[] seconds =
        requirements.stream()
            .map(Requirement::reference)
            .mapToLong(VersionReference::modifiedSecond)
            .filter(second -> !versionIndex.isListed(second) && versionIndex.mayInclude(second))
            .sorted()
            .toArray();
    if (seconds.length > MAX_UNCERTAIN_COUNT) {
      versionIndex.awaitLoaded(seconds[MAX_UNCERTAIN_COUNT]);
    }
    Set<String> unversionedKeys = new HashSet<>();
    for (Requirement required : requirements) {
      VersionReference reference = convertToStoredKey(required.reference());
      if (reference.versionId().equals(VersionReference.NULL_VERSION_ID)
          && !reference.isDirectoryPlaceholder()
          && (reference.modifiedSecond() == 0
              || !unversionedWrites.precedesSnapshot(reference.modifiedSecond()))) {
        unversionedKeys.add(reference.key());
      }
      createRequest(reference, required);
    }
    var _ =
        ParallelCalls.mapInParallel(
            List.copyOf(unversionedKeys),
            key -> {
              unversionedWrites.checkKey(key);
              return key;
            });
  }

  private VersionReference convertToStoredKey(VersionReference reference) {
    return normalizesKeys
        ? new VersionReference(
            VersionReference.normalizeKey(reference.key()),
            reference.versionId(),
            reference.modifiedSecond())
        : reference;
  }

  private void createRequest(VersionReference reference, Requirement required) {
    if (isCached(reference)) {
      return;
    }
    if (precedesListing(reference)) {
      listedKeys.add(reference.key());
      return;
    }
    Request request = requests.computeIfAbsent(reference.key(), Request::new);
    request.versionIds().add(reference.versionId());
    requests.putLast(reference.key(), request);
    if (required.isJournaled()) {
      request.journaledIds().add(reference.versionId());
    }
    if (required.listedVersion() != null) {
      request.listedVersions().put(reference.versionId(), required.listedVersion());
    }
  }

  /**
   * Finds the required versions in the bucket, and their tokens.
   *
   * @param journalOffset this draft ends here
   * @param markerEndOffset the marker will include the journal up to here, in further drafts
   * @param provenSecond the time of the cut's newest version that {@link #provesHistory}
   */
  void resolveVersions(
      Bucket bucket, Journal journal, long journalOffset, long markerEndOffset, long provenSecond)
      throws IOException {
    createRequests(bucket);
    removeHiddenKeys();
    Map<ObjectVersion, DependencyToken> metadataTokens = new HashMap<>();
    List<Request> requestList = List.copyOf(requests.values());
    List<Resolution> resolutions =
        new ArrayList<>(
            ParallelCalls.mapInParallel(
                requestList,
                request -> KeyResolver.resolveKey(bucket, prefetcher, versionIndex, request)));
    listFinalDeletion(bucket, requestList, resolutions, provenSecond);
    for (int index = 0; index < requestList.size(); index++) {
      Request request = requestList.get(index);
      Resolution resolution = resolutions.get(index);
      entries.addAll(resolution.entries());
      redundantMarkers.addAll(resolution.redundantMarkers());
      redundantMarkers.addAll(resolution.unlistedMarkers());
      for (ObjectVersion version : resolution.unreadableObjects()) {
        dependencies.addDependency(UnreadableObjects.reportObject(names, version));
      }
      metadataTokens.putAll(resolution.metadataTokens());
      request.versionIds().stream()
          .filter(versionId -> !resolution.missingIds().contains(versionId))
          .forEach(versionId -> foundVersions.add(new VersionName(request.key(), versionId)));
    }
    if (!metadataTokens.isEmpty()) {
      addUnjournaledTokens(bucket, metadataTokens, journal, journalOffset, markerEndOffset);
    }
  }

  /**
   * Resolves the last write again if it is a deletion of a new second. An old disk lacks that write
   * first, and only a listing shows whether its absence would prove a loss.
   */
  private void listFinalDeletion(
      Bucket bucket, List<Request> requestList, List<Resolution> resolutions, long provenSecond)
      throws IOException {
    for (int index = resolutions.size() - 1; index >= 0; index--) {
      Resolution resolution = resolutions.get(index);
      Entry state =
          resolution.entries().stream()
              .filter(entry -> !entry.isSuperseded())
              .findFirst()
              .orElse(null);
      if (state != null) {
        if (resolution.unlistedMarkers().contains(state.version())
            && state.version().modifiedSecond() > provenSecond) {
          Resolution listed =
              KeyResolver.resolveByListing(bucket, versionIndex, requestList.get(index));
          // The listing lacks a hidden key, and a delete marker that has just expired.
          if (listed.missingIds().isEmpty()) {
            resolutions.set(index, listed);
          }
        }
        return;
      }
    }
  }

  /** Returns whether the marker will include {@code item}, which is of the object stream. */
  boolean includesItem(ItemDependency item) {
    return VersionReference.parseItemId(item.itemId())
        .map(this::convertToStoredKey)
        .filter(
            reference ->
                foundVersions.contains(new VersionName(reference.key(), reference.versionId()))
                    || isCached(reference)
                    || (precedesListing(reference) && listedKeys.contains(reference.key())))
        .isPresent();
  }

  List<Entry> getEntries() {
    return entries;
  }

  /** Returns whether the later absence of {@code entry} would show a loss. */
  boolean provesHistory(Entry entry) {
    return !entry.isSuperseded() && !redundantMarkers.contains(entry.version());
  }

  int getUntrackedCount() {
    return untrackedCount;
  }

  /** Returns the dependencies, without those that a marker at {@code journalOffset} includes. */
  List<ExternalDependency> listDependencies(long journalOffset) {
    return dependencies.listDependencies().stream()
        .filter(
            dependency ->
                switch (dependency) {
                  case PositionDependency position ->
                      position.streamId() != names.journalStreamId()
                          || position.position() > journalOffset;
                  case ItemDependency item ->
                      item.streamId() != names.objectStreamId() || !includesItem(item);
                })
        .toList();
  }

  private boolean isCached(VersionReference reference) {
    return reference.isDirectoryPlaceholder() || versionIndex.containsVersion(reference);
  }

  /** A client that states a false time only harms its own write. */
  private boolean precedesListing(VersionReference reference) {
    return reference.modifiedSecond() > 0 && versionIndex.isListed(reference.modifiedSecond());
  }

  /** No listing has added a hidden key to the cut, so a dependency on it is missing. */
  private void removeHiddenKeys() throws IOException {
    List<String> keys = List.copyOf(listedKeys);
    List<Boolean> hiddenFlags = ParallelCalls.mapInParallel(keys, hiddenKeys::isHidden);
    for (int index = 0; index < keys.size(); index++) {
      if (hiddenFlags.get(index)) {
        listedKeys.remove(keys.get(index));
      }
    }
  }

  /**
   * Adds the tokens of versions that join the cut ahead of their journal entries. Of an intent,
   * only the token is taken: the journal before it would pull in newer versions.
   */
  private void addUnjournaledTokens(
      Bucket bucket,
      Map<ObjectVersion, DependencyToken> metadataTokens,
      Journal journal,
      long draftEndOffset,
      long markerEndOffset)
      throws IOException {
    JournalTail tail =
        new JournalTail(
            metadataTokens.keySet(),
            JournalTail.createReader(
                draftEndOffset,
                markerEndOffset,
                (startOffset, endOffset, consumer) -> {
                  var _ =
                      journal.readEntries(
                          startOffset,
                          endOffset,
                          (entry, _) -> {
                            consumer.accept(entry);
                            return true;
                          });
                },
                journal::readEndOffset),
            (key, versionId) ->
                bucket
                    .describeVersion(key, versionId)
                    .map(found -> MetadataToken.readToken(bucket.getName(), key, found.metadata()))
                    .filter(DependencyToken::isComplete)
                    .isEmpty());
    Set<ObjectVersion> tokenlessVersions = findTokenlessVersions(bucket, metadataTokens, tail);
    // After a takeover, an earlier marker can have the version, and its entry or its count.
    for (ObjectVersion version : tokenlessVersions) {
      versionIndex.awaitLoaded(version.modifiedSecond());
    }
    tokenlessVersions.removeIf(versionIndex::containsVersion);
    // The client of such a version's intent has failed, or is slow.
    Set<ObjectVersion> intendedVersions =
        Set.copyOf(tail.awaitResults(List.copyOf(tokenlessVersions)));
    metadataTokens.forEach(
        (version, metadataToken) -> {
          DependencyToken writeToken = tail.findWriteToken(version).orElse(null);
          if (writeToken != null) {
            addToken(writeToken);
            return;
          }
          List<DependencyToken> intents = tail.listIntentTokens(version);
          metadataToken.dependencies().forEach(dependencies::addDependency);
          intents.forEach(intent -> intent.dependencies().forEach(dependencies::addDependency));
          boolean isTracked =
              intendedVersions.contains(version)
                  ? intents.stream().allMatch(DependencyToken::isComplete)
                  : !tokenlessVersions.contains(version);
          untrackedCount += isTracked ? 0 : 1;
        });
  }

  /** Returns the versions that have neither a journal entry nor a complete token of their own. */
  private Set<ObjectVersion> findTokenlessVersions(
      Bucket bucket, Map<ObjectVersion, DependencyToken> metadataTokens, JournalTail tail)
      throws IOException {
    List<Map.Entry<ObjectVersion, DependencyToken>> unjournaled =
        metadataTokens.entrySet().stream()
            .filter(entry -> tail.findWriteToken(entry.getKey()).isEmpty())
            .toList();
    List<Boolean> tokenlessFlags =
        ParallelCalls.mapInParallel(
            unjournaled,
            entry ->
                !entry.getValue().isComplete()
                    || InheritedTokens.isInherited(
                        bucket, names, entry.getKey(), entry.getValue()));
    return IntStream.range(0, unjournaled.size())
        .filter(tokenlessFlags::get)
        .mapToObj(index -> unjournaled.get(index).getKey())
        .collect(Collectors.toCollection(HashSet::new));
  }

  private void addToken(DependencyToken token) {
    token.dependencies().forEach(dependencies::addDependency);
    untrackedCount += token.isComplete() ? 0 : 1;
  }
}

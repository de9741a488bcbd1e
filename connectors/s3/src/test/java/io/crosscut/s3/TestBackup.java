package io.crosscut.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.external.CutClosure.ItemListing;
import io.crosscut.connector.external.CutClosure.MarkerExtension;
import io.crosscut.connector.external.DependencyCursor;
import io.crosscut.connector.external.DependencySink;
import io.crosscut.connector.restore.StagedSource;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.MutationReader;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.s3.bucket.ObjectHeader;
import io.crosscut.s3.bucket.ObjectVersion;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;

/** Plays the coordinator, the agent and the standbys for one source, in memory. */
final class TestBackup implements MutationVisitor, DependencySink, StagedSource {
  private static final int CHUNK_BYTES = 1 << 20;

  /** Replace it to simulate a takeover. */
  S3Source source;

  Marker marker;

  /** The dependencies of the last cut's writes on other sources. */
  final Set<ExternalDependency> dependencies = new HashSet<>();

  final Set<ExternalDependency> missing = new HashSet<>();
  int untrackedCount;
  int recordCount;
  private final SortedMap<String, byte[]> values = new TreeMap<>(ObjectVersion::compareKeys);
  private final Map<String, BlobReference> blobsByKey = new HashMap<>();
  private final Map<UUID, byte[]> blobs = new HashMap<>();

  /** Seeds the source, and completes the first listing, as an agent does. */
  static TestBackup seedBucket(TestBucket bucket) throws IOException {
    TestBackup backup = new TestBackup();
    backup.source = bucket.openSource();
    try (SourceSnapshot snapshot = backup.source.openSnapshot()) {
      backup.readSnapshot(snapshot);
    }
    backup.cutAllItems();
    return backup;
  }

  /** Seeds the source again without accepting a loss, as an agent does automatically. */
  void reseedBucket() throws IOException {
    long epoch = marker.epoch();
    try (SourceSnapshot snapshot = source.openSuccessorSnapshot(marker)) {
      values.clear();
      blobsByKey.clear();
      readSnapshot(snapshot);
      marker = snapshot.getMarker(epoch + 1);
    }
    cutAllItems();
  }

  void readSnapshot(SourceSnapshot snapshot) throws IOException {
    marker = snapshot.getMarker(0);
    List<byte[]> records = new ArrayList<>();
    boolean isComplete = false;
    while (!isComplete) {
      isComplete =
          snapshot.readRecords(
              CHUNK_BYTES,
              (_, bytes, offset, length) ->
                  records.add(Arrays.copyOfRange(bytes, offset, offset + length)));
    }
    applyRecords(records);
  }

  Marker proposeMarker() throws IOException {
    return source.placeMarkers(marker.epoch() + 1, marker.epoch() + 1, marker).getFirst();
  }

  /** Saves a cut with the whole journal. */
  void cutJournal() throws IOException {
    saveCut(proposeMarker(), List.of());
  }

  /** Saves a cut whose proposal was read before the writes that {@code required} names. */
  void cutDependencies(List<? extends ExternalDependency> required) throws IOException {
    saveCut(new Marker(marker.epoch() + 1, marker.positions()), List.copyOf(required));
  }

  void cutAllItems() throws IOException {
    ItemListing listing = new ItemListing(proposeMarker(), false);
    while (!listing.isComplete()) {
      listing = source.extendToAllItems(listing.marker());
    }
    saveCut(listing.marker(), List.of());
  }

  /** Extends {@code proposed} until it is closed (rule 26), and applies its records. */
  void saveCut(Marker proposed, List<ExternalDependency> required) throws IOException {
    dependencies.clear();
    missing.clear();
    untrackedCount = 0;
    Marker scanned = marker;
    Marker closed = proposed;
    List<ExternalDependency> pending = required;
    do {
      MarkerExtension extension = source.extendMarker(closed, pending);
      missing.addAll(extension.missing());
      untrackedCount += extension.unverifiable().size();
      closed = extension.marker();
      DependencyCursor cursor = source.openDependencyCursor(scanned, closed);
      boolean isComplete = false;
      while (!isComplete) {
        isComplete = cursor.readDependencies(CHUNK_BYTES, this);
      }
      scanned = closed;
      pending =
          dependencies.stream()
              .filter(dependency -> source.listStreamIds().contains(dependency.streamId()))
              .toList();
      pending.forEach(dependencies::remove);
    } while (!pending.isEmpty());
    applyRecords(readRecords(source, marker, closed));
    marker = closed;
  }

  static List<byte[]> readRecords(S3Source source, Marker start, Marker end) throws IOException {
    List<byte[]> records = new ArrayList<>();
    SourceCursor cursor = source.openCursor(start);
    boolean isComplete = false;
    while (!isComplete) {
      isComplete =
          cursor.readToMarker(
              end,
              1000,
              (_, bytes, offset, length) ->
                  records.add(Arrays.copyOfRange(bytes, offset, offset + length)));
    }
    return records;
  }

  Map<String, String> getTexts() throws IOException {
    Map<String, String> texts = new TreeMap<>();
    for (Map.Entry<String, byte[]> entry : values.entrySet()) {
      InputStream value = new ByteArrayInputStream(entry.getValue());
      ObjectHeader.readHeader(value);
      texts.put(entry.getKey(), new String(value.readAllBytes(), UTF_8));
    }
    return texts;
  }

  Map<String, BlobReference> getBlobs() {
    return blobsByKey;
  }

  byte[] readBlob(BlobReference blob) throws IOException {
    byte[] bytes = new byte[(int) blob.size()];
    for (int offset = 0; offset < bytes.length; offset += CHUNK_BYTES) {
      int length = Math.min(CHUNK_BYTES, bytes.length - offset);
      assertThat(source.readBlob(blob.id(), offset, ByteBuffer.wrap(bytes, offset, length)))
          .isTrue();
    }
    assertThat(Hashes.createSha256().digest(bytes)).isEqualTo(blob.sha256());
    return bytes;
  }

  private void applyRecords(List<byte[]> records) throws IOException {
    recordCount = records.size();
    for (byte[] record : records) {
      MutationReader.visitMutations(record, 0, record.length, this);
    }
  }

  @Override
  public void put(ByteBuffer key, ByteBuffer value) {
    delete(key);
    byte[] bytes = new byte[value.remaining()];
    value.get(bytes);
    values.put(decodeKey(key), bytes);
  }

  @Override
  public void putBlob(ByteBuffer key, BlobReference blob) throws IOException {
    byte[] bytes = readBlob(blob);
    assertThat(blobs.put(blob.id(), bytes)).as("another record's blob with this id").isNull();
    values.put(decodeKey(key), bytes);
    blobsByKey.put(decodeKey(key), blob);
  }

  @Override
  public void delete(ByteBuffer key) {
    values.remove(decodeKey(key));
    blobsByKey.remove(decodeKey(key));
  }

  @Override
  public void append(long offset, ByteBuffer key, ByteBuffer value) {
    throw new AssertionError("a bucket has no sequence");
  }

  @Override
  public void trim(long startOffset) {
    throw new AssertionError("a bucket has no sequence");
  }

  @Override
  public void acceptDependency(ExternalDependency dependency) {
    dependencies.add(dependency);
  }

  @Override
  public void acceptUntrackedWrite() {
    untrackedCount++;
  }

  @Override
  public SourceTopology getTopology() {
    return new SourceTopology("objects", "s3", List.of("s3/objects"));
  }

  @Override
  public Optional<Instant> getCutEndTime() {
    return Optional.empty();
  }

  @Override
  public void scanStream(int streamIndex, MutationVisitor visitor) throws IOException {
    for (Map.Entry<String, byte[]> entry : values.entrySet()) {
      BlobReference blob = blobsByKey.get(entry.getKey());
      if (blob == null) {
        visitor.put(UTF_8.encode(entry.getKey()), ByteBuffer.wrap(entry.getValue()));
      } else {
        visitor.putBlob(UTF_8.encode(entry.getKey()), blob);
      }
    }
  }

  @Override
  public InputStream openBlob(BlobReference blob) {
    return new ByteArrayInputStream(blobs.get(blob.id()));
  }

  private static String decodeKey(ByteBuffer key) {
    return UTF_8.decode(key.duplicate()).toString();
  }
}

package io.crosscut.s3.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.connector.restore.StagedSource;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.codec.Json;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.s3.S3Config;
import io.crosscut.s3.bucket.Bucket;
import io.crosscut.s3.bucket.Bucket.RefusedException;
import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3.bucket.VersionListing;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Uploads a staged cut to an empty bucket. From before the first object until after the last, the
 * bucket has a marker object. It shows that the copy is partial, and which restore may resume it.
 */
public final class BucketLoader implements MutationVisitor {
  private static final String MARKER_KEY_PREFIX = ".crosscut-restore-incomplete-";
  private static final String STATE_FILE_NAME = "s3-load.json";
  private static final int CHECKPOINT_OBJECT_COUNT = 1000;

  /** A server can take long to assemble a multipart upload. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(1);

  /** The content of the state file. The first {@code uploadedCount} objects are in the bucket. */
  record LoadState(String location, String markerKey, long uploadedCount, boolean isComplete) {}

  private final StagedSource source;
  private final ObjectUploader uploader;
  private final Path stateFile;
  private final LoadState startState;
  private long objectCount;

  private BucketLoader(
      StagedSource source, ObjectUploader uploader, Path stateFile, LoadState startState) {
    this.source = source;
    this.uploader = uploader;
    this.stateFile = stateFile;
    this.startState = startState;
  }

  public static void validateDestination(
      S3Config destination, List<S3Config> production, Path stateDirectory) throws IOException {
    ProductionGuard.refuseProduction(destination, production);
    try (Bucket bucket = new Bucket(destination, destination.getRequestTimeout())) {
      var _ = bucket.readStatus();
      var _ = findStartState(bucket, destination, stateDirectory.resolve(STATE_FILE_NAME));
    } catch (RefusedException e) {
      throw new UsageException(
          e.getErrorCode().equals("NoSuchBucket")
              ? "the destination bucket '" + destination.bucket() + "' does not exist; create it"
              : e.getMessage() + "; check the destination's credentials and privileges");
    }
  }

  public static List<String> loadSource(
      StagedSource source, S3Config destination, Path stateDirectory) throws IOException {
    Path stateFile = stateDirectory.resolve(STATE_FILE_NAME);
    try (Bucket bucket = new Bucket(destination, REQUEST_TIMEOUT);
        ObjectUploader uploader = new ObjectUploader(bucket)) {
      LoadState state = findStartState(bucket, destination, stateFile);
      if (!state.isComplete()) {
        writeState(stateFile, state);
        claimBucket(bucket, state.markerKey());
        BucketLoader loader = new BucketLoader(source, uploader, stateFile, state);
        source.scanStream(0, loader);
        loader.writeCheckpoint(true);
      }
      List<String> warnings = new ArrayList<>(uploader.listWarnings());
      deleteMarkerObject(bucket, state.markerKey()).ifPresent(warnings::add);
      if (!bucket.readStatus().isVersioned()) {
        warnings.add(
            "enable the versioning of bucket '%s' before it is backed up"
                .formatted(bucket.getName()));
      }
      return warnings;
    }
  }

  @Override
  public void put(ByteBuffer key, ByteBuffer value) throws IOException {
    byte[] bytes = new byte[value.remaining()];
    value.duplicate().get(bytes);
    loadObject(key, bytes.length, () -> new ByteArrayInputStream(bytes));
  }

  @Override
  public void putBlob(ByteBuffer key, BlobReference blob) throws IOException {
    loadObject(key, blob.size(), () -> source.openBlob(blob));
  }

  @Override
  public void delete(ByteBuffer key) throws IOException {
    throw new CorruptDataException("the staged state of a bucket has a deletion");
  }

  @Override
  public void append(long offset, ByteBuffer key, ByteBuffer value) throws IOException {
    throw new CorruptDataException("the staged state of a bucket has a sequence");
  }

  @Override
  public void trim(long startOffset) throws IOException {
    throw new CorruptDataException("the staged state of a bucket has a sequence");
  }

  private void loadObject(ByteBuffer key, long valueBytes, ObjectUploader.Value value)
      throws IOException {
    if (++objectCount <= startState.uploadedCount()) {
      return;
    }
    uploader.startUpload(UTF_8.decode(key.duplicate()).toString(), valueBytes, value);
    if (objectCount % CHECKPOINT_OBJECT_COUNT == 0) {
      writeCheckpoint(false);
    }
  }

  private void writeCheckpoint(boolean isComplete) throws IOException {
    // No checkpoint passes a refused object, so a repeated restore tries it again.
    if (uploader.awaitUploads()) {
      writeState(
          stateFile,
          new LoadState(startState.location(), startState.markerKey(), objectCount, isComplete));
    } else if (isComplete) {
      throw uploader.describeRefusals();
    }
  }

  /** Returns where to start, or throws if the bucket has anything that this restore did not put. */
  private static LoadState findStartState(Bucket bucket, S3Config destination, Path stateFile)
      throws IOException {
    String location = destination.endpoints() + "/" + destination.bucket();
    List<ObjectVersion> sample = listFirstVersions(bucket, "");
    if (sample.isEmpty()) {
      return new LoadState(location, MARKER_KEY_PREFIX + UUID.randomUUID(), 0, false);
    }
    if (Files.exists(stateFile)) {
      LoadState state = Json.MAPPER.readValue(Files.readAllBytes(stateFile), LoadState.class);
      if ((state.isComplete() && state.location().equals(location))
          || bucket.describeVersion(state.markerKey(), null).isPresent()) {
        return state;
      }
    }
    throw describeNonEmptyBucket(bucket, sample.getFirst());
  }

  /** Of two restores that claim a bucket at once, at least one sees the other's marker. */
  private static void claimBucket(Bucket bucket, String markerKey) throws IOException {
    bucket.callServer(
        "write '" + markerKey + "'",
        client ->
            client.putObject(
                request ->
                    request
                        .bucket(bucket.getName())
                        .key(markerKey)
                        // A bucket with a default retention requires a checksum.
                        .contentMD5(Md5Utils.md5AsBase64(new byte[0])),
                RequestBody.empty()));
    for (ObjectVersion marker : listFirstVersions(bucket, MARKER_KEY_PREFIX)) {
      if (!marker.key().equals(markerKey)) {
        throw describeNonEmptyBucket(bucket, marker);
      }
    }
  }

  /**
   * Deletes by version id, which leaves no delete marker. If a retention forbids that, a delete
   * marker hides the object, and the result is a warning.
   */
  private static Optional<String> deleteMarkerObject(Bucket bucket, String markerKey)
      throws IOException {
    try {
      // From the oldest, so that a refusal leaves the delete marker of an earlier attempt.
      for (ObjectVersion version : listFirstVersions(bucket, markerKey).reversed()) {
        deleteObject(bucket, markerKey, version.versionId());
      }
      return Optional.empty();
    } catch (RefusedException e) {
      if (bucket.describeVersion(markerKey, null).isPresent()) {
        deleteObject(bucket, markerKey, null);
      }
      return Optional.of(
          "the empty object '%s' is deleted, but remains as a noncurrent version: %s"
              .formatted(markerKey, e.getMessage()));
    }
  }

  private static void deleteObject(Bucket bucket, String key, @Nullable String versionId)
      throws IOException {
    bucket.callServer(
        "delete '" + key + "'",
        client ->
            client.deleteObject(
                request -> request.bucket(bucket.getName()).key(key).versionId(versionId)));
  }

  private static List<ObjectVersion> listFirstVersions(Bucket bucket, String prefix)
      throws IOException {
    VersionListing listing = new VersionListing(bucket, prefix, VersionListing.MAX_PAGE_SIZE);
    List<ObjectVersion> versions = new ArrayList<>();
    while (versions.isEmpty() && !listing.isFinished()) {
      versions.addAll(listing.readPage());
    }
    return versions;
  }

  private static void writeState(Path stateFile, LoadState state) throws IOException {
    AtomicFiles.replace(
        new SystemDisk(), stateFile, ByteBuffer.wrap(Json.MAPPER.writeValueAsBytes(state)));
  }

  private static UsageException describeNonEmptyBucket(Bucket bucket, ObjectVersion sample) {
    return new UsageException(
        "the destination bucket '%s' is not empty: it has %s; restore into a new bucket"
            .formatted(bucket.getName(), sample.describeVersion()));
  }
}

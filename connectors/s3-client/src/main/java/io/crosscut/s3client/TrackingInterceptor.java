package io.crosscut.s3client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.DependencyToken;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.SdkRequest;
import software.amazon.awssdk.core.SdkResponse;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CopyObjectRequest;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.DeleteObjectRequest;
import software.amazon.awssdk.services.s3.model.DeleteObjectsRequest;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.DeletedObject;
import software.amazon.awssdk.services.s3.model.GetObjectAttributesResponse;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.MetadataDirective;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Request;

/** Maps the SDK's requests and replies to a {@link DependencyRecorder}. For synchronous clients. */
final class TrackingInterceptor implements ExecutionInterceptor {
  /**
   * One call of the application.
   *
   * @param request as the server gets it, after the application's interceptors
   */
  private record Call(S3Request request, DependencyContext context) {
    Optional<String> findField(String name) {
      return request.getValueForField(name, String.class);
    }
  }

  private record CopySource(DependencyRecorder recorder, String key, @Nullable String versionId) {}

  private static final ExecutionAttribute<Call> CALL = new ExecutionAttribute<>("CrosscutCall");

  /** The reply before the application's interceptors, which can change its keys. */
  private static final ExecutionAttribute<SdkResponse> SERVER_REPLY =
      new ExecutionAttribute<>("CrosscutServerReply");

  private static final ExecutionAttribute<Boolean> IS_SOURCE_RECORDED =
      new ExecutionAttribute<>("CrosscutIsSourceRecorded");
  private static final String VERSION_HEADER = "x-amz-version-id";

  /** The SDK has encoded a copy's source bucket, key and version id before any interceptor runs. */
  private static final Pattern COPY_SOURCE =
      Pattern.compile("/?([^/]+)/([^?]+)(?:\\?versionId=(.*))?");

  /** The errors of one key of a batch deletion that do not depend on that key's state. */
  private static final Set<String> UNEVALUATED_ERROR_CODES =
      Set.of("AccessDenied", "InternalError", "SlowDown");

  private final Map<String, BucketNames> buckets;
  private final Supplier<DependencyContext> contexts;
  private final JournalPublisher journal;
  private final ListingTracker listings = new ListingTracker();
  private volatile @Nullable S3Client client;

  TrackingInterceptor(
      Map<String, BucketNames> buckets,
      Supplier<DependencyContext> contexts,
      JournalPublisher journal) {
    this.buckets = buckets;
    this.contexts = contexts;
    this.journal = journal;
  }

  void setClient(S3Client client) {
    this.client = client;
  }

  @Override
  public void beforeExecution(Context.BeforeExecution execution, ExecutionAttributes attributes) {
    if (attributes.getAttribute(VersionLookup.IS_LOOKUP) == null
        && execution.request() instanceof S3Request request) {
      attributes.putAttribute(CALL, new Call(request, contexts.get()));
    }
  }

  @Override
  public SdkRequest modifyRequest(Context.ModifyRequest execution, ExecutionAttributes attributes) {
    SdkRequest request = execution.request();
    Call call = attributes.getAttribute(CALL);
    if (call != null && request instanceof S3Request modified) {
      call = new Call(modified, call.context());
      attributes.putAttribute(CALL, call);
    }
    DependencyRecorder recorder = findRecorder(call);
    if (recorder == null) {
      return request;
    }
    if (request instanceof PutObjectRequest put) {
      return put.toBuilder().metadata(recorder.addToken(put.key(), put.metadata())).build();
    }
    if (request instanceof CreateMultipartUploadRequest upload) {
      // The token is incomplete, because the parts can depend on more than the start does.
      DependencyToken token =
          new DependencyToken(recorder.startWrite().getToken().dependencies(), false);
      return upload.toBuilder()
          .metadata(MetadataToken.addToken(upload.bucket(), upload.key(), upload.metadata(), token))
          .build();
    }
    if (request instanceof CopyObjectRequest copy) {
      request = pinCopySource(call, copy, attributes);
    }
    List<String> keys = listWrittenKeys(call);
    if (!keys.isEmpty()
        && !recorder.recordIntent(keys)
        && request instanceof CopyObjectRequest copy
        && copy.metadataDirective() == MetadataDirective.REPLACE) {
      // Without the journal, only a version's own metadata can have its token.
      return copy.toBuilder()
          .metadata(recorder.addContextToken(keys.get(0), copy.metadata()))
          .build();
    }
    if (request instanceof DeleteObjectsRequest batch && isQuiet(batch)) {
      // A quiet reply would name no delete markers.
      return batch.toBuilder().delete(batch.delete().toBuilder().quiet(false).build()).build();
    }
    return request;
  }

  /** Runs before a response transformer can pass an object's bytes to the application. */
  @Override
  public SdkResponse modifyResponse(
      Context.ModifyResponse execution, ExecutionAttributes attributes) {
    SdkResponse response = execution.response();
    attributes.putAttribute(SERVER_REPLY, response);
    Call call = attributes.getAttribute(CALL);
    DependencyRecorder recorder = findRecorder(call);
    if (recorder == null) {
      return response;
    }
    if (response instanceof GetObjectResponse object) {
      recordRead(call, recorder, object.versionId(), object.lastModified());
      return object.toBuilder().metadata(MetadataToken.removeToken(object.metadata())).build();
    }
    if (response instanceof HeadObjectResponse object) {
      recordRead(call, recorder, object.versionId(), object.lastModified());
      return object.toBuilder().metadata(MetadataToken.removeToken(object.metadata())).build();
    }
    if (response instanceof DeleteObjectsResponse result) {
      return isQuiet((DeleteObjectsRequest) call.request())
          ? result.toBuilder().deleted(List.of()).build()
          : result;
    }
    if (response instanceof GetObjectAttributesResponse object) {
      recordRead(call, recorder, object.versionId(), object.lastModified());
    }
    return response;
  }

  /** Runs after the connection was released, so a lookup cannot exhaust the pool. */
  @Override
  public void afterExecution(Context.AfterExecution execution, ExecutionAttributes attributes) {
    Call call = attributes.getAttribute(CALL);
    if (call == null) {
      return;
    }
    SdkResponse response = attributes.getAttribute(SERVER_REPLY);
    if (attributes.getAttribute(IS_SOURCE_RECORDED) == null) {
      recordCopySource(
          call, response.getValueForField("CopySourceVersionId", String.class).orElse(null));
    }
    DependencyRecorder recorder = findRecorder(call);
    if (recorder == null) {
      return;
    }
    VersionLookup lookup = createLookup(call, recorder);
    if (response instanceof ListObjectsV2Response page) {
      listings.recordPage(lookup, (ListObjectsV2Request) call.request(), page);
    } else if (response instanceof ListObjectsResponse page) {
      listings.recordPage(lookup, (ListObjectsRequest) call.request(), page);
    } else if (response instanceof ListObjectVersionsResponse page) {
      recorder.recordReads(VersionLookup.listReferences(page));
      lookup.recordCommonPrefixes(page);
    } else if (response instanceof DeleteObjectsResponse result) {
      recordDeletions(call, lookup, result);
    } else if (!(response instanceof GetObjectAttributesResponse)) {
      recordReply(call, lookup, execution.httpResponse().firstMatchingHeader(VERSION_HEADER));
    }
  }

  /** Records a successful reply that has at most a version id. */
  private static void recordReply(Call call, VersionLookup lookup, Optional<String> versionId) {
    switch (OperationKind.classifyRequest(call.request())) {
      case WRITE -> {
        for (String key : listWrittenKeys(call)) {
          versionId.ifPresentOrElse(
              id -> lookup.recorder().recordWrites(List.of(new VersionReference(key, id, 0))),
              () -> lookup.recordKey(key));
        }
      }
      case OTHER_ON_KEY -> {
        String key = call.findField("Key").orElseThrow();
        versionId
            .or(() -> call.findField("VersionId"))
            .ifPresentOrElse(id -> lookup.recordVersion(key, id), () -> lookup.recordKey(key));
      }
      case UNKNOWN -> call.context().recordOmission();
      case READ, LISTING, UPLOAD_STEP, SETTINGS -> {}
    }
  }

  @Override
  public void onExecutionFailure(
      Context.FailedExecution execution, ExecutionAttributes attributes) {
    Call call = attributes.getAttribute(CALL);
    SdkHttpResponse response = execution.httpResponse().orElse(null);
    if (call == null
        || response == null
        || !OperationKind.revealsReadObject(response.statusCode())) {
      return;
    }
    recordCopySource(call, null);
    DependencyRecorder recorder = findRecorder(call);
    Optional<String> key = call.findField("Key");
    OperationKind kind = OperationKind.classifyRequest(call.request());
    if (recorder == null || key.isEmpty() || !kind.revealsKey(response.statusCode())) {
      return;
    }
    // The 404 of a get or head names the delete marker. Without one, the key has no version.
    boolean isAbsentRead = kind == OperationKind.READ && response.statusCode() == 404;
    Optional<String> versionId = response.firstMatchingHeader(VERSION_HEADER);
    if (isAbsentRead && versionId.isPresent()) {
      recordRead(call, recorder, versionId.get(), null);
    } else if (!isAbsentRead || response.firstMatchingHeader("x-amz-delete-marker").isPresent()) {
      createLookup(call, recorder).recordKey(key.get());
    }
  }

  /** Returns the keys that get a new version or delete marker from {@code call}. */
  private static List<String> listWrittenKeys(Call call) {
    S3Request request = call.request();
    if (request instanceof DeleteObjectsRequest batch && batch.delete() != null) {
      return batch.delete().objects().stream()
          .filter(object -> object.versionId() == null)
          .map(ObjectIdentifier::key)
          .toList();
    }
    if (request instanceof CopyObjectRequest) {
      return call.findField("DestinationKey").or(() -> call.findField("Key")).stream().toList();
    }
    boolean isWrite =
        request instanceof PutObjectRequest
            || request instanceof CompleteMultipartUploadRequest
            || (request instanceof DeleteObjectRequest delete && delete.versionId() == null);
    return isWrite ? call.findField("Key").stream().toList() : List.of();
  }

  private static void recordRead(
      Call call,
      DependencyRecorder recorder,
      @Nullable String versionId,
      @Nullable Instant lastModified) {
    String key = call.findField("Key").orElseThrow();
    recorder.recordReads(List.of(VersionReference.createReference(key, versionId, lastModified)));
  }

  private static boolean isQuiet(DeleteObjectsRequest batch) {
    return batch.delete() != null && Boolean.TRUE.equals(batch.delete().quiet());
  }

  /** Looks up each key for which the reply names no delete marker. */
  private static void recordDeletions(
      Call call, VersionLookup lookup, DeleteObjectsResponse result) {
    Set<String> remainingKeys = new HashSet<>(listWrittenKeys(call));
    result.errors().stream()
        .filter(error -> UNEVALUATED_ERROR_CODES.contains(String.valueOf(error.code())))
        .forEach(error -> remainingKeys.remove(error.key()));
    List<VersionReference> markers = new ArrayList<>();
    for (DeletedObject deleted : result.deleted()) {
      if (deleted.versionId() == null
          && deleted.deleteMarkerVersionId() != null
          // MinIO's reply has the key without its leading slash.
          && (remainingKeys.remove(deleted.key()) || remainingKeys.remove("/" + deleted.key()))) {
        markers.add(new VersionReference(deleted.key(), deleted.deleteMarkerVersionId(), 0));
      }
    }
    lookup.recorder().recordWrites(markers);
    remainingKeys.forEach(lookup::recordKey);
  }

  /**
   * Makes {@code copy} name the version of its source, and records that version. The intent
   * precedes the copy, and would otherwise lack a version that is written between the two.
   */
  @SuppressWarnings("deprecation") // The SDK has replaced the source's own fields by copySource.
  private CopyObjectRequest pinCopySource(
      Call call, CopyObjectRequest copy, ExecutionAttributes attributes) {
    CopySource source = findCopySource(call);
    if (source == null) {
      return copy;
    }
    if (source.versionId() != null) {
      recordCopySource(call, source.versionId());
      attributes.putAttribute(IS_SOURCE_RECORDED, true);
      return copy;
    }
    Optional<String> versionId =
        createLookup(call, source.recorder()).recordNewestVersion(source.key());
    versionId.ifPresent(id -> attributes.putAttribute(IS_SOURCE_RECORDED, true));
    return versionId
        .map(id -> copy.copySource() + "?versionId=" + URLEncoder.encode(id, UTF_8))
        .map(pinned -> copy.toBuilder().copySource(pinned).build())
        .orElse(copy);
  }

  /** Records that {@code call}, if it is a copy, reads its source. */
  private void recordCopySource(Call call, @Nullable String copiedVersionId) {
    CopySource source = findCopySource(call);
    if (source != null && copiedVersionId == null) {
      createLookup(call, source.recorder()).recordKey(source.key());
    } else if (source != null && copiedVersionId != null) {
      createLookup(call, source.recorder()).recordVersion(source.key(), copiedVersionId);
    }
  }

  /** Returns null unless {@code call} copies from a bucket that is backed up. */
  private @Nullable CopySource findCopySource(Call call) {
    Matcher source = COPY_SOURCE.matcher(call.findField("CopySource").orElse(""));
    BucketNames names = source.matches() ? buckets.get(source.group(1)) : null;
    return names == null
        ? null
        : new CopySource(
            new DependencyRecorder(names, call.context(), journal),
            decodePath(source.group(2)),
            source.group(3) == null ? null : decodePath(source.group(3)));
  }

  /** In a path, a plus sign is not a space. */
  private static String decodePath(String encoded) {
    return URLDecoder.decode(encoded.replace("+", "%2B"), UTF_8);
  }

  /** Returns null for a lookup, and for a bucket that is not backed up. */
  private @Nullable DependencyRecorder findRecorder(@Nullable Call call) {
    if (call == null) {
      return null;
    }
    return call.findField("DestinationBucket")
        .or(() -> call.findField("Bucket"))
        .map(buckets::get)
        .map(names -> new DependencyRecorder(names, call.context(), journal))
        .orElse(null);
  }

  private VersionLookup createLookup(Call call, DependencyRecorder recorder) {
    return new VersionLookup(requireNonNull(client), call.request(), recorder);
  }
}

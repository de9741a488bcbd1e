package io.crosscut.s3client;

import java.util.Set;
import software.amazon.awssdk.services.s3.model.S3Request;

/** What the replies of an S3 operation can reveal about the objects of a bucket. */
enum OperationKind {
  /** Every reply names the version or the delete marker that it shows, or is a failed condition. */
  READ,
  /** Adds a version or a delete marker, or deletes one by its id. */
  WRITE,
  LISTING,
  /** Concerns an unfinished upload, which no cut has. Its absence can reveal the completion. */
  UPLOAD_STEP,
  /** Any other operation on a key. Each reply can reveal whether that key exists. */
  OTHER_ON_KEY,
  /** Concerns the bucket's settings, which no cut has. */
  SETTINGS,
  /** An operation of a later SDK that names no key, so that no lookup can follow it. */
  UNKNOWN;

  /** Not modified, not found, a delete marker, a conflict, a failed condition, a bad range. */
  private static final Set<Integer> REVEALING_STATUS_CODES = Set.of(304, 404, 405, 409, 412, 416);

  /** Unauthenticated, timed out and throttled: the server has not evaluated the request. */
  private static final Set<Integer> UNEVALUATED_STATUS_CODES = Set.of(401, 408, 429);

  static OperationKind classifyRequest(S3Request request) {
    String operation = request.getClass().getSimpleName().replace("Request", "");
    return switch (operation) {
      case "GetObject", "HeadObject" -> READ;
      case "PutObject", "CopyObject", "CompleteMultipartUpload", "DeleteObject", "DeleteObjects" ->
          WRITE;
      case "ListObjects", "ListObjectsV2", "ListObjectVersions" -> LISTING;
      case "CreateMultipartUpload",
          "UploadPart",
          "UploadPartCopy",
          "ListParts",
          "AbortMultipartUpload",
          "ListMultipartUploads" ->
          UPLOAD_STEP;
      case "GetObjectLockConfiguration", "PutObjectLockConfiguration", "CreateSession" -> SETTINGS;
      default -> {
        if (request.sdkFields().stream().anyMatch(field -> "Key".equals(field.memberName()))) {
          yield OTHER_ON_KEY;
        }
        boolean isOnBucket =
            operation.contains("Bucket") || operation.endsWith("PublicAccessBlock");
        yield isOnBucket ? SETTINGS : UNKNOWN;
      }
    };
  }

  /** Returns whether a failure with {@code statusCode} can depend on an object that is read. */
  static boolean revealsReadObject(int statusCode) {
    return statusCode == 304
        || (statusCode / 100 == 4 && !UNEVALUATED_STATUS_CODES.contains(statusCode));
  }

  /** Returns whether a failure with {@code statusCode} can depend on the request's own key. */
  boolean revealsKey(int statusCode) {
    return (this == WRITE || this == UPLOAD_STEP)
        ? REVEALING_STATUS_CODES.contains(statusCode)
        : revealsReadObject(statusCode);
  }
}

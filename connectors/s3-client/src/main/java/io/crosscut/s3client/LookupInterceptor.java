package io.crosscut.s3client;

import java.util.concurrent.atomic.AtomicReference;
import software.amazon.awssdk.core.SdkRequest;
import software.amazon.awssdk.core.SdkResponse;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.HeadObjectRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;

/**
 * Keeps the server's names in the requests and replies of a {@link VersionLookup}, which also pass
 * the application's interceptors. It must follow those, and so sees a reply before them.
 */
final class LookupInterceptor implements ExecutionInterceptor {
  /** Receives a listing's reply, with the keys as the server has encoded them. */
  static final ExecutionAttribute<AtomicReference<ListObjectVersionsResponse>> SERVER_PAGE =
      new ExecutionAttribute<>("CrosscutServerPage");

  private static final ExecutionAttribute<SdkRequest> ORIGINAL_REQUEST =
      new ExecutionAttribute<>("CrosscutOriginalLookup");

  @Override
  public void beforeExecution(Context.BeforeExecution execution, ExecutionAttributes attributes) {
    if (attributes.getAttribute(VersionLookup.IS_LOOKUP) != null) {
      attributes.putAttribute(ORIGINAL_REQUEST, execution.request());
    }
  }

  @Override
  public SdkRequest modifyRequest(Context.ModifyRequest execution, ExecutionAttributes attributes) {
    SdkRequest original = attributes.getAttribute(ORIGINAL_REQUEST);
    if (original instanceof HeadObjectRequest head
        && execution.request() instanceof HeadObjectRequest modified) {
      return modified.toBuilder().bucket(head.bucket()).key(head.key()).build();
    }
    if (original instanceof ListObjectVersionsRequest list
        && execution.request() instanceof ListObjectVersionsRequest modified) {
      return modified.toBuilder()
          .bucket(list.bucket())
          .prefix(list.prefix())
          .keyMarker(list.keyMarker())
          .build();
    }
    return execution.request();
  }

  @Override
  public SdkResponse modifyResponse(
      Context.ModifyResponse execution, ExecutionAttributes attributes) {
    AtomicReference<ListObjectVersionsResponse> holder = attributes.getAttribute(SERVER_PAGE);
    if (holder != null && execution.response() instanceof ListObjectVersionsResponse page) {
      holder.set(page);
    }
    return execution.response();
  }
}

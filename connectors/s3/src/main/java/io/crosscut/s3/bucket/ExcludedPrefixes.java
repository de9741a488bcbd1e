package io.crosscut.s3.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;

/**
 * Records the prefixes that MinIO excludes from versioning while its status is {@code Enabled}. The
 * SDK drops that extension from a reply to {@code GetBucketVersioning}.
 */
final class ExcludedPrefixes implements ExecutionInterceptor {
  /** The caller's list, which receives the prefixes. */
  static final ExecutionAttribute<List<String>> PREFIXES =
      new ExecutionAttribute<>("CrosscutExcludedPrefixes");

  private static final Pattern ELEMENT = Pattern.compile("<ExcludedPrefixes>\\s*<Prefix>([^<]*)");

  @Override
  public Optional<InputStream> modifyHttpResponseContent(
      Context.ModifyHttpResponse execution, ExecutionAttributes attributes) {
    List<String> prefixes = attributes.getAttribute(PREFIXES);
    if (prefixes == null || execution.responseBody().isEmpty()) {
      return execution.responseBody();
    }
    try (InputStream input = execution.responseBody().get()) {
      byte[] body = input.readAllBytes();
      ELEMENT
          .matcher(new String(body, UTF_8))
          .results()
          .forEach(element -> prefixes.add(element.group(1)));
      return Optional.of(new ByteArrayInputStream(body));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

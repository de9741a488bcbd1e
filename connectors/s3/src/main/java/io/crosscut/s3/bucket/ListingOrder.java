package io.crosscut.s3.bucket;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;

/**
 * Records the order of the elements in a reply to {@code ListObjectVersions}. The SDK splits them
 * into versions and delete markers, and their times cannot merge the two lists, because times tie.
 */
final class ListingOrder implements ExecutionInterceptor {
  /** The caller's list, which receives for each element whether it is a delete marker. */
  static final ExecutionAttribute<List<Boolean>> DELETE_MARKER_FLAGS =
      new ExecutionAttribute<>("CrosscutDeleteMarkerFlags");

  /** XML escapes the angle brackets of a key, so this matches only elements. */
  private static final Pattern ELEMENT = Pattern.compile("<(Version|DeleteMarker)[\\s>]");

  @Override
  public Optional<InputStream> modifyHttpResponseContent(
      Context.ModifyHttpResponse execution, ExecutionAttributes attributes) {
    List<Boolean> flags = attributes.getAttribute(DELETE_MARKER_FLAGS);
    if (flags == null || execution.responseBody().isEmpty()) {
      return execution.responseBody();
    }
    try (InputStream input = execution.responseBody().get()) {
      byte[] body = input.readAllBytes();
      // The SDK decompresses the body only after its interceptors.
      boolean isCompressed =
          execution
              .httpResponse()
              .firstMatchingHeader("Content-Encoding")
              .filter("gzip"::equals)
              .isPresent();
      ELEMENT
          .matcher(new String(isCompressed ? decompressBody(body) : body, ISO_8859_1))
          .results()
          .forEach(element -> flags.add(element.group(1).equals("DeleteMarker")));
      return Optional.of(new ByteArrayInputStream(body));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] decompressBody(byte[] body) throws IOException {
    try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(body))) {
      return input.readAllBytes();
    }
  }
}

package io.crosscut.s3.restore;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.s3.bucket.ObjectHeader;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;

/**
 * The stored headers of an object, as a request sends them.
 *
 * @param signedValues those that the SDK can sign and send
 * @param rawValues those with bytes outside ASCII
 */
record UploadHeaders(Map<String, String> signedValues, Map<String, String> rawValues) {
  static UploadHeaders splitHeader(ObjectHeader header) {
    Map<Boolean, Map<String, String>> valuesByIsAscii =
        header.values().entrySet().stream()
            .collect(
                Collectors.partitioningBy(
                    entry -> entry.getValue().chars().allMatch(character -> character < 0x80),
                    Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
    return new UploadHeaders(
        valuesByIsAscii.getOrDefault(true, Map.of()),
        valuesByIsAscii.getOrDefault(false, Map.of()));
  }

  /**
   * Returns these headers for a server that refuses unsigned metadata, as AWS does. Such metadata
   * becomes an encoded word of RFC 2047, which AWS decodes.
   */
  UploadHeaders encodeMetadata() {
    Map<String, String> signed = new HashMap<>(signedValues);
    Map<String, String> raw = new HashMap<>();
    rawValues.forEach(
        (name, value) -> {
          if (name.startsWith("x-amz-")) {
            signed.put(name, encodeWord(value));
          } else {
            raw.put(name, value);
          }
        });
    return new UploadHeaders(signed, raw);
  }

  AwsRequestOverrideConfiguration createOverrides() {
    AwsRequestOverrideConfiguration.Builder overrides = AwsRequestOverrideConfiguration.builder();
    signedValues.forEach(overrides::putHeader);
    return overrides.build();
  }

  private static String encodeWord(String value) {
    byte[] bytes = value.getBytes(ISO_8859_1);
    try {
      var _ = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes));
    } catch (CharacterCodingException latin1) {
      bytes = value.getBytes(UTF_8);
    }
    return "=?UTF-8?B?" + Base64.getEncoder().encodeToString(bytes) + "?=";
  }
}

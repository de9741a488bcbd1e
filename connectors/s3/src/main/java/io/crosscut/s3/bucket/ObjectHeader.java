package io.crosscut.s3.bucket;

import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.s3client.MetadataToken;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import software.amazon.awssdk.http.SdkHttpResponse;

/**
 * The HTTP headers that belong to an object version. In a backup, their encoding precedes the
 * object's content in one value. That is a stored format, which docs/reference/s3.md specifies.
 *
 * @param values by lowercase header name
 */
public record ObjectHeader(SortedMap<String, String> values) {
  public static final String METADATA_PREFIX = "x-amz-meta-";

  private static final int FORMAT_VERSION = 1;
  private static final Set<String> SYSTEM_HEADERS =
      Set.of(
          "cache-control",
          "content-disposition",
          "content-encoding",
          "content-language",
          "content-type",
          "expires",
          "x-amz-website-redirect-location");

  /** Omits the token, which names positions of servers that a restored copy does not have. */
  static ObjectHeader fromResponse(SdkHttpResponse response) {
    SortedMap<String, String> values = new TreeMap<>();
    for (Map.Entry<String, List<String>> header : response.headers().entrySet()) {
      String name = header.getKey().toLowerCase(Locale.ROOT);
      if (SYSTEM_HEADERS.contains(name) || name.startsWith(METADATA_PREFIX)) {
        values.put(name, String.join(",", header.getValue()));
      }
    }
    values.remove(METADATA_PREFIX + MetadataToken.METADATA_KEY);
    return new ObjectHeader(values);
  }

  /** Reads the result of {@link #encodeHeader}, and no byte after it. */
  public static ObjectHeader readHeader(InputStream value) throws IOException {
    DataInputStream input = new DataInputStream(value);
    int formatVersion = input.readUnsignedByte();
    if (formatVersion != FORMAT_VERSION) {
      throw new CorruptDataException(
          "an S3 object has format " + formatVersion + ", which needs a later release");
    }
    SortedMap<String, String> values = new TreeMap<>();
    for (int remaining = input.readUnsignedShort(); remaining > 0; remaining--) {
      values.put(input.readUTF(), input.readUTF());
    }
    return new ObjectHeader(values);
  }

  /** Returns the encoded header, followed by {@code contentBytes} bytes of {@code content}. */
  byte[] readValue(InputStream content, long contentBytes) throws IOException {
    byte[] header = encodeHeader();
    byte[] value = Arrays.copyOf(header, header.length + (int) contentBytes);
    int byteCount = content.readNBytes(value, header.length, (int) contentBytes);
    if (byteCount < contentBytes) {
      throw new EOFException("the reply ends after " + byteCount + " bytes of " + contentBytes);
    }
    return value;
  }

  public byte[] encodeHeader() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(bytes);
    output.writeByte(FORMAT_VERSION);
    output.writeShort(values.size());
    for (Map.Entry<String, String> header : values.entrySet()) {
      output.writeUTF(header.getKey());
      output.writeUTF(header.getValue());
    }
    return bytes.toByteArray();
  }
}

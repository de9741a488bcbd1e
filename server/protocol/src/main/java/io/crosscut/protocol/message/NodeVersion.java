package io.crosscut.protocol.message;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.OptionalInt;
import java.util.Properties;

/** The release that a process runs, and the range of protocol versions that it can use. */
public record NodeVersion(String release, int minProtocol, int maxProtocol) {
  public static final NodeVersion CURRENT = readResource();

  /** Returns the highest protocol version in both ranges, if they overlap. */
  public OptionalInt findCommonProtocol(NodeVersion other) {
    int highest = Math.min(maxProtocol, other.maxProtocol);
    return highest >= Math.max(minProtocol, other.minProtocol)
        ? OptionalInt.of(highest)
        : OptionalInt.empty();
  }

  @Override
  public String toString() {
    String range = minProtocol == maxProtocol ? "" : minProtocol + " to ";
    return release + " (protocol " + range + maxProtocol + ")";
  }

  private static NodeVersion readResource() {
    Properties properties = new Properties();
    try (InputStream input = NodeVersion.class.getResourceAsStream("version.properties")) {
      properties.load(input);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new NodeVersion(
        properties.getProperty("release"),
        Integer.parseInt(properties.getProperty("minProtocol")),
        Integer.parseInt(properties.getProperty("maxProtocol")));
  }
}

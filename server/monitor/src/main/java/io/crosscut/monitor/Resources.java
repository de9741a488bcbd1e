package io.crosscut.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;

/** Reads the files of this package from the class path. */
final class Resources {
  private Resources() {}

  static String readText(String name) throws IOException {
    try (InputStream input = requireNonNull(Resources.class.getResourceAsStream(name), name)) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }
}

package io.crosscut.standinclient;

import java.io.IOException;
import java.io.InputStream;

/** The content of an upload. */
@FunctionalInterface
public interface ContentSource {
  /** Opens the content at its first byte. Called again if a lost connection restarts the upload. */
  InputStream openStream() throws IOException;
}

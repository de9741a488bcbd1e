package io.crosscut.platform;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;

/** Closes resources in the reverse order of their addition, all of them even if one fails. */
public final class ResourceStack implements Closeable {
  private final Deque<Closeable> resources = new ArrayDeque<>();

  public synchronized <T extends Closeable> T add(T resource) {
    resources.push(resource);
    return resource;
  }

  @Override
  public synchronized void close() throws IOException {
    if (!resources.isEmpty()) {
      Closeable newest = resources.pop();
      try (ResourceStack _ = this) {
        newest.close();
      }
    }
  }
}

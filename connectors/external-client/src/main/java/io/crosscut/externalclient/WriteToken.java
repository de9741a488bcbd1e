package io.crosscut.externalclient;

import io.crosscut.externalclient.DependencyLog.Entry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The token of all writes that start between two changes of a context. It is sorted and encoded on
 * its first use, outside the context's lock. Thread-safe.
 */
final class WriteToken {
  private final long contextVersion;
  private final @Nullable Entry[] uncarried;
  private final List<@Nullable Entry[]> carried;
  private final List<ExternalDependency> times;
  private final @Nullable WriteDestination destination;
  private final boolean isComplete;

  // Two threads can both compute these, with equal results.
  private volatile @Nullable DependencyToken token;
  private volatile byte @Nullable [] encodedToken;

  /** The token omits those of {@code carried} that {@code destination} has stored itself. */
  WriteToken(
      long contextVersion,
      @Nullable Entry[] uncarried,
      List<@Nullable Entry[]> carried,
      List<ExternalDependency> times,
      @Nullable WriteDestination destination,
      boolean isComplete) {
    this.contextVersion = contextVersion;
    this.uncarried = uncarried;
    this.carried = carried;
    this.times = times;
    this.destination = destination;
    this.isComplete = isComplete;
  }

  long getContextVersion() {
    return contextVersion;
  }

  DependencyToken getToken() {
    DependencyToken result = token;
    if (result == null) {
      result = new DependencyToken(listDependencies(), isComplete);
      token = result;
    }
    return result;
  }

  byte[] getEncodedToken() {
    byte[] result = encodedToken;
    if (result == null) {
      result = getToken().encodeBytes();
      encodedToken = result;
    }
    return result;
  }

  private List<ExternalDependency> listDependencies() {
    List<ExternalDependency> dependencies = new ArrayList<>(uncarried.length);
    for (Entry entry : uncarried) {
      if (entry != null) {
        dependencies.add(entry.dependency);
      }
    }
    for (@Nullable Entry[] entries : carried) {
      for (Entry entry : entries) {
        if (entry != null && (destination == null || entry.destinationId != destination.id())) {
          dependencies.add(entry.dependency);
        }
      }
    }
    dependencies.addAll(times);
    return dependencies;
  }
}

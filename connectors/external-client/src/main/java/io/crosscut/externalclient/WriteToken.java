package io.crosscut.externalclient;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The token of all writes that start between two changes of a context. It is sorted and encoded on
 * its first use, outside the context's lock. Thread-safe.
 */
final class WriteToken {
  private final long contextVersion;
  private final List<ExternalDependency> dependencies;
  private final int uncarriedCount;
  private final boolean isComplete;

  // Two threads can both compute these, with equal results.
  private volatile @Nullable DependencyToken token;
  private volatile byte @Nullable [] encodedToken;

  /** Takes over {@code dependencies}, which starts with {@code uncarriedCount} uncarried ones. */
  WriteToken(
      long contextVersion,
      List<ExternalDependency> dependencies,
      int uncarriedCount,
      boolean isComplete) {
    this.contextVersion = contextVersion;
    this.dependencies = dependencies;
    this.uncarriedCount = uncarriedCount;
    this.isComplete = isComplete;
  }

  long getContextVersion() {
    return contextVersion;
  }

  /** Returns the dependencies in no order, and with those that another one implies. */
  List<ExternalDependency> getDependencies() {
    return dependencies;
  }

  List<ExternalDependency> getUncarriedDependencies() {
    return dependencies.subList(0, uncarriedCount);
  }

  DependencyToken getToken() {
    DependencyToken result = token;
    if (result == null) {
      result = new DependencyToken(dependencies, isComplete);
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
}

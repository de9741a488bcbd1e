package io.crosscut.connector.external;

import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.InvalidDependencyTokenException;

/** Receives what the writes of a {@link DependencyCursor} depend on. */
public interface DependencySink {
  /** Receives a dependency of a write, on any source, including its own. */
  void acceptDependency(ExternalDependency dependency);

  /** Counts a write without a complete and valid token (rule 22). */
  void acceptUntrackedWrite();

  default void acceptToken(DependencyToken token) {
    token.dependencies().forEach(this::acceptDependency);
    if (!token.isComplete()) {
      acceptUntrackedWrite();
    }
  }

  /** Receives the token that a write has stored. Any client can store a false one. */
  default void acceptEncodedToken(byte[] bytes) {
    try {
      acceptToken(DependencyToken.decodeBytes(bytes));
    } catch (InvalidDependencyTokenException e) {
      acceptUntrackedWrite();
    }
  }
}

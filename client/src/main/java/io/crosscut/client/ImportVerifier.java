package io.crosscut.client;

import java.util.List;

/**
 * Asks the services which imports are authentic. A context calls it only when its unverified
 * imports reach a limit. Implementations are thread-safe, and work on any thread.
 */
@FunctionalInterface
public interface ImportVerifier {
  /**
   * Returns an authentic timestamp with at least the epoch of each authentic element of {@code
   * imports}, and of each other authentic timestamp whose epoch is at most {@code maxOmittedEpoch}.
   * Blocks for a bounded time.
   *
   * @param maxOmittedEpoch bounds the imports that an imported token had no space for, or is 0
   * @throws UnverifiedImportException if the services that have answered do not suffice
   */
  HybridTimestamp verifyImports(List<HybridTimestamp> imports, long maxOmittedEpoch);
}

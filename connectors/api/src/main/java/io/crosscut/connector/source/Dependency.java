package io.crosscut.connector.source;

/**
 * Writes of {@code source} that a client had seen before it sent a write. The service that received
 * that write has verified the MAC of {@code proof}.
 *
 * @param connectionId the proofs with one value are of one history of {@code source}
 */
public record Dependency(String source, long connectionId, Proof proof) {}

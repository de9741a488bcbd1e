package io.crosscut.externalclient;

/** Something in an unmodified server that a client has seen, and that its later writes need. */
public sealed interface ExternalDependency permits PositionDependency, ItemDependency {
  /** Returns the stream's id from {@link StreamIds#computeStreamId}. */
  long streamId();
}

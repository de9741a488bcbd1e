package io.crosscut.standby.cut;

import io.crosscut.standby.store.DurableState;

/** The store in whose batches {@link KnownMetadata} and {@link CutSaver} persist their changes. */
public interface BatchedStore {
  /** Returns what is durable. */
  DurableState getDurableState();

  /** Ensures that another batch starts, even without a frame. */
  void requestBatch();
}

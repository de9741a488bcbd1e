package io.crosscut.externalclient;

import java.util.List;
import java.util.Optional;

/** A backed-up log that can store dependencies on items which no marker names. */
@FunctionalInterface
public interface ItemLog {
  /** Blocks until the log has {@code items}, and returns that position; empty after a failure. */
  Optional<PositionDependency> storeItems(List<ItemDependency> items);
}

package io.crosscut.connector.external;

import io.crosscut.connector.source.Marker;
import java.util.OptionalLong;

/**
 * A {@link io.crosscut.connector.Connector} whose service has no log of all writes, so that its
 * sources have two ages. A cut's own age holds for the items that tracked writes refer to. The age
 * for all items is that of an earlier cut.
 */
public interface ItemCoverage {
  /**
   * Returns the highest epoch {@code n} for which {@code marker} is proven to include every item
   * that was acknowledged before epoch {@code n + 1} opened; empty if nothing is proven yet. It
   * contacts no service.
   */
  OptionalLong getAllItemsEpoch(Marker marker);
}

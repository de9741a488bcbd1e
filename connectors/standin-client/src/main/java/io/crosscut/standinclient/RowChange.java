package io.crosscut.standinclient;

import org.jspecify.annotations.Nullable;

/**
 * One element of an atomic batch.
 *
 * @param value null to delete the row
 */
public record RowChange(String key, byte @Nullable [] value) {}

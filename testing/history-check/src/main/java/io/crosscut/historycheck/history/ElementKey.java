package io.crosscut.historycheck.history;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * Identifies a row, an object, a message or a consumer group's offset.
 *
 * @param kind as in the output of {@code crosscut dump}
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record ElementKey(String stream, String kind, String name) {
  public static final String VALUE = "value";
  public static final String MESSAGE = "message";
  public static final String GROUP_OFFSET = "group_offset";
  public static final String START_OFFSET = "start_offset";
}

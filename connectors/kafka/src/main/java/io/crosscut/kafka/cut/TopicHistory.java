package io.crosscut.kafka.cut;

import java.util.Collections;
import java.util.SortedMap;

/**
 * Tells the deletion of a topic from its loss, and remembers it across seedings. A topic that is
 * created again has the stream ids of the deleted one, so tokens can still name its offsets.
 *
 * @param metadataOffset an offset of the controller's log after the creation of the state's topics,
 *     and at most a few seconds before its last record; 0 if unknown
 */
public record TopicHistory(long metadataOffset, SortedMap<String, Deletion> deletionsByTopic) {
  public static final TopicHistory UNKNOWN = new TopicHistory(0, Collections.emptySortedMap());

  /**
   * The deletions of the topics with one name.
   *
   * @param beforeMs a Unix time after the last one
   * @param endOffset the highest end that a marker had of any of their partitions
   */
  public record Deletion(long beforeMs, long endOffset) {}
}

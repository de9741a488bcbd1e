package io.crosscut.kafka.cut;

/** A partition of a backed-up topic, or of the log of group offsets. */
public record PartitionId(String topic, int index) {
  public static final String OFFSETS_TOPIC = "__consumer_offsets";

  public boolean isOffsetsLog() {
    return topic.equals(OFFSETS_TOPIC);
  }

  @Override
  public String toString() {
    return topic + "-" + index;
  }
}

package io.crosscut.kafka.restore;

import io.crosscut.connector.restore.StagedSource;
import io.crosscut.kafka.cut.CutState;
import io.crosscut.kafka.cut.PartitionId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;

/** Reads a staged cut as a restore would write it, without a destination. */
public final class CutContents {
  private CutContents() {}

  /** Returns the committed values of all partitions of {@code topic}. */
  public static List<String> listValues(StagedSource source, String topic) throws IOException {
    StagedCut cut = new StagedCut(source);
    List<String> values = new ArrayList<>();
    List<CutState.Partition> partitions = cut.getState().partitions();
    for (int index = 0; index < partitions.size(); index++) {
      if (partitions.get(index).id().topic().equals(topic)) {
        cut.scanCommittedBatches(
            index, batch -> batch.visitRecords(record -> values.add(Utils.utf8(record.value()))));
      }
    }
    return values;
  }

  /** Returns the group's offset in partition 0 of {@code topic}, or -1. */
  public static long getGroupOffset(StagedSource source, String group, String topic)
      throws IOException {
    return new StagedCut(source)
        .getState().partitions().stream()
            .filter(partition -> partition.id().equals(new PartitionId(topic, 0)))
            .flatMap(partition -> Stream.ofNullable(partition.offsetsByGroup().get(group)))
            .mapToLong(CutState.GroupOffset::offset)
            .findFirst()
            .orElse(-1);
  }
}

package io.crosscut.standby.compaction;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.ReplicationProtocol.SequenceEnd;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The complete layers that other nodes have recently reported. */
public final class PeerLayers {
  /** A peer's pause does not abandon the fetch of its layers. */
  private static final long REPORT_LIFETIME_NANOS = SECONDS.toNanos(10);

  private record Report(List<SequenceEnd> sequences, long receivedAtNanos) {}

  private final Map<String, Report> reportsByNode = new HashMap<>();

  public void addReport(String node, List<SequenceEnd> sequences, long nowNanos) {
    reportsByNode.put(node, new Report(sequences, nowNanos));
  }

  /** Returns the size of each layer, by generation. */
  public Map<SequenceId, Map<SequenceId, Long>> listLayers(long nowNanos) {
    reportsByNode
        .values()
        .removeIf(report -> nowNanos - report.receivedAtNanos() >= REPORT_LIFETIME_NANOS);
    Map<SequenceId, Map<SequenceId, Long>> layers = new HashMap<>();
    for (Report report : reportsByNode.values()) {
      for (SequenceEnd end : report.sequences()) {
        if (end.sequence().isBase() && end.completeBytes() > 0) {
          layers
              .computeIfAbsent(end.sequence().getDeltas(), _ -> new HashMap<>())
              .merge(end.sequence(), end.completeBytes(), Math::max);
        }
      }
    }
    return layers;
  }
}

package io.crosscut.standby.replication;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.crosscut.protocol.message.ReplicationProtocol.SequenceEnd;
import java.util.List;
import java.util.stream.Stream;

/** Bounds the traffic of listing layers to one peer, which gets a node's state after each batch. */
final class LayerReports {
  private static final long INTERVAL_NANOS_PER_LAYER = MICROSECONDS.toNanos(200);

  private boolean hasSent;
  private long sentAtNanos;
  private List<SequenceEnd> receivedLayers = List.of();

  /** Returns whether the next state is to list this node's {@code layerCount} layers. */
  boolean tryStartReport(int layerCount, long nowNanos) {
    if (hasSent && nowNanos - sentAtNanos < layerCount * INTERVAL_NANOS_PER_LAYER) {
      return false;
    }
    hasSent = true;
    sentAtNanos = nowNanos;
    return true;
  }

  /** Returns the received {@code sequences}, with the last received layers if they are omitted. */
  List<SequenceEnd> completeReport(List<SequenceEnd> sequences, boolean omitsLayers) {
    if (omitsLayers) {
      return Stream.concat(receivedLayers.stream(), sequences.stream()).toList();
    }
    receivedLayers = sequences.stream().filter(end -> end.sequence().isBase()).toList();
    return sequences;
  }
}

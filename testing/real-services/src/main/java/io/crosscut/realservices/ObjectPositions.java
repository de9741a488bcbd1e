package io.crosscut.realservices;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.bench.workload.client.Acknowledgement;
import io.crosscut.bench.workload.history.History;
import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3.log.MarkerNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Gives the writes of objects their positions. A bucket has no log, so a version's position is the
 * offset of the node of the marker topic with which it, or a newer version of its key, joined the
 * saved cuts. The checker compares these positions with the clients' clock and with the restores.
 */
final class ObjectPositions {
  /** The writes that no cut has follow this position, in the order of their acknowledgements. */
  private static final long UNSAVED_POSITION = Long.MAX_VALUE / 2;

  private final History history;

  /** The versions that became the state of their key, by fingerprint. */
  private final Map<Long, Long> statePositions = new HashMap<>();

  /** The versions that a newer one had replaced when a cut needed them, by fingerprint. */
  private final Map<Long, Long> supersededPositions = new HashMap<>();

  /** The position of each snapshot by the time at which it was observed. */
  private final NavigableMap<Long, Long> snapshotPositions = new TreeMap<>();

  /** A write that became the state of its key. */
  private record State(int write, long position) {}

  private ObjectPositions(History history) {
    this.history = history;
  }

  /** Returns the acknowledgement that stands for a version until {@link #resolvePositions}. */
  static Acknowledgement encodeVersion(String key, String versionId, boolean isRetry) {
    return new Acknowledgement(
        ObjectVersion.computeFingerprint(key, versionId), isRetry ? 1 : 0, 0);
  }

  /** {@code markerOffsets} has the node of each saved cut, oldest first. */
  static void resolvePositions(
      History history,
      List<Long> markerOffsets,
      Map<Long, MarkerTopicReader.ObservedNode> nodesByOffset)
      throws IOException {
    ObjectPositions positions = new ObjectPositions(history);
    // The other nodes are abandoned proposals.
    NavigableMap<Long, MarkerTopicReader.ObservedNode> savedNodes = new TreeMap<>();
    for (long markerOffset : markerOffsets) {
      for (long offset = markerOffset; offset >= 0 && !savedNodes.containsKey(offset); ) {
        MarkerTopicReader.ObservedNode observed = nodesByOffset.get(offset);
        if (observed == null) {
          throw new IOException(
              "a saved cut needs offset " + offset + " of the marker topic, which has no record");
        }
        savedNodes.put(offset, observed);
        MarkerNode.Link parent = observed.parent();
        offset = parent == null ? -1 : parent.offset();
      }
    }
    savedNodes.forEach(positions::addNode);
    IntStream.range(0, history.getWriteCount())
        .filter(write -> history.isAcknowledged(write) && history.getOperation(write).isOnObjects())
        .boxed()
        .collect(
            Collectors.groupingBy(
                write -> List.of(history.getStream(write), history.getKeyHash(write))))
        .values()
        .forEach(positions::resolveKey);
  }

  private void addNode(long offset, MarkerTopicReader.ObservedNode observed) {
    if (observed.parent() == null) {
      snapshotPositions.put(observed.observedNanos(), offset);
    }
    for (MarkerNode.Entry entry : observed.entries()) {
      (entry.isSuperseded() ? supersededPositions : statePositions)
          .putIfAbsent(entry.version().computeFingerprint(), offset);
    }
  }

  private void resolveKey(List<Integer> writes) {
    List<State> states = new ArrayList<>();
    for (int write : writes) {
      Long position = statePositions.get(history.getPosition(write));
      if (position != null) {
        states.add(new State(write, position));
      }
    }
    states.sort(Comparator.comparingLong(State::position));
    writes.forEach(write -> resolveWrite(write, states));
  }

  private void resolveWrite(int write, List<State> states) {
    long fingerprint = history.getPosition(write);
    boolean isRetry = history.getMaxPosition(write) != 0;
    Long ownPosition = statePositions.get(fingerprint);
    if (ownPosition != null && !isRetry) {
      history.setPositions(write, ownPosition, ownPosition);
      return;
    }
    long acknowledgedNanos = history.getAcknowledgedNanos(write);
    long unsavedPosition = UNSAVED_POSITION + acknowledgedNanos - history.getIssuedNanos(0);
    long olderPosition = 0;
    long minPosition = unsavedPosition;
    long maxPosition = requireNonNullElse(ownPosition, unsavedPosition);
    long supersededAt = supersededPositions.getOrDefault(fingerprint, -1L);
    for (State state : states) {
      if (history.getAcknowledgedNanos(state.write()) < history.getIssuedNanos(write)) {
        olderPosition = state.position();
        minPosition = unsavedPosition;
      } else {
        minPosition = Math.min(minPosition, state.position());
        if (acknowledgedNanos < history.getIssuedNanos(state.write())) {
          maxPosition = Math.min(maxPosition, state.position());
        }
      }
    }
    if (supersededAt >= minPosition) {
      // The key's state at that node is newer, although the clients' clock cannot tell.
      maxPosition =
          Math.min(
              maxPosition,
              states.stream()
                  .mapToLong(State::position)
                  .filter(position -> position <= supersededAt)
                  .max()
                  .orElseThrow());
    }
    Map.Entry<Long, Long> snapshot = snapshotPositions.higherEntry(history.getIssuedNanos(write));
    if (snapshot != null && ownPosition == null) {
      maxPosition = Math.min(maxPosition, snapshot.getValue());
    }
    // An attempt without a reply may have stored the same content under another version.
    history.setPositions(
        write, Math.min(isRetry ? olderPosition : minPosition, maxPosition), maxPosition);
  }
}

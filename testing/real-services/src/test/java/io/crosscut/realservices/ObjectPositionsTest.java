package io.crosscut.realservices;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.bench.workload.Operation;
import io.crosscut.bench.workload.client.Acknowledgement;
import io.crosscut.bench.workload.history.History;
import io.crosscut.bench.workload.history.Payloads;
import io.crosscut.realservices.MarkerTopicReader.ObservedNode;
import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3.log.MarkerNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All writes are versions of one key. */
class ObjectPositionsTest {
  private static final String KEY = "0/key";

  private final History history = new History(1, true);
  private final int label = history.addLabel(new History.StepLabel("test", Operation.OBJECT_PUT));
  private final Map<Long, ObservedNode> nodes = new HashMap<>();
  private final long startNanos = System.nanoTime();

  @BeforeEach
  void addSnapshot() {
    history.addStream("objects/0");
    addNode(1, null, 10);
  }

  @Test
  void versionJoinsWithItsNodeOnTheSavedPath() throws IOException {
    int saved = addWrite("a", 20, 21, false);
    int abandoned = addWrite("b", 22, 23, false);
    addNode(2, 1L, 30, createEntry("a", false), createEntry("b", false));
    addNode(3, 1L, 31, createEntry("a", false));
    addNode(4, 3L, 32);

    ObjectPositions.resolvePositions(history, List.of(4L), nodes);

    assertThat(listBounds(saved)).containsExactly(3L, 3L);
    assertThat(history.getPosition(abandoned)).isGreaterThan(Long.MAX_VALUE / 4);
  }

  @Test
  void replacedVersionJoinsWithTheFirstNewerOne() throws IOException {
    addWrite("older", 20, 21, false);
    int unjournaled = addWrite("a", 22, 23, false);
    int concurrent = addWrite("b", 24, 27, false);
    addWrite("newer", 25, 26, false);
    addNode(2, 1L, 30, createEntry("older", false));
    addNode(3, 2L, 31, createEntry("newer", false));
    addNode(4, 3L, 32, createEntry("b", true));

    ObjectPositions.resolvePositions(history, List.of(2L, 4L), nodes);

    assertThat(listBounds(unjournaled)).containsExactly(3L, 3L);
    assertThat(listBounds(concurrent)).containsExactly(3L, 3L);
  }

  @Test
  void versionIsNotSupersededByOneThatPrecededIt() throws IOException {
    addWrite("older", 20, 21, false);
    int write = addWrite("a", 22, 23, false);
    addNode(2, 1L, 30, createEntry("older", false), createEntry("a", true));

    ObjectPositions.resolvePositions(history, List.of(2L), nodes);

    assertThat(history.getPosition(write)).isGreaterThan(Long.MAX_VALUE / 4);
  }

  @Test
  void snapshotHasEarlierVersionsAndRetryMayHaveJoinedEarlier() throws IOException {
    int seeded = addWrite("seeded", 1, 2, false);
    addWrite("older", 20, 21, false);
    int retried = addWrite("a", 22, 23, true);
    addNode(2, 1L, 30, createEntry("older", false));
    addNode(5, 2L, 31, createEntry("a", false));

    ObjectPositions.resolvePositions(history, List.of(5L), nodes);

    assertThat(listBounds(seeded)).containsExactly(1L, 1L);
    assertThat(listBounds(retried)).containsExactly(2L, 5L);
  }

  private int addWrite(
      String versionId, long issuedNanos, long acknowledgedNanos, boolean isRetry) {
    int write =
        history.getFirstWrite(history.addStep(label, 1, startNanos + issuedNanos, new long[0]));
    history.describeWrite(write, 0, Payloads.hashKey(KEY), 0, 0);
    history.acknowledgeWrite(write, 0, startNanos + acknowledgedNanos);
    Acknowledgement reply = ObjectPositions.encodeVersion(KEY, versionId, isRetry);
    history.setPositions(write, reply.position(), reply.maxPosition());
    return write;
  }

  private void addNode(
      long offset, @Nullable Long parentOffset, long observedNanos, MarkerNode.Entry... entries) {
    MarkerNode.Link parent = parentOffset == null ? null : new MarkerNode.Link(parentOffset, 0);
    nodes.put(offset, new ObservedNode(parent, List.of(entries), startNanos + observedNanos));
  }

  private static MarkerNode.Entry createEntry(String versionId, boolean isSuperseded) {
    return new MarkerNode.Entry(new ObjectVersion(KEY, versionId, 0, 0, false), isSuperseded);
  }

  private List<Long> listBounds(int write) {
    return List.of(history.getPosition(write), history.getMaxPosition(write));
  }
}

package io.crosscut.historycheck.recorder;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.historycheck.support.Datagram.Handoff;
import io.crosscut.historycheck.support.InputException;
import io.crosscut.historycheck.support.LoopGroup;
import io.crosscut.standinclient.QueueMessage;
import io.crosscut.standinclient.RowChange;
import io.crosscut.standinclient.ServiceDirectory;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The recorded traffic. Chains of different sessions and machines meet in shared rows and
 * partitions.
 */
final class CausalChains {
  private static final int POINTER_COUNT = 8;
  private static final int TRANSFER_ROW_COUNT = 3;
  private static final int MAX_PARTITION_COUNT = 4;
  private static final int PAYMENTS_PER_UPLOAD = 200;
  private static final int UNSCOPED_PAYMENT_RATIO = 4;

  private final String runId;
  private final String topic;
  private final List<Integer> partitions;
  private final Consumer<RecordingSession> waitStarter;

  CausalChains(String runId, ServiceDirectory directory, Consumer<RecordingSession> waitStarter) {
    if (directory.getTopics().isEmpty()
        || directory.getShardStreams().isEmpty()
        || directory.getObjectStreams().isEmpty()) {
      throw new InputException(
          "--config lacks a service; add a [[standin]] for the database, the queue and the object"
              + " store");
    }
    this.runId = runId;
    this.waitStarter = waitStarter;
    topic = directory.getTopics().iterator().next();
    int totalCount = directory.getTopicStreams(topic).size();
    // An odd stride reaches several servers whether they host ranges or alternate partitions.
    int stride = (totalCount / MAX_PARTITION_COUNT) | 1;
    partitions =
        IntStream.range(0, MAX_PARTITION_COUNT)
            .map(index -> index * stride % totalCount)
            .distinct()
            .boxed()
            .toList();
  }

  List<Integer> getPartitions() {
    return partitions;
  }

  /** Writes to all three services, and deletes a draft that auditors may be reading. */
  void runPayment(RecordingSession session, Consumer<Handoff> handoffSender) {
    session.startChain(/* scoped= */ drawIndex(UNSCOPED_PAYMENT_RATIO) != 0);
    String draftKey = session.createKey();
    session.writeObject(draftKey, createObjectContent());
    session.writeRows(
        new RowChange(draftKey, createValue()), new RowChange(session.createKey(), createValue()));
    session.writeRows(new RowChange(drawPointerKey(), draftKey.getBytes(UTF_8)));
    session.writeObject(session.createKey(), createObjectContent());
    session.transferRows(
        Stream.generate(CausalChains::createValue).limit(TRANSFER_ROW_COUNT).toList());
    session.publishMessage(topic, partitions.get(drawIndex(partitions.size())), createValue());
    handoffSender.accept(session.exportHandoff());
    waitStarter.accept(session);
    session.writeRows(new RowChange(draftKey, null));
    session.writeObject(draftKey, null);
  }

  /** Reads a draft, or its absence, and writes to another service. Only the read links the two. */
  void runAudit(RecordingSession session) {
    session.startChain(/* scoped= */ true);
    session
        .findRow(drawPointerKey())
        .ifPresent(
            pointer -> {
              String draftKey = new String(pointer, UTF_8);
              if (drawIndex(2) == 0) {
                session.writeObject(
                    session.createKey(), createAuditValue(session.readRow(draftKey).isPresent()));
              } else {
                session.writeRows(
                    new RowChange(
                        session.createKey(),
                        createAuditValue(session.readObject(draftKey).isPresent())));
              }
              waitStarter.accept(session);
            });
  }

  /** Continues another session's payment. Only the imported token links the two. */
  void continuePayment(RecordingSession session, Handoff handoff) {
    session.startChain(/* scoped= */ true);
    session.importHandoff(handoff);
    session.writeObject(session.createKey(), createValue());
    waitStarter.accept(session);
  }

  /** Returns a task that consumes a batch, writes its effect, and then commits its offset. */
  LoopGroup.Task createConsumer(RecordingSession session, int partition) {
    return new LoopGroup.Task() {
      private long nextOffset = -1;

      @Override
      public void runOnce() {
        session.startChain(/* scoped= */ false);
        if (nextOffset < 0) {
          nextOffset = session.readEndOffset(topic, partition);
        }
        List<QueueMessage> messages = session.consumeMessages(topic, partition, nextOffset);
        if (!messages.isEmpty()) {
          nextOffset = messages.getLast().offset() + 1;
        }
        if (messages.stream().anyMatch(session::isOwnMessage)) {
          session.writeRows(new RowChange(session.createKey(), createValue()));
          session.commitOffset(topic, partition, nextOffset);
        }
      }
    };
  }

  static int drawIndex(int count) {
    return ThreadLocalRandom.current().nextInt(count);
  }

  /** Draws one of the rows that all recorders overwrite. Low indexes are the hot ones. */
  private String drawPointerKey() {
    return runId + "pointer" + drawIndex(1 + drawIndex(POINTER_COUNT));
  }

  private static byte[] createAuditValue(boolean draftFound) {
    return Boolean.toString(draftFound).getBytes(UTF_8);
  }

  private static byte[] createValue() {
    return createRandomBytes(16 + drawIndex(400));
  }

  private static byte[] createObjectContent() {
    int minimumSize =
        drawIndex(PAYMENTS_PER_UPLOAD) == 0 ? RecordingSession.MAX_INLINE_OBJECT_BYTES + 1 : 16;
    return createRandomBytes(minimumSize + drawIndex(8000));
  }

  private static byte[] createRandomBytes(int size) {
    byte[] bytes = new byte[size];
    ThreadLocalRandom.current().nextBytes(bytes);
    return bytes;
  }
}

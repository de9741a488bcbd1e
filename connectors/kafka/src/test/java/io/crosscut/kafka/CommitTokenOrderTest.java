package io.crosscut.kafka;

import static io.crosscut.kafka.KafkaClients.createTopic;
import static io.crosscut.kafka.KafkaClients.createTransactionalProducer;
import static io.crosscut.kafka.KafkaClients.sendValues;
import static io.crosscut.kafka.KafkaClients.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.kafkaclient.KafkaDependencies;
import io.crosscut.servers.kafka.KafkaCluster;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.internals.RecordAccumulator;
import org.apache.kafka.clients.producer.internals.Sender;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The client's sender thread checks for unsent batches, and then takes the next transactional
 * request. This test suspends it between the two while the application commits.
 */
@Timeout(600)
class CommitTokenOrderTest {
  /** Replaces the client's set of unacknowledged batches, whose monitor its callers hold. */
  private static final class SuspendingSet extends HashSet<Object> {
    private volatile boolean isArmed;
    private volatile boolean isSuspended;

    @Override
    public synchronized boolean isEmpty() {
      boolean isEmpty = super.isEmpty();
      try {
        while (isEmpty && isArmed && isCalledBeforeNextRequest()) {
          isSuspended = true;
          wait();
        }
      } catch (InterruptedException e) {
        throw new AssertionError(e);
      }
      return isEmpty;
    }

    synchronized void resumeSender() {
      isArmed = false;
      notifyAll();
    }

    private static boolean isCalledBeforeNextRequest() {
      return hasFrame(Thread.currentThread(), "maybeSendAndPollTransactionalRequest");
    }
  }

  @Test
  void commitDoesNotOvertakeItsTokenRecord(@TempDir Path directory) throws Exception {
    KafkaCluster cluster = SharedClusters.getProduction();
    String topic = createTopic(cluster, 1);
    DependencyContext context = new DependencyContext();
    ExternalDependency row = new PositionDependency(42, 1, 1000);
    Producer<String, String> producer = createTransactionalProducer(cluster, context);
    SuspendingSet batches = new SuspendingSet();
    try (TestBackup backup = new TestBackup(directory, cluster, topic)) {
      backup.seedSource();
      Object accumulator = getField(KafkaProducer.class, "accumulator").get(producer);
      Object incomplete = getField(RecordAccumulator.class, "incomplete").get(accumulator);
      getField(incomplete.getClass(), "incomplete").set(incomplete, batches);
      producer.beginTransaction();
      sendValues(producer, topic, "payment");
      // A request for metadata would need the suspended thread.
      var _ = producer.partitionsFor(KafkaDependencies.COMMIT_TOKEN_TOPIC);
      context.addDependency(row);
      batches.isArmed = true;
      Sender sender = (Sender) getField(KafkaProducer.class, "sender").get(producer);
      waitUntil(
          "the sender is suspended",
          () -> {
            sender.wakeup();
            return batches.isSuspended;
          });

      FutureTask<Void> commit = new FutureTask<>(producer::commitTransaction, null);
      Thread application = Thread.ofPlatform().start(commit);
      waitUntil("the application waits for the sender", () -> hasFrame(application, "await"));
      batches.resumeSender();
      commit.get();

      assertThat(backup.readTokens(backup.getMarker(), backup.proposeMarker()).dependencies)
          .contains(row);
    } finally {
      batches.resumeSender();
      producer.close(Duration.ZERO);
    }
  }

  private static boolean hasFrame(Thread thread, String methodName) {
    return Arrays.stream(thread.getStackTrace())
        .anyMatch(frame -> frame.getMethodName().equals(methodName));
  }

  private static Field getField(Class<?> type, String name) throws NoSuchFieldException {
    Field field = type.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}

package io.crosscut.standin;

import static io.crosscut.standin.TestCluster.assertFailsWith;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.standin.server.CommitThread;
import io.crosscut.standin.server.SessionChurn;
import io.crosscut.standin.store.SessionStore;
import io.crosscut.standin.store.StateStore;
import io.crosscut.standin.store.StoredSessions;
import io.crosscut.standinclient.PublishResult;
import io.crosscut.standinclient.QueueClient;
import io.crosscut.standinclient.StandinException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
final class SessionExpiryTest {
  private static final String SERVER = "queue";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void resentWriteIsNeverAppliedTwice(int generationCount) throws Exception {
    boolean expires = generationCount > 1;
    try (TestCluster cluster = new TestCluster(directory).startServers(SERVER)) {
      QueueClient idle = cluster.createClient().getQueue();
      publishMessage(idle).join();
      QueueClient retrying = cluster.createClient().getQueue();
      CompletableFuture<PublishResult> resent = publishWithoutReply(cluster, retrying);
      CompletableFuture<PublishResult> unsent = publishMessage(retrying);
      for (long generation = 0; generation < generationCount; generation++) {
        SessionChurn.fillGeneration(
            cluster.config, SERVER, 1 + generation * SessionStore.GENERATION_SIZE);
      }
      try (StateStore store = StateStore.open(cluster.getDirectory(SERVER), false)) {
        assertThat(StoredSessions.countRecords(store))
            .isEqualTo(SessionStore.GENERATION_SIZE + (expires ? 0 : 2));
      }
      cluster.startServers(SERVER);

      if (expires) {
        assertFailsWith(resent, StandinException.Code.SESSION_EXPIRED);
      } else {
        assertThat(resent.join().offset()).isEqualTo(1);
      }
      assertThat(unsent.join().offset()).isEqualTo(2);
      assertThat(publishMessage(idle).join().offset()).isEqualTo(3);
      CompletableFuture<PublishResult> resentLater = publishWithoutReply(cluster, retrying);
      cluster.startServers(SERVER);
      assertThat(resentLater.join().offset()).isEqualTo(4);
    }
  }

  /** Stops the server, which closes its connections before it finishes the commit. */
  private static CompletableFuture<PublishResult> publishWithoutReply(
      TestCluster cluster, QueueClient queue) throws Exception {
    CompletableFuture<Void> syncStarted = new CompletableFuture<>();
    Thread stoppingThread = Thread.currentThread();
    cluster.disk.beforeLogSync =
        () -> {
          syncStarted.complete(null);
          while (Stream.of(stoppingThread.getStackTrace())
              .noneMatch(frame -> frame.getClassName().equals(CommitThread.class.getName()))) {
            LockSupport.parkNanos(MILLISECONDS.toNanos(10));
          }
        };
    CompletableFuture<PublishResult> result = publishMessage(queue);
    syncStarted.join();
    cluster.stopServer(SERVER);
    cluster.disk.beforeLogSync = () -> {};
    // The client's next attempt shows that it has noticed the end of its connection.
    try (ServerSocket listener = new ServerSocket()) {
      listener.setReuseAddress(true);
      listener.bind(
          cluster.config.getSource(SERVER, StandinConfig.class).address().toSocketAddress());
      listener.accept().close();
    }
    return result;
  }

  private static CompletableFuture<PublishResult> publishMessage(QueueClient queue) {
    return queue.publish(TestCluster.TOPIC, 0, "key", new byte[1]);
  }
}

package io.crosscut.client.wait;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.CausalContext;
import io.crosscut.client.HybridTimestamp;
import io.crosscut.client.WriteProof;
import io.crosscut.client.net.HostAddresses;
import io.crosscut.platform.Address;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.config.TlsConfig;
import io.crosscut.protocol.tls.CertificateAuthority;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A wait shares the common pool and the proxy selector with its application. */
@Timeout(120)
final class WaitEnvironmentTest {
  private static final String HOST = "localhost";

  @TempDir Path directory;
  private final UUID clusterId = UUID.randomUUID();
  private ServerSocket standby;
  private String token;

  @BeforeEach
  void bindStandby() throws IOException {
    standby = new ServerSocket(0, 8, HostAddresses.SYSTEM.resolveHost(HOST).join().getFirst());
    Address address = new Address(HOST, standby.getLocalPort());
    CertificateAuthority.issueMissing(
        ClusterConfig.createWithDefaults(
                clusterId,
                List.of(),
                List.of(new StandbyConfig("standby", address, null, directory, null)),
                List.of(),
                List.of())
            .withTls(new TlsConfig(directory, null)));
    CausalContext context = new CausalContext(clusterId, 1);
    context.observeReply(HybridTimestamp.ZERO, new WriteProof("db", 1, 1, 0, 0, 0, 1));
    token = context.exportToken();
  }

  @AfterEach
  void closeStandby() throws IOException {
    standby.close();
  }

  @Test
  void waitTimesOutWhileTheCommonPoolIsBusy() throws Exception {
    int threadCount = ForkJoinPool.getCommonPoolParallelism();
    // The pool can have up to 256 spare threads.
    int taskCount = threadCount + 256;
    CountDownLatch startedTasks = new CountDownLatch(threadCount);
    Semaphore exitPermits = new Semaphore(0);
    try {
      for (int index = 0; index < taskCount; index++) {
        ForkJoinPool.commonPool()
            .execute(
                () -> {
                  startedTasks.countDown();
                  exitPermits.acquireUninterruptibly();
                });
      }
      startedTasks.await();

      assertThat(
              createClient()
                  .awaitSavedAsync(token, Duration.ofSeconds(1))
                  .handle((_, failure) -> String.valueOf(failure)))
          .as("wait beside a busy common pool")
          .succeedsWithin(Duration.ofSeconds(5))
          .asString()
          .contains("within 1000 ms");
    } finally {
      exitPermits.release(taskCount);
    }
  }

  /** The JDK's selector exempts all loopback addresses, so this one exempts only {@link #HOST}. */
  @Test
  void hostThatIsExemptFromTheProxyIsContactedDirectly() throws Exception {
    ProxySelector previousSelector = ProxySelector.getDefault();
    try (ServerSocket proxy = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      ProxySelector.setDefault(
          new ProxySelector() {
            @Override
            public List<Proxy> select(URI uri) {
              return List.of(
                  uri.getHost().equals(HOST) || uri.getPort() != standby.getLocalPort()
                      ? Proxy.NO_PROXY
                      : new Proxy(Proxy.Type.HTTP, proxy.getLocalSocketAddress()));
            }

            @Override
            public void connectFailed(URI uri, SocketAddress address, IOException failure) {}
          });
      CompletableFuture<String> receiver = new CompletableFuture<>();
      acceptConnection(standby, () -> receiver.complete("standby"));
      acceptConnection(proxy, () -> receiver.complete("proxy"));

      CompletableFuture<?> wait = createClient().awaitSavedAsync(token, Duration.ofMinutes(1));
      String receiverName = receiver.get();
      wait.cancel(false);

      assertThat(receiverName).as("receiver of the connection").isEqualTo("standby");
    } finally {
      ProxySelector.setDefault(previousSelector);
    }
  }

  private SavedCutClient createClient() throws IOException {
    return new SavedCutClient(
        clusterId, List.of(HOST + ":" + standby.getLocalPort()), directory.resolve("trust.pem"));
  }

  private static void acceptConnection(ServerSocket listener, Runnable callback) {
    Thread.startVirtualThread(
        () -> {
          try (Socket _ = listener.accept()) {
            callback.run();
          } catch (IOException _) {
            // The test has closed listener.
          }
        });
  }
}

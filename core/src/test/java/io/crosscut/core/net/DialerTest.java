package io.crosscut.core.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.core.config.Role;
import io.crosscut.core.platform.Address;
import io.crosscut.core.platform.Platform;
import io.crosscut.core.protocol.ConsensusProtocol.ConsensusEnvelope;
import io.crosscut.core.protocol.EpochProtocol.SubscribeEpochs;
import io.crosscut.core.protocol.Message;
import io.crosscut.core.protocol.SessionProtocol;
import io.crosscut.core.protocol.SessionProtocol.Hello;
import io.crosscut.core.system.SystemClock;
import io.crosscut.core.system.SystemDisk;
import io.crosscut.core.system.SystemEventLoop;
import java.io.IOException;
import java.net.ServerSocket;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DialerTest {
  private static final UUID CLUSTER_ID = UUID.randomUUID();

  private final SystemEventLoop loop = new SystemEventLoop();
  private final Platform platform = loop.createPlatform(new SystemClock(), new SystemDisk());
  private final BlockingQueue<Message> replies = new LinkedBlockingQueue<>();
  private Address address;
  private Dialer dialer;

  @BeforeEach
  void startEchoServer() throws IOException {
    try (ServerSocket socket = new ServerSocket(0)) {
      address = new Address("127.0.0.1", socket.getLocalPort());
    }
    loop.execute(
        () ->
            Acceptor.listen(
                platform,
                address,
                createHello(CLUSTER_ID),
                (_, connection) -> Optional.of(connection::send)));
  }

  @AfterEach
  void stopLoop() {
    loop.close();
  }

  @Test
  void exchangesLargeMessages() throws InterruptedException {
    byte[] content = new byte[5 << 20];
    new Random(1).nextBytes(content);
    dialAndSend(CLUSTER_ID, new ConsensusEnvelope(content));
    assertThat(((ConsensusEnvelope) replies.take()).content()).isEqualTo(content);
  }

  @Test
  void reportsRefusalByAnotherCluster() throws InterruptedException {
    dialAndSend(UUID.randomUUID(), new SubscribeEpochs(1, 1, 0, 0));
    Optional<String> refusal = Optional.empty();
    while (refusal.isEmpty()) {
      Thread.sleep(10);
      refusal = CompletableFuture.supplyAsync(() -> dialer.getRefusal(), loop).join();
    }
    assertThat(refusal.get()).contains("cluster_id " + CLUSTER_ID);
    assertThat(replies).isEmpty();
  }

  private void dialAndSend(UUID clusterId, Message request) {
    loop.execute(
        () ->
            dialer =
                new Dialer(
                    platform,
                    new Endpoint(Role.AGENT, "node", address),
                    createHello(clusterId),
                    new Dialer.Listener() {
                      @Override
                      public void onConnected() {
                        dialer.send(request);
                      }

                      @Override
                      public void onMessage(Message message) {
                        replies.add(message);
                      }
                    }));
  }

  private static Hello createHello(UUID clusterId) {
    return new Hello(SessionProtocol.VERSION, clusterId, 1, Role.AGENT, "node");
  }
}

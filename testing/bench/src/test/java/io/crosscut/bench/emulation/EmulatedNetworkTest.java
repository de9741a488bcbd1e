package io.crosscut.bench.emulation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Address;
import io.crosscut.platform.Connection;
import io.crosscut.platform.ConnectionHandler;
import io.crosscut.platform.Message;
import io.crosscut.platform.Network;
import io.crosscut.platform.Platform;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.TlsConfig;
import io.crosscut.protocol.message.SessionProtocol.Padding;
import io.crosscut.protocol.message.SessionProtocol.Ping;
import io.crosscut.protocol.tls.CertificateAuthority;
import io.crosscut.protocol.tls.Credentials;
import io.crosscut.protocol.transport.SystemEventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real TCP between a decorated client and a plain server on one event loop. */
class EmulatedNetworkTest {
  private static final List<HostEffect> OUTGOING_PARTITION =
      List.of(new HostEffect.Partition("client", List.of("server")));

  private SystemEventLoop loop;
  private final PortReservation ports = new PortReservation();
  private final Endpoint client = new Endpoint();
  private final Endpoint server = new Endpoint();
  private EffectTable table;
  private Address address;
  private Network network;

  @BeforeEach
  void connectEndpoints(@TempDir Path directory, @TempDir Path tlsDirectory) throws Exception {
    table = new EffectTable(directory);
    loop = new SystemEventLoop(0, new BandwidthLimiter(table, "server")::attachTo);
    address = ports.allocateAddress();
    ClusterConfig config =
        ClusterConfig.createWithDefaults(
                UUID.randomUUID(), List.of(), List.of(), List.of(), List.of())
            .withTls(new TlsConfig(tlsDirectory, null));
    CertificateAuthority.issueMissing(config);
    Platform platform =
        loop.createPlatform(new SystemClock(), new SystemDisk(), Credentials.loadOperator(config));
    network = new EmulatedNetwork(platform, table, "client", _ -> "server");
    loop.execute(() -> platform.network().listen(address, server));
    do {
      loop.execute(() -> network.connect(address, client));
    } while (!client.awaitEvent().equals("open"));
    assertThat(server.awaitEvent()).isEqualTo("open");
  }

  @AfterEach
  void closeLoop() throws IOException {
    loop.close();
    ports.close();
  }

  @Test
  void oneWayPartitionDelaysMessagesAndTheCloseUntilItEnds() throws Exception {
    table.addEffects(OUTGOING_PARTITION);
    client.sendPing(1);
    client.sendPing(2);
    server.sendPing(3);
    assertThat(client.awaitEvent()).isEqualTo(new Ping(3));
    loop.execute(client.connection.join()::close);
    assertThat(client.awaitEvent()).isEqualTo("close");
    assertThat(server.events.poll(200, MILLISECONDS)).isNull();

    table.removeEffects(OUTGOING_PARTITION);
    assertThat(List.of(server.awaitEvent(), server.awaitEvent(), server.awaitEvent()))
        .containsExactly(new Ping(1), new Ping(2), "close");
  }

  @Test
  void partitionOfTheServerDelaysItsMessagesAndFailsNewConnections() throws Exception {
    List<HostEffect> partition = List.of(new HostEffect.Partition("server", List.of("client")));
    table.addEffects(partition);
    server.sendPing(1);
    Endpoint secondClient = new Endpoint();
    loop.execute(() -> network.connect(address, secondClient));
    assertThat(secondClient.awaitEvent()).isEqualTo("close");
    assertThat(client.events).isEmpty();
    assertThat(server.events).isEmpty();

    table.removeEffects(partition);
    assertThat(client.awaitEvent()).isEqualTo(new Ping(1));
  }

  @Test
  void delayAppliesInEachDirection() throws Exception {
    table.addEffects(List.of(new HostEffect.Delay("server", MILLISECONDS.toNanos(100))));
    long startNanos = System.nanoTime();
    client.sendPing(1);
    assertThat(server.awaitEvent()).isEqualTo(new Ping(1));
    server.sendPing(2);
    assertThat(client.awaitEvent()).isEqualTo(new Ping(2));
    assertThat(System.nanoTime() - startNanos).isGreaterThan(MILLISECONDS.toNanos(200));
  }

  @Test
  void bandwidthLimitDelaysAMessageAndKeepsItsContent() throws Exception {
    table.addEffects(List.of(new HostEffect.BandwidthLimit("server", 1e6)));
    byte[] content = new byte[300_000];
    new Random(1).nextBytes(content);
    long startNanos = System.nanoTime();

    loop.execute(() -> client.connection.join().send(new Padding(content)));

    assertThat(((Padding) server.awaitEvent()).bytes()).isEqualTo(content);
    assertThat(System.nanoTime() - startNanos).isGreaterThan(MILLISECONDS.toNanos(250));
  }

  private final class Endpoint implements ConnectionHandler {
    final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
    final CompletableFuture<Connection> connection = new CompletableFuture<>();

    Object awaitEvent() throws InterruptedException {
      return requireNonNull(events.poll(30, SECONDS), "no event within 30 s");
    }

    void sendPing(long value) {
      Connection opened = connection.join();
      loop.execute(() -> opened.send(new Ping(value)));
    }

    @Override
    public void onOpen(Connection opened) {
      connection.complete(opened);
      events.add("open");
    }

    @Override
    public void onMessage(Connection sender, Message message) {
      events.add(message);
    }

    @Override
    public void onClose(Connection closed) {
      events.add("close");
    }
  }
}

package io.crosscut.protocol.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.platform.Connection;
import io.crosscut.platform.Message;
import io.crosscut.platform.Network;
import io.crosscut.platform.Role;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.TlsConfig;
import io.crosscut.protocol.message.ConsensusProtocol.ConsensusEnvelope;
import io.crosscut.protocol.message.NodeVersion;
import io.crosscut.protocol.message.ProtocolMessage;
import io.crosscut.protocol.message.SessionProtocol.Heartbeat;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.SessionProtocol.Ping;
import io.crosscut.protocol.message.SessionProtocol.Welcome;
import io.crosscut.protocol.session.TlsFixture.Client;
import io.crosscut.protocol.tls.CertificateAuthority;
import io.crosscut.protocol.tls.Credentials;
import io.crosscut.protocol.transport.WireCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.DataInputStream;
import java.io.File;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TlsConnectionTest {
  private static final Message REQUEST = new ConsensusEnvelope(new byte[] {1});
  private static final Duration VALIDITY = Duration.ofDays(90);

  private final AtomicInteger sessionCount = new AtomicInteger();
  @TempDir Path directory;
  @TempDir Path otherDirectory;
  private TlsFixture fixture;
  private ClusterConfig config;

  @BeforeEach
  void createFixture() throws IOException {
    fixture = new TlsFixture(directory);
    config = fixture.config;
  }

  @AfterEach
  void closeFixture() throws IOException {
    fixture.close();
  }

  @Test
  void exchangesLargeMessagesAndCountsTheirQueuedBytes() throws Exception {
    byte[] content = new byte[20 << 20];
    new Random(1).nextBytes(content);
    TlsFixture.Client client = connectToEchoServer();
    assertThat(client.sendMessage(new ConsensusEnvelope(content))).isGreaterThan(content.length);
    assertThat(((ConsensusEnvelope) client.replies.take()).content()).isEqualTo(content);
    assertThat(client.getQueuedBytes()).isZero();
  }

  @Test
  void refusesAHelloThatDiffersFromTheCertificate() throws Exception {
    startEchoServer(config);
    for (Hello hello :
        List.of(
            Hello.createOperator(config),
            Hello.create(config, Role.STANDBY, "client"),
            Hello.create(config, Role.AGENT, "other"))) {
      TlsFixture.Client client =
          fixture
          .new Client(Credentials.loadNode(config, "client"), fixture.server, hello, REQUEST);
      assertThat(client.awaitRefusal()).contains("client certificate identifies agent 'client'");
    }
    assertThat(sessionCount).hasValue(0);
  }

  @Test
  void sendsNothingToAnotherNodeAtTheSameAddress() throws Exception {
    startEchoServer(config);
    for (Endpoint peer :
        List.of(
            Endpoint.ofStandby("other", fixture.address),
            Endpoint.ofCoordinator("server", fixture.address))) {
      TlsFixture.Client client =
          fixture
          .new Client(
              Credentials.loadOperator(config), peer, Hello.createOperator(config), REQUEST);
      assertThat(client.awaitRefusal()).contains("its certificate identifies standby 'server'");
    }
    assertThat(sessionCount).hasValue(0);
  }

  @Test
  void refusesAServerOfAnotherCluster() throws Exception {
    startEchoServer(config);
    assertThat(
            fixture
                .dialServer(fixture.createCluster(UUID.randomUUID(), otherDirectory), REQUEST)
                .awaitRefusal())
        .contains("belongs to cluster_id " + config.clusterId());
  }

  @Test
  void bothSidesRefuseAnotherAuthority() throws Exception {
    startEchoServer(config);
    ClusterConfig other = fixture.createCluster(config.clusterId(), otherDirectory);
    assertThat(fixture.dialServer(other, REQUEST).awaitRefusal())
        .contains("not signed by an authority");

    Path trustFile = otherDirectory.resolve("trust.pem");
    Files.writeString(
        trustFile, Files.readString(trustFile) + Files.readString(directory.resolve("trust.pem")));
    assertThat(fixture.dialServer(other, REQUEST).awaitRefusal()).contains("TLS failed");
    assertThat(sessionCount).hasValue(0);
  }

  @Test
  void reportsTheReasonOfASessionFactory() throws Exception {
    fixture.startServer(
        config,
        (peer, _) -> {
          Acceptor.requireTimeline(peer, 2);
          return Optional.empty();
        });
    assertThat(fixture.dialServer(config, REQUEST).awaitRefusal())
        .isEqualTo("it is on timeline 2, not 1");
  }

  @Test
  void requiresTls13AndAClientCertificate() throws Exception {
    connectToEchoServer();
    assertThat(isAdmitted(new Socket(fixture.address.host(), fixture.address.port()))).isFalse();
    assertThat(isAdmitted(openTlsSocket("TLSv1.3", false))).isFalse();
    assertThat(isAdmitted(openTlsSocket("TLSv1.2", true))).isFalse();
    assertThat(isAdmitted(openTlsSocket("TLSv1.3", true))).isTrue();
  }

  @Test
  void closesAConnectionAtTheLengthOfAnOversizedMessage() throws Exception {
    connectToEchoServer();
    try (Socket socket = openTlsSocket("TLSv1.3", true)) {
      socket.setSoTimeout(20_000);
      socket.getOutputStream().write(ByteBuffer.allocate(4).putInt(Message.MAX_BYTES).array());
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void newCertificatesAreValidOnAClockThatIsHoursBehind() throws Exception {
    connectToEchoServer();
    try (SSLSocket socket = openTlsSocket("TLSv1.3", true)) {
      assertThat(((X509Certificate) socket.getSession().getPeerCertificates()[0]).getNotBefore())
          .isBefore(Instant.now().minus(Duration.ofHours(23)));
    }
  }

  @Test
  void retiredKeyLosesItsOpenConnection() throws Exception {
    rotateAndRetire(false);
  }

  @Test
  void keyOfARetiredAuthorityLosesItsOpenConnection() throws Exception {
    rotateAndRetire(true);
    assertThat(CertificateAuthority.runLocked(config, CertificateAuthority::listCertificates))
        .filteredOn(row -> row.role().equals("authority"))
        .hasSize(1);
  }

  private void rotateAndRetire(boolean withAuthority) throws Exception {
    TlsFixture.Client client = connectToEchoServer();
    if (withAuthority) {
      CertificateAuthority.runLocked(config, CertificateAuthority::addAuthority);
    }
    ClusterConfig copy = copyHostFiles("agent.client.pem");
    CertificateAuthority.runLocked(config, authority -> authority.rotateKeys(List.of(), VALIDITY));
    TlsFixture.Client oldKeyClient = fixture.dialServer(copy, REQUEST);
    oldKeyClient.replies.take();
    assertThat(client.disconnectionCount).hasValue(0);

    CertificateAuthority.runLocked(config, CertificateAuthority::retireSuperseded);
    assertThat(oldKeyClient.awaitRefusal()).contains("TLS failed");
    assertThat(oldKeyClient.replies).isEmpty();
    assertThat(client.replies.take()).isInstanceOf(ConsensusEnvelope.class);
  }

  @Test
  void expiredCertificateLosesItsOpenConnection() throws Exception {
    startEchoServer(config);
    CertificateAuthority.runLocked(
        config, authority -> authority.rotateKeys(List.of("client"), Duration.ofSeconds(8)));
    TlsFixture.Client client = fixture.dialServer(config, REQUEST);
    client.replies.take();

    assertThat(client.awaitRefusal()).contains("TLS failed");
  }

  @Test
  void closesTheLongestQueueAtTheLimitOfAConnectionOrOfTheProcess() throws Exception {
    Message reply = new ConsensusEnvelope(new byte[1 << 20]);
    BlockingQueue<Long> queuedTotals = new LinkedBlockingQueue<>();
    List<Connection> connections = new ArrayList<>();
    fixture.startServer(
        config,
        (_, connection) -> {
          connections.add(connection);
          // The first peer alone exceeds the limit of a connection, and four more that of the
          // process.
          for (int index = 0; index < (connections.size() == 1 ? 80 : 45); index++) {
            connection.send(reply);
          }
          queuedTotals.add(connections.stream().mapToLong(Connection::getQueuedBytes).sum());
          return Optional.of(_ -> {});
        });

    List<Socket> sockets = new ArrayList<>();
    try {
      for (int index = 0; index < 5; index++) {
        sockets.add(openTlsSocket("TLSv1.3", true));
        sendHello(sockets.getLast());
        assertThat(queuedTotals.take())
            .isLessThanOrEqualTo(index == 0 ? 0 : Network.MAX_QUEUED_BYTES);
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void dialerDisconnectsFromARevokedServer() throws Exception {
    startEchoServer(copyHostFiles("standby.server.pem"));
    TlsFixture.Client client = fixture.dialServer(config, REQUEST);
    client.replies.take();
    CertificateAuthority.runLocked(config, authority -> authority.revokeKeys(List.of("server")));
    assertThat(client.awaitRefusal()).isEqualTo("the certificate of standby 'server' is revoked");
  }

  @Test
  void serverWithAnInvalidKeyFileKeepsItsKeyAndAppliesRevocations() throws Exception {
    TlsFixture.Client client = connectToEchoServer();
    Files.writeString(directory.resolve("standby.server.pem"), "-----BEGIN");
    CertificateAuthority.runLocked(config, authority -> authority.revokeKeys(List.of("client")));
    assertThat(client.awaitRefusal()).contains("TLS failed");
    TlsFixture.Client operator =
        fixture
        .new Client(
            Credentials.loadOperator(config),
            fixture.server,
            Hello.createOperator(config),
            REQUEST);
    assertThat(operator.replies.take()).isInstanceOf(ConsensusEnvelope.class);
  }

  @Test
  void refusesUnusableKeyFiles() throws Exception {
    Path keyFile = directory.resolve("agent.client.pem");
    Files.setPosixFilePermissions(keyFile, PosixFilePermissions.fromString("rw-r-----"));
    assertLoadingFails("chmod go= " + keyFile);
    Files.copy(
        directory.resolve("operator.admin.pem"), keyFile, StandardCopyOption.REPLACE_EXISTING);
    assertLoadingFails("identifies operator 'admin'");
    Files.delete(keyFile);
    assertLoadingFails("does not exist");
    CertificateAuthority.runLocked(
        config, authority -> authority.rotateKeys(List.of("client"), Duration.ofHours(-1)));
    assertLoadingFails("is valid only from");
  }

  @Test
  void skipsAnUnknownMessageAndAnUnknownField() throws Exception {
    startEchoServer(config);
    try (Socket socket = openTlsSocket("TLSv1.3", true)) {
      sendHello(socket);
      sendBody(socket, "fa7f00");
      // A Ping with the time 7 and the field 15.
      sendBody(socket, "2a04" + "0807" + "7801");

      assertThat(readMessage(socket)).isEqualTo(new Welcome(NodeVersion.CURRENT.maxProtocol()));
      assertThat(readMessage(socket)).isEqualTo(new Ping(7));
    }
  }

  @Test
  void closesTheConnectionAtAnUnknownVariantWithinAMessage() throws Exception {
    startEchoServer(config);
    try (Socket socket = openTlsSocket("TLSv1.3", true)) {
      sendHello(socket);
      assertThat(readMessage(socket)).isInstanceOf(Welcome.class);
      // A Request whose Query is the variant 2047, and then a Ping.
      sendBody(socket, "8a1405" + "1203" + "fa7f00", "2a020807");

      assertThatThrownBy(() -> readMessage(socket)).isInstanceOf(IOException.class);
    }
  }

  @Test
  void refusesAPeerOfRelease1InItsOwnEncoding() throws Exception {
    startEchoServer(config);
    try (Socket socket = openTlsSocket("TLSv1.3", true)) {
      sendBody(socket, "00000001" + "00");

      assertThat(HexFormat.of().formatHex(readBody(socket)))
          .startsWith("00000043bcf4b29f0a3d")
          .endsWith(HexFormat.of().formatHex("upgrade this installation".getBytes(UTF_8)));
    }
    assertThat(sessionCount).hasValue(0);
  }

  private static void sendBody(Socket socket, String... bodiesInHex) throws IOException {
    ByteWriter output = new ByteWriter();
    for (String hex : bodiesInHex) {
      output.writeInt(hex.length() / 2).writeBytes(ByteBuffer.wrap(HexFormat.of().parseHex(hex)));
    }
    socket.getOutputStream().write(output.getArray(), 0, output.getSize());
  }

  private static byte[] readBody(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    return input.readNBytes(input.readInt());
  }

  private static Message readMessage(Socket socket) throws IOException {
    Message message = BinaryCodec.decode(readBody(socket), ProtocolMessage.class);
    return message instanceof Heartbeat ? readMessage(socket) : message;
  }

  private void assertLoadingFails(String expectedMessage) {
    assertThatThrownBy(() -> Credentials.loadNode(config, "client"))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining(expectedMessage);
  }

  private ClusterConfig copyHostFiles(String keyFileName) throws IOException {
    for (String name : List.of("trust.pem", keyFileName)) {
      Files.copy(directory.resolve(name), otherDirectory.resolve(name));
    }
    return config.withTls(new TlsConfig(otherDirectory, null));
  }

  private void startEchoServer(ClusterConfig cluster) {
    fixture.startServer(
        cluster,
        (_, connection) -> {
          sessionCount.incrementAndGet();
          return Optional.of(connection::send);
        });
  }

  private TlsFixture.Client connectToEchoServer() throws InterruptedException {
    startEchoServer(config);
    TlsFixture.Client client = fixture.dialServer(config, REQUEST);
    client.replies.take();
    return client;
  }

  private SSLSocket openTlsSocket(String protocol, boolean withCertificate) throws IOException {
    SslContextBuilder builder =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(directory.resolve("trust.pem").toFile());
    if (withCertificate) {
      File keyFile = directory.resolve("agent.client.pem").toFile();
      builder.keyManager(keyFile, keyFile);
    }
    SSLSocket socket =
        (SSLSocket)
            ((JdkSslContext) builder.build())
                .context()
                .getSocketFactory()
                .createSocket(fixture.address.host(), fixture.address.port());
    socket.setEnabledProtocols(new String[] {protocol});
    return socket;
  }

  /** Sends a hello, and waits for the server's first byte or for the end of the connection. */
  private boolean isAdmitted(Socket socket) {
    int previousCount = sessionCount.get();
    try (socket) {
      sendHello(socket);
      socket.getInputStream().skipNBytes(1);
    } catch (IOException _) {
      // The server has closed the connection.
    }
    return sessionCount.get() > previousCount;
  }

  private void sendHello(Socket socket) throws IOException {
    ByteBuf hello =
        WireCodec.joinBodies(
            List.of(
                BinaryCodec.encodeFields(
                    Hello.create(config, Role.AGENT, "client"), ProtocolMessage.class)),
            ByteBufAllocator.DEFAULT);
    try {
      hello.readBytes(socket.getOutputStream(), hello.readableBytes());
    } finally {
      hello.release();
    }
  }
}

package io.crosscut.standby.recovery;

import static java.util.Objects.requireNonNull;

import io.crosscut.platform.Address;
import io.crosscut.platform.Connection;
import io.crosscut.platform.ConnectionHandler;
import io.crosscut.platform.Message;
import io.crosscut.platform.Network;
import io.crosscut.platform.PeerIdentity;
import io.crosscut.platform.TcpState;
import io.crosscut.protocol.message.PromotionHistory;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Adds the present history of a standby's directory to each {@link Hello} that it sends. It repeats
 * the {@code Hello} once the directory is bound, so that an empty node cannot carry the state of
 * one backup into another, and after each change of its {@link PromotionHistory}.
 */
public record HistoryAnnouncingNetwork(Network network, PeerAdmission admission)
    implements Network {
  @Override
  public void listen(Address address, ConnectionHandler handler) {
    network.listen(address, handler);
  }

  @Override
  public void connect(Address address, ConnectionHandler handler) {
    network.connect(address, new AnnouncingConnection(handler));
  }

  @Override
  public void connectToNode(String name, Address address, ConnectionHandler handler) {
    network.connectToNode(name, address, new AnnouncingConnection(handler));
  }

  private final class AnnouncingConnection implements Connection, ConnectionHandler {
    private final ConnectionHandler handler;
    private @Nullable Connection connection;
    private @Nullable Hello hello;
    private long announcedBackupKey;
    private @Nullable PromotionHistory announcedPromotions;

    AnnouncingConnection(ConnectionHandler handler) {
      this.handler = handler;
    }

    @Override
    public void send(Message message) {
      if (message instanceof Hello firstMessage) {
        hello = firstMessage;
        sendHello();
        return;
      }
      if (announcedBackupKey != admission.getBackupKey()
          || !admission.getPromotionHistory().equals(announcedPromotions)) {
        sendHello();
      }
      requireNonNull(connection).send(message);
    }

    private void sendHello() {
      announcedBackupKey = admission.getBackupKey();
      announcedPromotions = admission.getPromotionHistory();
      requireNonNull(connection)
          .send(requireNonNull(hello).addHistory(admission.describeHistory()));
    }

    @Override
    public long getQueuedBytes() {
      return requireNonNull(connection).getQueuedBytes();
    }

    @Override
    public Optional<TcpState> readTcpState() {
      return requireNonNull(connection).readTcpState();
    }

    @Override
    public Optional<PeerIdentity> getPeerIdentity() {
      return requireNonNull(connection).getPeerIdentity();
    }

    @Override
    public void close() {
      requireNonNull(connection).close();
    }

    @Override
    public void onOpen(Connection source) {
      handler.onOpen(wrapConnection(source));
    }

    @Override
    public void onMessage(Connection source, Message message) {
      handler.onMessage(wrapConnection(source), message);
    }

    @Override
    public void onProgress(Connection source) {
      handler.onProgress(wrapConnection(source));
    }

    @Override
    public void onAuthenticationFailure(Connection source, String reason) {
      handler.onAuthenticationFailure(wrapConnection(source), reason);
    }

    @Override
    public void onClose(Connection source) {
      handler.onClose(wrapConnection(source));
    }

    private Connection wrapConnection(Connection source) {
      connection = source;
      return this;
    }
  }
}

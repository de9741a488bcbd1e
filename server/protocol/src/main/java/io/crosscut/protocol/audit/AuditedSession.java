package io.crosscut.protocol.audit;

import io.crosscut.platform.Connection;
import io.crosscut.platform.Message;
import io.crosscut.platform.PeerIdentity;
import io.crosscut.protocol.message.AuditEntry;
import io.crosscut.protocol.session.Acceptor;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The session of an authenticated operator, which records a request before it executes it. Later
 * messages wait for that, so that they keep their order.
 */
public abstract class AuditedSession implements Acceptor.Session {
  private static final int MAX_QUEUED_MESSAGE_COUNT = 4096;

  protected final AuditLog log;
  protected final PeerIdentity operator;
  private final Connection connection;
  private final Queue<Message> queuedMessages = new ArrayDeque<>();
  private boolean isRecording;
  private boolean isClosed;

  protected AuditedSession(AuditLog log, PeerIdentity operator, Connection connection) {
    this.log = log;
    this.operator = operator;
    this.connection = connection;
  }

  /** Executes {@code message}, or calls {@link #recordAndRun} once. */
  protected abstract void handleMessage(Message message);

  protected abstract void handleClose();

  /** Records {@code entry}, and then runs {@code action} unless the connection has ended. */
  protected final void recordAndRun(AuditEntry entry, Runnable action) {
    isRecording = true;
    log.addEntry(
        entry,
        () -> {
          isRecording = false;
          if (!isClosed) {
            action.run();
            handleQueuedMessages();
          }
        });
  }

  @Override
  public final void onMessage(Message message) {
    if (queuedMessages.size() >= MAX_QUEUED_MESSAGE_COUNT) {
      connection.close();
    } else {
      queuedMessages.add(message);
      handleQueuedMessages();
    }
  }

  @Override
  public final void onDenied(Message message) {
    log.recordDenial(operator, message);
  }

  @Override
  public final void onClose() {
    isClosed = true;
    queuedMessages.clear();
    handleClose();
  }

  private void handleQueuedMessages() {
    while (!isRecording && !queuedMessages.isEmpty()) {
      handleMessage(queuedMessages.remove());
    }
  }
}

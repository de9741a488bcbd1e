package io.crosscut.standby.recovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.Connection;
import io.crosscut.platform.EventLoop;
import io.crosscut.platform.Message;
import io.crosscut.protocol.session.Acceptor;
import java.util.function.BooleanSupplier;

/**
 * Ignores a connection until {@code isReady}, and then closes it so that its dialer starts over.
 */
public final class DeferredSession implements Acceptor.Session {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(25);

  private final EventLoop loop;
  private final Connection connection;
  private final BooleanSupplier isReady;
  private boolean closed;

  public DeferredSession(EventLoop loop, Connection connection, BooleanSupplier isReady) {
    this.loop = loop;
    this.connection = connection;
    this.isReady = isReady;
    closeWhenReady();
  }

  private void closeWhenReady() {
    if (isReady.getAsBoolean()) {
      connection.close();
    } else if (!closed) {
      loop.schedule(POLL_INTERVAL_NANOS, this::closeWhenReady);
    }
  }

  @Override
  public void onMessage(Message message) {}

  @Override
  public void onClose() {
    closed = true;
  }
}

package io.crosscut.monitor;

import static java.util.Objects.requireNonNullElseGet;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.crosscut.admin.CatalogClient;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.tls.Credentials;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the status with a standby's identity. It has connections only while it is being used.
 * Thread-safe.
 */
final class StandbyStatusSource implements StatusSource {
  private static final long IDLE_TIMEOUT_NANOS = MINUTES.toNanos(2);

  private final String nodeName;
  private @Nullable CatalogClient client;
  private @Nullable Credentials credentials;
  private ClusterConfig config;
  private int userCount;
  private long usedAtNanos;

  StandbyStatusSource(ClusterConfig config, String nodeName) {
    this.config = config;
    this.nodeName = nodeName;
  }

  @Override
  public StatusReading readStatus(int historySeconds) throws IOException {
    CatalogClient acquired = acquireClient();
    try {
      return StatusReading.readFrom(acquired, historySeconds);
    } finally {
      releaseClient();
    }
  }

  synchronized void updateConfig(ClusterConfig edited) {
    config = edited;
    if (client != null) {
      client.updateConfig(edited);
    }
  }

  synchronized void setCredentials(Credentials loaded) {
    credentials = loaded;
  }

  /** Keeps the last valid files for the next client. */
  synchronized void reloadCredentials() {
    if (credentials != null) {
      credentials = credentials.reloadValidFiles();
    }
  }

  synchronized void closeIdleClient() {
    if (client != null && userCount == 0 && System.nanoTime() - usedAtNanos > IDLE_TIMEOUT_NANOS) {
      client.close();
      client = null;
    }
  }

  private synchronized CatalogClient acquireClient() throws IOException {
    try {
      if (client == null) {
        client =
            CatalogClient.connectAsStandby(
                config,
                nodeName,
                requireNonNullElseGet(credentials, () -> Credentials.loadNode(config, nodeName)));
      }
      userCount++;
      return client;
    } catch (UsageException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private synchronized void releaseClient() {
    userCount--;
    usedAtNanos = System.nanoTime();
  }
}

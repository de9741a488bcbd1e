package io.crosscut.protocol.config;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.UsageException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells a running node about edits of its configuration file. */
public final class ConfigWatcher implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConfigWatcher.class);
  private static final long POLL_INTERVAL_MS = 500;

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("config-watcher").daemon().factory());
  private final Path file;
  private final Consumer<ClusterConfig> listener;
  private ClusterConfig config;
  private byte[] content = new byte[0];

  /**
   * Passes each valid configuration that differs from the preceding one to {@code listener}, on a
   * thread of its own. An invalid file, or a {@link UsageException} of the listener, is logged.
   */
  public ConfigWatcher(Path file, ClusterConfig config, Consumer<ClusterConfig> listener) {
    this.file = file;
    this.config = config;
    this.listener = listener;
    var _ = thread.scheduleWithFixedDelay(this::pollFile, 0, POLL_INTERVAL_MS, MILLISECONDS);
  }

  private void pollFile() {
    try {
      byte[] previousContent = content;
      content = Files.readAllBytes(file);
      ClusterConfig edited =
          Arrays.equals(content, previousContent) ? config : ConfigFiles.readWithValidSources(file);
      if (!edited.clusterId().equals(config.clusterId())) {
        throw new UsageException("cluster_id cannot change while the node runs");
      }
      if (!edited.equals(config)) {
        listener.accept(edited);
        config = edited;
      }
    } catch (UsageException e) {
      LOGGER.error("ignoring the edited configuration: {}", e.getMessage());
    } catch (RuntimeException e) {
      // The executor would silently end the polling.
      LOGGER.error("cannot apply the edited configuration {}", file, e);
    } catch (IOException e) {
      // Editors remove the file briefly while they save it.
      LOGGER.debug("cannot read {}", file, e);
    }
  }

  @Override
  public void close() {
    thread.close();
  }
}

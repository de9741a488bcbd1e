package io.crosscut.protocol.session;

import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigWatcher;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The configuration file whose addresses this process follows. Like name resolution, it applies to
 * every connection of the process, because a command's clients create their own event loops.
 */
public final class ProcessAddresses {
  private static UnaryOperator<Platform> decorator = UnaryOperator.identity();
  private static @Nullable ConfigWatcher watcher;

  private ProcessAddresses() {}

  /**
   * Makes all platforms that are created later follow {@code file}, which now contains {@code
   * config}.
   *
   * @param nodeName the node that the process runs; null for an operator's command
   */
  public static synchronized void followFile(
      Path file, ClusterConfig config, @Nullable String nodeName) {
    if (watcher != null) {
      watcher.close();
    }
    AtomicReference<ClusterConfig> currentConfig = new AtomicReference<>(config);
    watcher = new ConfigWatcher(file, config, currentConfig::set);
    decorator =
        platform ->
            RedirectingNetwork.decoratePlatform(platform, config, nodeName, currentConfig::get);
  }

  /** Returns {@code platform} unchanged if the process follows no file. */
  public static synchronized Platform decoratePlatform(Platform platform) {
    return decorator.apply(platform);
  }
}

package io.crosscut.cli;

import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.platform.Platform;
import io.netty.channel.Channel;
import java.io.IOException;
import java.util.function.Consumer;

/** Replaces the clock, disk and network of a node process. Each default changes nothing. */
public interface HostDecorator {
  default Clock decorateClock(Clock clock) {
    return clock;
  }

  default Disk decorateDisk(Disk disk) throws IOException {
    return disk;
  }

  /** Returns {@code platform} with its network decorated. */
  default Platform decorateNetwork(Platform platform) {
    return platform;
  }

  /** Returns the action to apply to each socket. */
  default Consumer<Channel> createSocketDecorator() {
    return _ -> {};
  }
}

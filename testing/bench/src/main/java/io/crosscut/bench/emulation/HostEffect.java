package io.crosscut.bench.emulation;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.crosscut.bench.services.ServerSet;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One emulated condition of a host. A host has the name of its stand-in, standby or coordinator.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface HostEffect {
  String host();

  /** Nothing that {@code host} sends reaches {@code receivers}. */
  record Partition(String host, List<String> receivers) implements HostEffect {}

  /** Each message to or from {@code host} takes {@code delayNanos} longer. */
  record Delay(String host, long delayNanos) implements HostEffect {}

  /** Limits the backup traffic of each process of {@code host}, in each direction. */
  record BandwidthLimit(String host, double bytesPerSecond) implements HostEffect {}

  /** Moves the wall clock. Offsets add up. */
  record ClockOffset(String host, long offsetMicros) implements HostEffect {}

  /** Both clocks gain {@code driftPpm} from {@code originNanos}. Read when a process starts. */
  record ClockDrift(String host, double driftPpm, long originNanos) implements HostEffect {}

  /** The host was restarted at {@code bootNanos}. Read when a process starts. */
  record Reboot(String host, UUID bootId, long bootNanos) implements HostEffect {}

  /** Limits the written bytes and the syncs of each process; a null does not limit. */
  record DiskLimit(String host, @Nullable Double mibS, @Nullable Double iops)
      implements HostEffect {}

  /** No file can be created or extended. */
  record DiskFull(String host) implements HostEffect {}

  /** Each process records its disk changes in an {@link UndoJournal}. Read when it starts. */
  record Journaling(String host) implements HostEffect {}

  /**
   * Returns the host of the node {@code nodeName}. An agent shares that of its stand-in, or that of
   * the unmodified server with its own index among the agents of the source.
   */
  static String getHost(ClusterConfig config, String nodeName) {
    for (NodeConfig.AgentConfig agent : config.agents()) {
      if (agent.name().equals(nodeName)) {
        String source = agent.source();
        return config.findSource(source).orElseThrow() instanceof NodeConfig
            ? source
            : ServerSet.formatHost(source, config.listAgentsOf(source).indexOf(agent));
      }
    }
    return nodeName;
  }
}

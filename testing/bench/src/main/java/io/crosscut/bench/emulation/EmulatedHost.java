package io.crosscut.bench.emulation;

import io.crosscut.bench.local.LocalCluster;
import io.crosscut.cli.HostDecorator;
import io.crosscut.platform.Address;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.config.NodeConfig;
import io.netty.channel.Channel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Decorates the clock, disk and network of one node process with the effects on its host. */
public final class EmulatedHost implements HostDecorator {

  private final EffectTable table;
  private ClusterConfig config;
  private final String nodeName;
  private final String host;

  public EmulatedHost(Path directory, ClusterConfig config, String nodeName) throws IOException {
    table = new EffectTable(directory);
    this.config = config;
    this.nodeName = nodeName;
    host = HostEffect.getHost(config, nodeName);
  }

  @Override
  public Clock decorateClock(Clock clock) {
    return new EmulatedClock(clock, table, host);
  }

  @Override
  public Disk decorateDisk(Disk disk) throws IOException {
    boolean isJournaled = !table.listEffects(host, HostEffect.Journaling.class).isEmpty();
    return new LimitedDisk(
        isJournaled
            ? new JournalingDisk(disk, new UndoJournal(table.getJournalDirectory(nodeName)))
            : disk,
        table,
        host);
  }

  /** Returns the action that subjects a socket to this host's bandwidth limit. */
  @Override
  public Consumer<Channel> createSocketDecorator() {
    return new BandwidthLimiter(table, host)::attachTo;
  }

  @Override
  public Platform decorateNetwork(Platform platform) {
    return new Platform(
        platform.clock(),
        platform.loop(),
        new EmulatedNetwork(platform, table, host, this::resolveHost),
        platform.disk(),
        platform.random());
  }

  /** An unknown address belongs to a node that was added since this process started. */
  private String resolveHost(Address address) {
    if (findHost(address).isEmpty()) {
      config = ConfigFiles.read(LocalCluster.findConfigFile(table.getDirectory()));
    }
    return findHost(address)
        .orElseThrow(() -> new IllegalArgumentException("no node listens on " + address));
  }

  private Optional<String> findHost(Address address) {
    return Stream.<NodeConfig>concat(
            config.coordinators().stream().filter(node -> node.address().equals(address)),
            config.standbys().stream()
                .filter(
                    node ->
                        node.address().equals(address)
                            || node.getAddressFromPrimary().equals(address)))
        .map(NodeConfig::name)
        .findFirst();
  }
}

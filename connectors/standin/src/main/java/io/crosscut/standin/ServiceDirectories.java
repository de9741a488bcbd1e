package io.crosscut.standin;

import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig;
import io.crosscut.standinclient.ServiceDirectory;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;

/** Derives the routing of clients from a configuration. */
public final class ServiceDirectories {
  private ServiceDirectories() {}

  /** Returns the directory of all stand-ins, or throws what {@link #validateConfig} throws. */
  public static ServiceDirectory fromConfig(ClusterConfig config) {
    Map<String, InetSocketAddress> addressesByStream = new HashMap<>();
    for (NodeConfig.StandinConfig standin : config.standins()) {
      ServiceType.fromConfig(standin).validateStandin(standin);
      InetSocketAddress address =
          InetSocketAddress.createUnresolved(standin.address().host(), standin.address().port());
      standin.streams().forEach(stream -> addressesByStream.put(stream, address));
    }
    try {
      return new ServiceDirectory(config.clusterId(), config.getTimeline(), addressesByStream);
    } catch (IllegalArgumentException e) {
      throw new UsageException(String.valueOf(e.getMessage()), e);
    }
  }

  /** Throws {@link UsageException} if a stand-in's {@code service} or stream names are invalid. */
  public static void validateConfig(ClusterConfig config) {
    fromConfig(config);
  }
}

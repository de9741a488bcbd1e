package io.crosscut.standin;

import io.crosscut.connector.config.ClusterView;
import io.crosscut.platform.UsageException;
import io.crosscut.standinclient.ServiceDirectory;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;

/** Derives the routing of clients from a configuration. */
public final class ServiceDirectories {
  private ServiceDirectories() {}

  /**
   * Returns the directory of all stand-ins, or throws a {@link UsageException} if a {@code service}
   * or a stream name is invalid.
   */
  public static ServiceDirectory fromConfig(ClusterView config) {
    Map<String, InetSocketAddress> addressesByStream = new HashMap<>();
    for (StandinConfig standin : config.listSources(StandinConfig.class)) {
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
}

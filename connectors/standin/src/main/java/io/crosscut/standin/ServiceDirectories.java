package io.crosscut.standin;

import static java.util.Objects.requireNonNull;

import io.crosscut.connector.config.ClusterView;
import io.crosscut.platform.InvalidKeyException;
import io.crosscut.standinclient.ServiceDirectory;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Derives the routing of clients from a configuration. */
public final class ServiceDirectories {
  private ServiceDirectories() {}

  /**
   * Returns the directory of all stand-ins, or throws an {@link InvalidKeyException} if a {@code
   * service} or a stream name is invalid.
   */
  public static ServiceDirectory fromConfig(ClusterView config) {
    List<StandinConfig> standins = config.listSources(StandinConfig.class);
    Map<String, InetSocketAddress> addressesByStream = new HashMap<>();
    Map<String, Integer> lastIndexesByPrefix = new HashMap<>();
    for (int index = 0; index < standins.size(); index++) {
      StandinConfig standin = standins.get(index);
      InetSocketAddress address =
          InetSocketAddress.createUnresolved(standin.address().host(), standin.address().port());
      try {
        ServiceType.fromConfig(standin).validateStandin(standin);
        for (String stream : standin.streams()) {
          addressesByStream.put(stream, address);
          lastIndexesByPrefix.put(ServiceDirectory.getPrefix(stream), index);
        }
      } catch (InvalidKeyException e) {
        throw e.prependTable(formatTable(index));
      } catch (IllegalArgumentException e) {
        throw createStreamsError(index, e.getMessage());
      }
    }
    ServiceDirectory.findMissingStream(addressesByStream.keySet())
        .ifPresent(
            stream -> {
              throw createStreamsError(
                  requireNonNull(lastIndexesByPrefix.get(ServiceDirectory.getPrefix(stream))),
                  ServiceDirectory.describeMissingStream(stream));
            });
    return new ServiceDirectory(config.clusterId(), config.getTimeline(), addressesByStream);
  }

  private static InvalidKeyException createStreamsError(int tableIndex, @Nullable String cause) {
    return new InvalidKeyException(formatTable(tableIndex) + ".streams", "is refused: " + cause);
  }

  private static String formatTable(int index) {
    return "standin[" + index + "]";
  }
}

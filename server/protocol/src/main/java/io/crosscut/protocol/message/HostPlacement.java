package io.crosscut.protocol.message;

import io.crosscut.connector.source.EpochKey;
import io.crosscut.platform.Address;
import io.crosscut.protocol.config.HostConfig;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The hosts that serve a promoted timeline (rule 30). A placement is either replaced by one with
 * the next number, or becomes final. No service starts before that, so a replaced placement has
 * taken no write.
 *
 * @param number starts at 1
 * @param epochKey the first key of all services of the timeline
 * @param activatedHosts sorted; those whose services may have taken writes
 */
public record HostPlacement(
    String region,
    int number,
    List<HostAssignment> hosts,
    EpochKey epochKey,
    boolean isFinal,
    List<String> activatedHosts) {
  /**
   * The sources and coordinators of one {@code [[host]]} table. An agent runs with its source.
   *
   * @param machine the host part of each node's address
   */
  public record HostAssignment(String name, String machine, Map<String, Integer> portsByNode) {}

  /** Creates a placement that is not final. */
  public HostPlacement(String region, int number, List<HostAssignment> hosts, EpochKey epochKey) {
    this(region, number, hosts, epochKey, false, List.of());
  }

  /** Returns the region that runs production after {@code newestPromotion}. */
  public static String getProductionRegion(@Nullable Promotion newestPromotion) {
    return newestPromotion == null || newestPromotion.placement() == null
        ? HostConfig.PRIMARY_REGION
        : newestPromotion.placement().region();
  }

  public Optional<HostAssignment> findHost(String hostName) {
    return hosts.stream().filter(host -> host.name().equals(hostName)).findFirst();
  }

  /** Returns the names of the sources and coordinators of {@code hostName}. */
  public Set<String> listNodeNames(String hostName) {
    return findHost(hostName).map(host -> host.portsByNode().keySet()).orElse(Set.of());
  }

  public Optional<Address> findAddress(String nodeName) {
    for (HostAssignment host : hosts) {
      Integer port = host.portsByNode().get(nodeName);
      if (port != null) {
        return Optional.of(new Address(host.machine(), port));
      }
    }
    return Optional.empty();
  }

  /** Returns {@code successor} if it may replace this placement, and otherwise this one. */
  public HostPlacement replaceWith(HostPlacement successor) {
    return !isFinal && !successor.isFinal && successor.number == number + 1 ? successor : this;
  }

  /** Returns the final form of this placement, unless it has replaced {@code readyNumber}. */
  public HostPlacement finalizeNumber(int readyNumber) {
    return readyNumber == number ? createFinalPlacement(List.of()) : this;
  }

  /** Returns this placement with {@code hostName} in {@link #activatedHosts}, if it is final. */
  public HostPlacement activateHost(String hostName) {
    return isFinal && findHost(hostName).isPresent()
        ? createFinalPlacement(List.of(hostName))
        : this;
  }

  private HostPlacement createFinalPlacement(List<String> addedHosts) {
    return new HostPlacement(
        region,
        number,
        hosts,
        epochKey,
        true,
        Stream.concat(activatedHosts.stream(), addedHosts.stream()).distinct().sorted().toList());
  }

  /** Returns the one of this placement and {@code other} that the catalog has committed later. */
  public HostPlacement selectNewer(@Nullable HostPlacement other) {
    if (other != null && isFinal && other.number == number) {
      return createFinalPlacement(other.activatedHosts);
    }
    return other != null && !isFinal && (other.isFinal || other.number > number) ? other : this;
  }
}

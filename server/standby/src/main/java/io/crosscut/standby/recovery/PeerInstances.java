package io.crosscut.standby.recovery;

import static java.util.Objects.requireNonNull;

import io.crosscut.platform.Disk;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.message.ReplicationProtocol.AddressHistory;
import io.crosscut.protocol.message.ReplicationProtocol.PeerAddresses;
import io.crosscut.standby.store.OptionalValueFile;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that this standby's configuration names a replaced instance of a peer. It stores the
 * addresses that either remaining node has seen replaced. Such an address is valid again only once
 * both their configurations have it. An edited address may be wrong, so its replacement is pending,
 * and not stored, until an instance has connected from there.
 */
public final class PeerInstances {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerInstances.class);
  private static final FileFormat FORMAT = new FileFormat("XPIN", 1);

  private record StoredPeerInstances(Map<String, AddressHistory> histories) {}

  private final OptionalValueFile<StoredPeerInstances> file;
  private final Map<String, AddressHistory> histories = new TreeMap<>();
  private final Map<String, String> configuredAddresses = new TreeMap<>();
  private final List<String> peerNames;
  private final StandbyConfig self;

  /** By peer, the address at which its last connected instance listens. */
  private final Map<String, String> listenAddresses = new TreeMap<>();

  /** By peer, the other peer if that has a new address for it and knows no instance there. */
  private final Map<String, String> pendingReplacementReporters = new TreeMap<>();

  public PeerInstances(Disk disk, ClusterConfig config, StandbyConfig self) throws IOException {
    this.self = self;
    file =
        new OptionalValueFile<>(
            disk, self.dataDirectory().resolve("peers"), FORMAT, StoredPeerInstances.class);
    peerNames = config.listPeers(self).stream().map(StandbyConfig::name).toList();
    file.readValue().ifPresent(stored -> histories.putAll(stored.histories()));
    updateConfig(config);
  }

  /** Returns whether the configured address of {@code peerName} is that of a replaced instance. */
  private boolean isReplaced(String peerName) {
    AddressHistory history = histories.get(peerName);
    String address = configuredAddresses.get(peerName);
    return history != null && address != null && history.replaced().contains(address);
  }

  /**
   * Returns whether this node must exchange no state and no Raft message with {@code peerName}. A
   * pending replacement counts only while {@code isResponsive} accepts the peer that reports it,
   * because no other node can withdraw it.
   */
  public boolean isIgnored(String peerName, Predicate<String> isResponsive) {
    String reporter = pendingReplacementReporters.get(peerName);
    return isReplaced(peerName)
        || (reporter != null
            && !pendingReplacementReporters.containsKey(reporter)
            && isResponsive.test(reporter));
  }

  public PeerAddresses describeAddresses() {
    Map<String, String> addresses = new TreeMap<>(configuredAddresses);
    addresses.put(self.name(), self.address().toString());
    return new PeerAddresses(new TreeMap<>(histories), addresses);
  }

  public void updateConfig(ClusterConfig config) {
    for (StandbyConfig peer : config.standbys()) {
      String name = peer.name();
      String address = peer.address().toString();
      if (peerNames.contains(name) && !address.equals(configuredAddresses.put(name, address))) {
        pendingReplacementReporters.remove(name);
        storeHistory(name, histories.getOrDefault(name, new AddressHistory(address, List.of())));
        if (isReplaced(name)) {
          logReplacement(name);
        }
        acceptListenAddress(name);
      }
    }
  }

  /** Takes the address of the peer {@code senderName}, and what it knows about the other peer. */
  public void mergeAddresses(String senderName, PeerAddresses remote) {
    configuredAddresses.forEach(
        (name, address) -> {
          String remoteAddress = remote.configuredAddresses().get(name);
          AddressHistory remoteHistory = remote.histories().get(name);
          if (remoteAddress == null) {
            return;
          }
          if (name.equals(senderName)) {
            listenAddresses.put(name, remoteAddress);
          } else if (remoteHistory != null) {
            mergeHistory(name, remoteHistory, address.equals(remoteAddress));
            if (address.equals(remoteAddress)
                || !address.equals(remoteHistory.current())
                || requireNonNull(histories.get(name)).replaced().contains(remoteAddress)) {
              pendingReplacementReporters.remove(name);
            } else if (pendingReplacementReporters.put(name, senderName) == null) {
              LOGGER.warn(
                  "ignoring {} at {} while {} runs with the address {} for it; give all standbys"
                      + " the same configuration",
                  name,
                  address,
                  senderName,
                  remoteAddress);
            }
          }
          acceptListenAddress(name);
        });
  }

  private void mergeHistory(String name, AddressHistory remoteHistory, boolean isAddressAgreed) {
    boolean wasReplaced = isReplaced(name);
    AddressHistory own = requireNonNull(histories.get(name));
    storeHistory(
        name,
        new AddressHistory(
            own.current(),
            uniteAddresses(own.replaced(), remoteHistory.replaced()).stream()
                .filter(other -> !isAddressAgreed || !other.equals(configuredAddresses.get(name)))
                .toList()));
    if (!wasReplaced && isReplaced(name)) {
      logReplacement(name);
    }
  }

  /** Stores a replacement if an instance of {@code name} runs at the configured address. */
  private void acceptListenAddress(String name) {
    String address = listenAddresses.get(name);
    if (address != null && address.equals(configuredAddresses.get(name)) && !isReplaced(name)) {
      storeHistory(name, replaceCurrent(requireNonNull(histories.get(name)), address));
    }
  }

  private static AddressHistory replaceCurrent(AddressHistory history, String address) {
    return new AddressHistory(
        address,
        uniteAddresses(history.replaced(), List.of(history.current())).stream()
            .filter(other -> !other.equals(address))
            .toList());
  }

  private static List<String> uniteAddresses(List<String> older, List<String> newer) {
    return Stream.concat(older.stream(), newer.stream()).distinct().toList();
  }

  private void storeHistory(String name, AddressHistory history) {
    if (!history.equals(histories.put(name, history))) {
      file.writeValue(new StoredPeerInstances(new TreeMap<>(histories)));
    }
  }

  private void logReplacement(String name) {
    LOGGER.warn(
        "ignoring {} at {}, because that instance was replaced; give all standbys the same"
            + " configuration",
        name,
        configuredAddresses.get(name));
  }
}

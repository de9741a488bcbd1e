package io.crosscut.standby;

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
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that this standby's configuration names a replaced instance of a peer. It stores the
 * addresses that either remaining node has seen replaced. Such an address is valid again only once
 * both their configurations have it.
 */
final class PeerInstances {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerInstances.class);
  private static final FileFormat FORMAT = new FileFormat("XPIN", 1);

  private record StoredPeerInstances(Map<String, AddressHistory> histories) {}

  private final OptionalValueFile<StoredPeerInstances> file;
  private final Map<String, AddressHistory> histories = new TreeMap<>();
  private final Map<String, String> configuredAddresses = new TreeMap<>();
  private final List<String> peerNames;

  PeerInstances(Disk disk, ClusterConfig config, StandbyConfig self) throws IOException {
    file =
        new OptionalValueFile<>(
            disk, self.dataDirectory().resolve("peers"), FORMAT, StoredPeerInstances.class);
    peerNames = config.listPeers(self).stream().map(StandbyConfig::name).toList();
    file.readValue().ifPresent(stored -> histories.putAll(stored.histories()));
    updateConfig(config);
  }

  /** Returns whether the configured address of {@code peerName} is that of a replaced instance. */
  boolean isReplaced(String peerName) {
    AddressHistory history = histories.get(peerName);
    String address = configuredAddresses.get(peerName);
    return history != null && address != null && history.replaced().contains(address);
  }

  PeerAddresses describeAddresses() {
    return new PeerAddresses(new TreeMap<>(histories), new TreeMap<>(configuredAddresses));
  }

  void updateConfig(ClusterConfig config) {
    for (StandbyConfig peer : config.standbys()) {
      if (peerNames.contains(peer.name())
          && !peer.address()
              .toString()
              .equals(configuredAddresses.put(peer.name(), peer.address().toString()))) {
        if (isReplaced(peer.name())) {
          logReplacement(peer.name());
        } else {
          acceptAddress(peer.name(), peer.address().toString());
        }
      }
    }
  }

  /** Takes what one peer knows about the other. */
  void mergeAddresses(PeerAddresses remote) {
    configuredAddresses.forEach(
        (name, address) -> {
          AddressHistory remoteHistory = remote.histories().get(name);
          if (remoteHistory == null) {
            return;
          }
          boolean wasReplaced = isReplaced(name);
          AddressHistory own = requireNonNull(histories.get(name));
          AddressHistory merged =
              new AddressHistory(
                  own.current(), uniteAddresses(own.replaced(), remoteHistory.replaced()));
          storeHistory(
              name,
              address.equals(remote.configuredAddresses().get(name))
                  ? replaceCurrent(merged, address)
                  : merged);
          if (!wasReplaced && isReplaced(name)) {
            logReplacement(name);
          }
        });
  }

  private void acceptAddress(String name, String address) {
    storeHistory(
        name,
        replaceCurrent(
            histories.getOrDefault(name, new AddressHistory(address, List.of())), address));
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

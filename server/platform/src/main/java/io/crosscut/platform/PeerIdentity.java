package io.crosscut.platform;

import java.util.UUID;

/** The node or operator that a certificate identifies. */
public record PeerIdentity(UUID clusterId, Role role, String name) {
  @Override
  public String toString() {
    return role + " '" + name + "' of cluster_id " + clusterId;
  }
}

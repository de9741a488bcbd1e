package io.crosscut.platform;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The node or operator that a certificate identifies.
 *
 * @param accessRole null for a node
 */
public record PeerIdentity(
    UUID clusterId, Role role, String name, @Nullable AccessRole accessRole) {
  /** Creates the identity of a node, or of an administrator. */
  public PeerIdentity(UUID clusterId, Role role, String name) {
    this(clusterId, role, name, role == Role.OPERATOR ? AccessRole.ADMIN : null);
  }

  /** Compares everything except {@code accessRole}. */
  public boolean hasSameName(PeerIdentity other) {
    return clusterId.equals(other.clusterId) && role == other.role && name.equals(other.name);
  }

  /** Returns whether this is an operator whose role includes {@code requiredRole}. */
  public boolean hasAccess(AccessRole requiredRole) {
    return accessRole != null && accessRole.includesRole(requiredRole);
  }

  /** Returns why this operator is refused {@code action}, which needs {@code requiredRole}. */
  public String describeDenial(String action, AccessRole requiredRole) {
    return "the key of operator '%s' has the role '%s', and %s needs the role '%s'"
        .formatted(name, accessRole, action, requiredRole);
  }

  @Override
  public String toString() {
    return role + " '" + name + "' of cluster_id " + clusterId;
  }
}

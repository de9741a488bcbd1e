package io.crosscut.protocol.session;

import io.crosscut.platform.Address;
import io.crosscut.platform.Role;

/** A node to connect to. Its role and name identify it; the address only locates it. */
public record Endpoint(Role role, String name, Address address) {
  public static Endpoint ofStandby(String name, Address address) {
    return new Endpoint(Role.STANDBY, name, address);
  }

  public static Endpoint ofCoordinator(String name, Address address) {
    return new Endpoint(Role.COORDINATOR, name, address);
  }

  @Override
  public String toString() {
    return role + " '" + name + "' at " + address;
  }
}

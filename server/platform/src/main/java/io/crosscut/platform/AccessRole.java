package io.crosscut.platform;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** The permissions of an operator's key. Each role includes those before it. */
public enum AccessRole {
  /** Reads the status, the list of cuts and the audit log. Reads no data, and decides nothing. */
  MONITOR,
  /** Also reads data, and leases the cuts that it reads. */
  RESTORE,
  /** The key of a failover host, which also records its own activation. */
  HOST,
  /** Makes every decision. A certificate without a role has this one. */
  ADMIN;

  public static Optional<AccessRole> findByName(String name) {
    return Stream.of(values()).filter(role -> role.toString().equals(name)).findFirst();
  }

  public boolean includesRole(AccessRole other) {
    return compareTo(other) >= 0;
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}

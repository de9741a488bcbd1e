package io.crosscut.protocol.message;

import java.util.Optional;

/** The purpose of a follower's lease, which tells the catalog nodes where its warm copy is. */
public final class FollowerLeases {
  private static final String PURPOSE_PREFIX = "follow into ";

  /** The catalog refuses a purpose of over 256 characters. */
  private static final int MAX_LOCATION_LENGTH = 240;

  private FollowerLeases() {}

  public static String formatPurpose(String location) {
    return PURPOSE_PREFIX + location.substring(0, Math.min(location.length(), MAX_LOCATION_LENGTH));
  }

  public static Optional<String> findLocation(String purpose) {
    return purpose.startsWith(PURPOSE_PREFIX)
        ? Optional.of(purpose.substring(PURPOSE_PREFIX.length()))
        : Optional.empty();
  }
}

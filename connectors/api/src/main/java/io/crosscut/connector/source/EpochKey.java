package io.crosscut.connector.source;

import java.util.random.RandomGenerator;

/**
 * The secret with which the services of a timeline prove to each other that an epoch was opened. No
 * application has it. See journal/epoch-authentication.md.
 *
 * @param firstEnforcedEpoch a service refuses a token of this or a later epoch without a valid MAC.
 *     It is set once every service has the secret, so no authentic token of these epochs lacks one
 */
public record EpochKey(long secretHigh, long secretLow, long firstEnforcedEpoch) {
  private static final long NOT_ENFORCED = Long.MAX_VALUE;

  public static EpochKey generate(RandomGenerator random) {
    return new EpochKey(random.nextLong(), random.nextLong(), NOT_ENFORCED);
  }

  public boolean isEnforced() {
    return firstEnforcedEpoch != NOT_ENFORCED;
  }

  public EpochKey enforceFrom(long epoch) {
    return new EpochKey(secretHigh, secretLow, epoch);
  }

  public boolean hasSecretOf(EpochKey other) {
    return secretHigh == other.secretHigh && secretLow == other.secretLow;
  }

  /** Returns whether this key has another secret than {@code stored}, or adds its enforcement. */
  public boolean supersedes(EpochKey stored) {
    return !hasSecretOf(stored) || (isEnforced() && !stored.isEnforced());
  }

  /** Omits the secret. */
  @Override
  public String toString() {
    return "EpochKey[firstEnforcedEpoch=" + firstEnforcedEpoch + "]";
  }
}

package io.crosscut.protocol.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits the connections of one listener, so that they leave the process descriptors for its files.
 * At the limit a new connection replaces the oldest unidentified one, so idle sockets cannot
 * exclude a peer. Thread-safe.
 */
public final class ConnectionBudget<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionBudget.class);
  private static final Pattern FILE_LIMIT_LINE = Pattern.compile("Max open files +(\\d{1,10}) ");
  private static final int DEFAULT_FILE_LIMIT = 1024;
  private static final int MAX_UNIDENTIFIED_COUNT = 2048;
  private static final long WARNING_INTERVAL_NANOS = SECONDS.toNanos(60);

  private final Address address;
  private final int maxCount;
  private final SequencedSet<T> idle = new LinkedHashSet<>();
  private final SequencedSet<T> active = new LinkedHashSet<>();
  private final Set<T> identified = new HashSet<>();
  private int openCount;
  private long nextWarningAtNanos = System.nanoTime();

  public ConnectionBudget(Address address, int maxCount) {
    this.address = address;
    this.maxCount = maxCount;
  }

  /** Returns this process's RLIMIT_NOFILE, which the JVM has raised to the hard limit. */
  public static int readFileLimit() {
    try {
      Matcher line = FILE_LIMIT_LINE.matcher(Files.readString(Path.of("/proc/self/limits")));
      return line.find()
          ? Math.clamp(Long.parseLong(line.group(1)), 0, Integer.MAX_VALUE)
          : DEFAULT_FILE_LIMIT;
    } catch (IOException _) {
      return DEFAULT_FILE_LIMIT;
    }
  }

  /** Adds an accepted connection, and returns the one that the caller must close, if any. */
  public synchronized Optional<T> addConnection(T connection) {
    openCount++;
    idle.add(connection);
    int unidentifiedCount = idle.size() + active.size();
    if (unidentifiedCount <= Math.min(maxCount - identified.size(), MAX_UNIDENTIFIED_COUNT)) {
      return Optional.empty();
    }
    warnOfLimit();
    // Taking from the larger set keeps either kind from displacing all of the other.
    return Optional.of((idle.size() > active.size() ? idle : active).removeFirst());
  }

  /** Records that {@code connection} has sent its first bytes. */
  public synchronized void markActive(T connection) {
    if (idle.remove(connection)) {
      active.add(connection);
    }
  }

  /** Records that {@code connection} belongs to the cluster, and must not be replaced. */
  public synchronized void markIdentified(T connection) {
    if (idle.remove(connection) || active.remove(connection)) {
      identified.add(connection);
    }
  }

  /** Call it once for each added connection, when its descriptor is closed. */
  public synchronized void removeConnection(T connection) {
    openCount--;
    idle.remove(connection);
    active.remove(connection);
    identified.remove(connection);
  }

  /** Returns whether accepting must wait until replaced connections are closed. */
  public synchronized boolean isExceeded() {
    return openCount > maxCount;
  }

  private void warnOfLimit() {
    long nowNanos = System.nanoTime();
    if (nowNanos - nextWarningAtNanos >= 0) {
      nextWarningAtNanos = nowNanos + WARNING_INTERVAL_NANOS;
      LOGGER.warn(
          "closing connections to {}, which has {} identified and {} other ones; find their source"
              + " with 'ss -tn', and raise the limit of open files if it is below 65536",
          address,
          identified.size(),
          idle.size() + active.size());
    }
  }
}

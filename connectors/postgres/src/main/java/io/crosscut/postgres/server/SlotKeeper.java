package io.crosscut.postgres.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.platform.Address;
import io.crosscut.postgres.PostgresConfig;
import io.crosscut.postgres.wal.Lsn;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the WAL that the standbys lack (rule 13), with a physical replication slot on the primary
 * and on each replica: slots are not replicated, and any replica can become the primary. Each
 * server has a thread, so an unreachable one delays nothing.
 */
public final class SlotKeeper implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlotKeeper.class);
  private static final Duration UPDATE_INTERVAL = Duration.ofMillis(500);

  private static final String SLOT_QUERY =
      """
      SELECT current_setting('max_slot_wal_keep_size') <> '-1', slot_name IS NOT NULL, restart_lsn,
             wal_status = 'lost'
      FROM (SELECT 1) server LEFT JOIN pg_replication_slots ON slot_name = ?\
      """;

  /**
   * A replica's slot cannot pass its replay position, and no slot can go back. A slot that stays is
   * also passed to the function, which restarts its {@code idle_replication_slot_timeout}.
   */
  private static final String ADVANCE_QUERY =
      """
      SELECT pg_replication_slot_advance(slot_name, GREATEST(restart_lsn, LEAST(?::pg_lsn, end_lsn)))
      FROM pg_replication_slots,
        (SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn()
                     ELSE pg_current_wal_flush_lsn() END) server (end_lsn)
      WHERE slot_name = ? AND restart_lsn <= end_lsn AND NOT active\
      """;

  private final Supplier<PostgresConfig> config;
  private final UUID clusterId;
  private final Map<Address, Thread> threads = new HashMap<>();
  private volatile long retainedLsn;

  public SlotKeeper(Supplier<PostgresConfig> config, UUID clusterId) {
    this.config = config;
    this.clusterId = clusterId;
  }

  /** Returns a name that differs for each backup and source, and is the same for all agents. */
  public String getSlotName() {
    UUID hash = UUID.nameUUIDFromBytes((clusterId + "/" + config.get().name()).getBytes(UTF_8));
    return "crosscut_%016x".formatted(hash.getLeastSignificantBits());
  }

  /** Retains all WAL that {@code primary} writes from now on, until {@link #retainFrom}. */
  public void retainNewWal(SqlConnection primary) throws IOException {
    retainFrom(0);
    createSlotIfMissing(primary);
  }

  /** Lets the servers discard the WAL before {@code lsn}, soon after this call. */
  public void retainFrom(long lsn) {
    retainedLsn = lsn;
    List<Address> addresses = config.get().addresses();
    threads.forEach(
        (address, thread) -> {
          if (!addresses.contains(address)) {
            thread.interrupt();
          }
        });
    threads.keySet().retainAll(addresses);
    for (Address address : addresses) {
      threads.computeIfAbsent(
          address,
          _ -> Thread.ofPlatform().name("postgres-slot").daemon().start(() -> keepSlot(address)));
    }
  }

  /** Leaves the slots for the next agent. */
  @Override
  public void close() {
    threads.values().forEach(Thread::interrupt);
    threads.clear();
  }

  private void keepSlot(Address address) {
    String lastFailure = "";
    try {
      while (true) {
        try (SqlConnection connection =
            ServerConnections.openSqlConnection(config.get(), address)) {
          while (true) {
            createSlotIfMissing(connection);
            connection.queryRows(ADVANCE_QUERY, Lsn.formatLsn(retainedLsn), getSlotName());
            lastFailure = "";
            Thread.sleep(UPDATE_INTERVAL);
          }
        } catch (IOException e) {
          if (!lastFailure.equals(e.toString())) {
            lastFailure = e.toString();
            LOGGER.warn("cannot update replication slot {}: {}", getSlotName(), e.getMessage());
          }
        }
        Thread.sleep(UPDATE_INTERVAL);
      }
    } catch (InterruptedException _) {
      // The keeper is closed, or the address has left the configuration.
    }
  }

  private void createSlotIfMissing(SqlConnection connection) throws IOException {
    if (hasValidSlot(connection.queryRow(SLOT_QUERY, getSlotName()))) {
      return;
    }
    // The source thread and this server's thread can both get here.
    connection.queryRow("SELECT pg_advisory_lock(hashtextextended(?, 0))", getSlotName());
    List<String> slot = connection.queryRow(SLOT_QUERY, getSlotName());
    if (!hasValidSlot(slot)) {
      if (!slot.get(0).equals("t")) {
        throw new IOException(
            "PostgreSQL at %s has max_slot_wal_keep_size = -1, so a backlog could fill its disk; set a limit"
                .formatted(connection.getAddress()));
      }
      if (slot.get(1).equals("t")) {
        connection.queryRow("SELECT pg_drop_replication_slot(?)", getSlotName());
      }
      connection.queryRow("SELECT pg_create_physical_replication_slot(?, true)", getSlotName());
    }
    // After an exception the caller closes the connection, which also releases the lock.
    connection.queryRow("SELECT pg_advisory_unlock_all()");
  }

  /** A slot that has exceeded {@code max_slot_wal_keep_size} stays, but retains nothing. */
  private static boolean hasValidSlot(List<String> slot) {
    return !slot.get(2).isEmpty() && !slot.get(3).equals("t");
  }
}

package io.crosscut.postgres.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.crosscut.platform.Address;
import io.crosscut.platform.Clock;
import io.crosscut.postgres.PostgresConfig;
import io.crosscut.postgresclient.WalHistory;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Watches which of a source's servers is the primary with the newest timeline. Each server has a
 * thread and a connection, so a promotion is noticed at once, also while another server is silent.
 */
public final class PrimaryFinder implements Closeable {
  /**
   * The chosen server.
   *
   * @param isOnlyCandidate false if a server that has not answered may have a newer timeline
   */
  public record Primary(Address address, boolean isOnlyCandidate) {}

  /** A server is silent once its answer is this much overdue. */
  private static final long SILENCE_NANOS = MILLISECONDS.toNanos(200);

  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  /** Longer than an epoch, because a poll in flight would delay the next confirmation. */
  private static final long CONFIRMED_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  /** A server logs each refused connection. */
  private static final long RECONNECT_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  private static final long REPLICA = 0;
  private static final long FAILED = -1;
  private static final String TIMELINE_QUERY =
      "SELECT CASE WHEN pg_is_in_recovery() THEN '0'"
          + " ELSE left(pg_walfile_name(pg_current_wal_insert_lsn()), 8) END, "
          + WalHistory.RUN_ID_SQL;

  /** The newest answer of one server. The finder's lock guards it. */
  private final class Watcher {
    final Address address;
    final Thread thread =
        Thread.ofPlatform().name("postgres-finder").daemon().unstarted(this::watchServer);
    long timeline = FAILED;
    String failure = "";

    /** That of the last answer as a replica, or 0. Only the watcher's thread writes it. */
    volatile long replicaRunId;

    /** The newest search that had started before the query of the answer. */
    long answeredSearch = -1;

    /** The newest confirmation that was requested before the query of the answer. */
    long answeredConfirmation;

    /** That for the query in progress. */
    long askedConfirmation;

    /** When the first query after the server's last reply was or is due. */
    long askedAtNanos = clock.getMonotonicNanos();

    Watcher(Address address) {
      this.address = address;
    }

    boolean hasAnswered() {
      return answeredSearch == searchCount;
    }

    boolean owesConfirmation() {
      return timeline == REPLICA && answeredConfirmation != confirmationCount;
    }

    String describeAnswer() {
      if (!hasAnswered()) {
        return address + " does not answer";
      }
      return timeline == FAILED ? failure : address + " is a replica";
    }

    private void watchServer() {
      try {
        while (true) {
          long search = getSearchCount();
          boolean hasReplied = false;
          try (SqlConnection sql = ServerConnections.openSqlConnection(config.get(), address)) {
            while (true) {
              List<String> row = sql.queryRow(TIMELINE_QUERY);
              long answer = Long.parseLong(row.get(0), 16);
              if (answer == REPLICA) {
                replicaRunId = Long.parseLong(row.get(1));
              }
              hasReplied = true;
              timelineListener.accept(answer);
              recordAnswer(search, answer, "");
              search = getSearchCount();
            }
          } catch (IOException | RuntimeException e) {
            // An older connection can be from before a restart, so only a new one decides.
            if (!hasReplied) {
              recordAnswer(search, FAILED, String.valueOf(e.getMessage()));
            }
          }
        }
      } catch (InterruptedException _) {
        // The finder is closed, or the address has left the configuration.
      }
    }

    /** Returns when the next query is due. */
    private void recordAnswer(long search, long answer, String message)
        throws InterruptedException {
      synchronized (PrimaryFinder.this) {
        long intervalNanos =
            answer == REPLICA && answeredConfirmation != askedConfirmation
                ? CONFIRMED_INTERVAL_NANOS
                : POLL_INTERVAL_NANOS;
        answeredSearch = search;
        answeredConfirmation = askedConfirmation;
        timeline = answer;
        failure = message;
        PrimaryFinder.this.notifyAll();
        long dueNanos =
            clock.getMonotonicNanos()
                + (answer == FAILED ? RECONNECT_INTERVAL_NANOS : intervalNanos);
        if (answer != FAILED) {
          askedAtNanos = dueNanos;
        }
        while (hasAnswered() && !owesConfirmation() && clock.getMonotonicNanos() - dueNanos < 0) {
          NANOSECONDS.timedWait(PrimaryFinder.this, dueNanos - clock.getMonotonicNanos());
        }
        askedConfirmation = confirmationCount;
        if (answer != FAILED && clock.getMonotonicNanos() - dueNanos < 0) {
          askedAtNanos = clock.getMonotonicNanos();
        }
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
      }
    }
  }

  private final Supplier<PostgresConfig> config;
  private final Clock clock;
  private final LongConsumer timelineListener;
  private final Map<Address, Watcher> watchers = new LinkedHashMap<>();
  private long searchCount;
  private long confirmationCount;

  /**
   * Contacts no server before the first search.
   *
   * @param timelineListener gets the timeline of each answer, on the finder's threads
   */
  public PrimaryFinder(
      Supplier<PostgresConfig> config, Clock clock, LongConsumer timelineListener) {
    this.config = config;
    this.clock = clock;
    this.timelineListener = timelineListener;
  }

  /**
   * Uses only answers from after the call. While a server has not answered and no primary has
   * {@code expectedTimeline} or a later one, waits until the timeout: a replica can be promoted at
   * any moment.
   */
  public synchronized Primary findPrimary(long expectedTimeline) throws IOException {
    searchCount++;
    updateWatchers();
    notifyAll();
    long startNanos = clock.getMonotonicNanos();
    while (!canEndSearch(expectedTimeline, startNanos)) {
      awaitAnswer();
    }
    Watcher primary =
        findNewestPrimary()
            .orElseThrow(
                () ->
                    new IOException(
                        watchers.values().stream()
                            .map(Watcher::describeAnswer)
                            .collect(
                                Collectors.joining("; ", "found no PostgreSQL primary: ", ""))));
    return new Primary(
        primary.address,
        watchers.values().stream()
            .allMatch(watcher -> watcher.hasAnswered() && watcher.timeline != FAILED));
  }

  /** Asks each replica whether it still is one, without waiting for the answers. */
  public synchronized void requestConfirmation() {
    confirmationCount++;
    notifyAll();
  }

  /**
   * Returns the newest timeline of any server, once each replica has answered the last {@link
   * #requestConfirmation} or is silent.
   */
  public synchronized long awaitNewestTimeline() throws IOException {
    while (watchers.values().stream()
        .anyMatch(
            watcher ->
                watcher.owesConfirmation()
                    && clock.getMonotonicNanos() - watcher.askedAtNanos <= SILENCE_NANOS)) {
      awaitAnswer();
    }
    return getNewestTimeline();
  }

  /** Returns the newest timeline in the servers' last answers. */
  public synchronized long getNewestTimeline() {
    return findNewestPrimary().map(primary -> primary.timeline).orElse(REPLICA);
  }

  /** Returns the last run in which each server has answered as a replica. */
  public synchronized List<Long> listReplicaRunIds() {
    return watchers.values().stream()
        .map(watcher -> watcher.replicaRunId)
        .filter(runId -> runId != 0)
        .toList();
  }

  /** Disconnects until the next search. */
  @Override
  public synchronized void close() {
    watchers.values().forEach(watcher -> watcher.thread.interrupt());
    watchers.clear();
  }

  private void awaitAnswer() throws InterruptedIOException {
    try {
      NANOSECONDS.timedWait(this, POLL_INTERVAL_NANOS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while searching for the PostgreSQL primary");
    }
  }

  private synchronized long getSearchCount() {
    return searchCount;
  }

  private boolean canEndSearch(long expectedTimeline, long startNanos) {
    long nowNanos = clock.getMonotonicNanos();
    List<Watcher> pending =
        watchers.values().stream().filter(watcher -> !watcher.hasAnswered()).toList();
    if (pending.isEmpty() || nowNanos - startNanos > config.get().getTimeout().toNanos()) {
      return true;
    }
    return findNewestPrimary().filter(primary -> primary.timeline >= expectedTimeline).isPresent()
        && pending.stream().allMatch(watcher -> nowNanos - watcher.askedAtNanos > SILENCE_NANOS);
  }

  private Optional<Watcher> findNewestPrimary() {
    return watchers.values().stream()
        .filter(watcher -> watcher.hasAnswered() && watcher.timeline > REPLICA)
        .max(Comparator.comparingLong(watcher -> watcher.timeline));
  }

  private void updateWatchers() {
    List<Address> addresses = config.get().addresses();
    for (Watcher watcher : List.copyOf(watchers.values())) {
      if (!addresses.contains(watcher.address)) {
        watcher.thread.interrupt();
        watchers.remove(watcher.address);
      }
    }
    for (Address address : addresses) {
      if (!watchers.containsKey(address)) {
        Watcher watcher = new Watcher(address);
        watchers.put(address, watcher);
        watcher.thread.start();
      }
    }
  }
}

package io.crosscut.postgres.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Address;
import io.crosscut.platform.Clock;
import io.crosscut.postgres.PostgresConfig;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Asks all of a source's servers at once which of them is the primary with the newest timeline. */
public final class PrimaryFinder {
  /**
   * The chosen server.
   *
   * @param isOnlyCandidate false if a server that has not answered may have a newer timeline
   */
  public record Primary(Address address, boolean isOnlyCandidate) {}

  /** The answers of one round. */
  private static final class Round {
    final List<String> descriptions = new ArrayList<>();
    @Nullable Address primary;
    long timeline = REPLICA;
    boolean haveAllAnswered = true;
  }

  /** A silent server delays a round by only this much. */
  private static final long ROUND_TIMEOUT_MS = 200;

  private static final long POLL_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long REPLICA = 0;
  private static final String TIMELINE_QUERY =
      "SELECT CASE WHEN pg_is_in_recovery() THEN '0'"
          + " ELSE left(pg_walfile_name(pg_current_wal_insert_lsn()), 8) END";

  private final Clock clock;

  /** An unanswered query stays for the next round, so that a slow primary is still found. */
  private final Map<Address, CompletableFuture<Long>> queries = new LinkedHashMap<>();

  private long polledAtNanos;

  public PrimaryFinder(Clock clock) {
    this.clock = clock;
  }

  /**
   * While a server is silent and no primary has {@code expectedTimeline} or a later one, asks the
   * others again until the timeout: one of them can be promoted at any moment.
   */
  public Primary findPrimary(PostgresConfig config, long expectedTimeline) throws IOException {
    long deadlineNanos = clock.getMonotonicNanos() + config.getTimeout().toNanos();
    queries.values().removeIf(Future::isDone);
    Round round;
    do {
      startQueries(config);
      awaitQueries();
      round = takeAnswers();
    } while (round.timeline < expectedTimeline
        && !queries.isEmpty()
        && clock.getMonotonicNanos() - deadlineNanos < 0);
    if (round.primary == null) {
      throw new IOException(
          "found no PostgreSQL primary: " + String.join("; ", round.descriptions));
    }
    return new Primary(round.primary, round.haveAllAnswered);
  }

  /** Returns the newest timeline that a primary has reported since the last call; never waits. */
  public long pollNewestTimeline(PostgresConfig config) {
    long timeline = takeAnswers().timeline;
    if (clock.getMonotonicNanos() - polledAtNanos > POLL_INTERVAL_NANOS) {
      polledAtNanos = clock.getMonotonicNanos();
      startQueries(config);
    }
    return timeline;
  }

  private void startQueries(PostgresConfig config) {
    queries.keySet().retainAll(config.addresses());
    for (Address address : config.addresses()) {
      queries.computeIfAbsent(address, _ -> startQuery(config, address));
    }
  }

  private static CompletableFuture<Long> startQuery(PostgresConfig config, Address address) {
    CompletableFuture<Long> timeline = new CompletableFuture<>();
    Thread.ofPlatform()
        .name("postgres-finder")
        .daemon()
        .start(
            () -> {
              try (SqlConnection connection =
                  ServerConnections.openSqlConnection(config, address)) {
                timeline.complete(
                    Long.parseLong(connection.queryRow(TIMELINE_QUERY).getFirst(), 16));
              } catch (IOException | RuntimeException e) {
                timeline.completeExceptionally(e);
              }
            });
    return timeline;
  }

  private void awaitQueries() throws InterruptedIOException {
    try {
      CompletableFuture.allOf(queries.values().toArray(CompletableFuture<?>[]::new))
          .get(ROUND_TIMEOUT_MS, MILLISECONDS);
    } catch (ExecutionException | TimeoutException _) {
      // takeAnswers examines each query.
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while searching for the PostgreSQL primary");
    }
  }

  private Round takeAnswers() {
    Round round = new Round();
    for (var entry : new LinkedHashMap<>(queries).entrySet()) {
      Address address = entry.getKey();
      Future<Long> query = entry.getValue();
      if (!query.isDone()) {
        round.haveAllAnswered = false;
        round.descriptions.add(address + " does not answer");
        continue;
      }
      queries.remove(address);
      if (query.state() == Future.State.FAILED) {
        round.haveAllAnswered = false;
        round.descriptions.add(String.valueOf(query.exceptionNow().getMessage()));
      } else if (query.resultNow() == REPLICA) {
        round.descriptions.add(address + " is a replica");
      } else if (query.resultNow() > round.timeline) {
        round.timeline = query.resultNow();
        round.primary = address;
      }
    }
    return round;
  }
}

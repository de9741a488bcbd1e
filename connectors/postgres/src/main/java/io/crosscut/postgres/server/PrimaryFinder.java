package io.crosscut.postgres.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.Address;
import io.crosscut.postgres.PostgresConfig;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;

/** Asks all of a source's servers at once which of them is the primary with the newest timeline. */
public final class PrimaryFinder {
  /**
   * The chosen server.
   *
   * @param isOnlyCandidate false if a server that has not answered may have a newer timeline
   */
  public record Primary(Address address, boolean isOnlyCandidate) {}

  /** After the first answer, a silent server delays the search by only this much. */
  private static final long STRAGGLER_TIMEOUT_MS = 200;

  private static final long REPLICA = 0;
  private static final String TIMELINE_QUERY =
      "SELECT CASE WHEN pg_is_in_recovery() THEN '0'"
          + " ELSE left(pg_walfile_name(pg_current_wal_insert_lsn()), 8) END";

  /** An unanswered query stays for the next search, so that a slow primary is still found. */
  private final Map<Address, CompletableFuture<Long>> pendingQueries = new HashMap<>();

  public Primary findPrimary(PostgresConfig config) throws IOException {
    List<Address> addresses = config.addresses();
    pendingQueries.keySet().retainAll(addresses);
    CompletableFuture<Long> firstAnswer = new CompletableFuture<>();
    List<CompletableFuture<Long>> queries = new ArrayList<>();
    for (Address address : addresses) {
      queries.add(pendingQueries.computeIfAbsent(address, _ -> startQuery(config, address)));
      var _ = queries.getLast().thenAccept(firstAnswer::complete);
    }
    CompletableFuture<Void> allAnswers =
        CompletableFuture.allOf(queries.toArray(CompletableFuture<?>[]::new));
    awaitFuture(CompletableFuture.anyOf(firstAnswer, allAnswers), config.getTimeout().toMillis());
    awaitFuture(allAnswers, STRAGGLER_TIMEOUT_MS);

    Address primary = null;
    long newestTimeline = REPLICA;
    boolean haveAllAnswered = true;
    List<String> descriptions = new ArrayList<>();
    for (int index = 0; index < addresses.size(); index++) {
      Address address = addresses.get(index);
      CompletableFuture<Long> query = queries.get(index);
      Future.State state = query.state();
      haveAllAnswered &= state == Future.State.SUCCESS;
      if (state == Future.State.RUNNING) {
        descriptions.add(address + " does not answer");
        continue;
      }
      pendingQueries.remove(address);
      if (state == Future.State.FAILED) {
        if (addresses.size() == 1 && query.exceptionNow() instanceof IOException failure) {
          throw failure;
        }
        descriptions.add(String.valueOf(query.exceptionNow().getMessage()));
      } else if (query.resultNow() == REPLICA) {
        descriptions.add(address + " is a replica");
      } else if (query.resultNow() > newestTimeline) {
        newestTimeline = query.resultNow();
        primary = address;
      }
    }
    if (primary == null) {
      throw new IOException("found no PostgreSQL primary: " + String.join("; ", descriptions));
    }
    return new Primary(primary, haveAllAnswered);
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

  private static void awaitFuture(Future<?> future, long timeoutMs) throws InterruptedIOException {
    try {
      future.get(timeoutMs, MILLISECONDS);
    } catch (ExecutionException | TimeoutException _) {
      // The caller examines each query.
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while searching for the PostgreSQL primary");
    }
  }
}

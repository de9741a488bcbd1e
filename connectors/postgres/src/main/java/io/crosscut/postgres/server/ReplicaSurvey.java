package io.crosscut.postgres.server;

import io.crosscut.platform.Address;
import io.crosscut.postgres.PostgresConfig;
import io.crosscut.postgres.wal.Lsn;
import io.crosscut.postgres.wal.TimelineHistory.Fork;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves that a failover has promoted the replica with the most WAL. A synchronous commit can be on
 * any one replica, so every server but the former primary must show that it had no more.
 */
public final class ReplicaSurvey {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaSurvey.class);

  /** No cut is saved during a survey. A replica that answers later proves nothing. */
  private static final long MAX_WAIT_MS = 5000;

  /** Both values stay as they were at the promotion, until the server restarts. */
  private static final String SUCCESSOR_QUERY =
      """
      SELECT COALESCE(pg_last_wal_receive_lsn(), '0/0'),
             COALESCE(EXTRACT(epoch FROM pg_last_xact_replay_timestamp()), 0)\
      """;

  private static final String REPLICA_QUERY =
      "SELECT pg_is_in_recovery(), EXTRACT(epoch FROM pg_postmaster_start_time())";

  /** The {@code FROM} clause of the replicas that stream from a server, without backup tools. */
  static final String CONNECTED_REPLICAS_SQL =
      """
      FROM pg_stat_replication sender JOIN pg_stat_activity activity USING (pid)
           LEFT JOIN pg_replication_slots slot ON slot.active_pid = pid
      WHERE activity.datid IS NULL
        AND sender.application_name !~ '^(%s|pg_basebackup|pg_receivewal|barman_.*)$'\
      """
          .formatted(ServerConnections.APPLICATION_NAME);

  private final PostgresConfig config;
  private final Fork fork;
  private final long successorTimeline;

  /** Can be within a record that the promotion has discarded. */
  private final long receivedLsn;

  private final double lastReplayedCommitS;

  private ReplicaSurvey(PostgresConfig config, PrimarySession successor, Fork fork)
      throws IOException {
    this.config = config;
    this.fork = fork;
    successorTimeline = successor.getHistory().timeline();
    List<String> row = successor.getSqlConnection().queryRow(SUCCESSOR_QUERY);
    receivedLsn = Math.max(fork.lsn(), Lsn.parseLsn(row.get(0)));
    lastReplayedCommitS = Double.parseDouble(row.get(1));
  }

  /**
   * Returns as soon as enough replicas have answered, so a silent former primary costs no time.
   *
   * @param replicaCount those of the former primary; one that {@code config} lacks proves nothing
   */
  public static boolean hasPromotedMostAdvancedReplica(
      PostgresConfig config, PrimarySession successor, Fork fork, int replicaCount)
      throws IOException {
    if (!fork.equals(successor.getHistory().forks().getLast())) {
      return false;
    }
    ReplicaSurvey survey = new ReplicaSurvey(config, successor, fork);
    List<Address> others =
        config.addresses().stream()
            .filter(address -> !address.equals(successor.getSqlConnection().getAddress()))
            .toList();
    BlockingQueue<Boolean> answers = new LinkedBlockingQueue<>();
    for (Address address : others) {
      Thread.ofPlatform()
          .name("postgres-survey")
          .daemon()
          .start(() -> answers.add(survey.isReplicaWithoutMoreWal(address)));
    }
    int unprovenCount = Math.max(others.size(), replicaCount);
    try {
      for (int index = 0; index < others.size() && unprovenCount > 1; index++) {
        unprovenCount -=
            Boolean.TRUE.equals(answers.poll(MAX_WAIT_MS / others.size(), TimeUnit.MILLISECONDS))
                ? 1
                : 0;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while asking the replicas for their WAL");
    }
    return unprovenCount <= 1;
  }

  private boolean isReplicaWithoutMoreWal(Address address) {
    try (SqlConnection sql = ServerConnections.openSqlConnection(config, address);
        ReplicationConnection replication =
            ServerConnections.openReplicationConnection(config, address)) {
      List<String> identity = replication.queryRows("IDENTIFY_SYSTEM").getFirst();
      List<String> state = sql.queryRow(REPLICA_QUERY);
      long timeline = Long.parseLong(identity.get(1));
      // A replica that has passed the fork can follow only after pg_rewind, which needs a restart.
      return state.get(0).equals("t")
          && (timeline == successorTimeline
              ? Double.parseDouble(state.get(1)) < lastReplayedCommitS
              : timeline == fork.parentTimeline() && Lsn.parseLsn(identity.get(2)) <= receivedLsn);
    } catch (IOException | RuntimeException e) {
      LOGGER.info("cannot read the WAL position of {} after a failover: {}", address, e.toString());
      return false;
    }
  }
}

package io.crosscut.postgres.server;

import io.crosscut.platform.Address;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.postgres.PostgresConfig;
import io.crosscut.postgres.wal.Lsn;
import io.crosscut.postgres.wal.TimelineHistory;
import io.crosscut.postgres.wal.WalFormat;
import io.crosscut.postgres.wal.WalInput;
import io.crosscut.postgres.wal.WalPosition.Probe;
import io.crosscut.postgresclient.WalHistory;
import java.io.Closeable;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The connections to one run of a primary. A restart of the server ends the SQL connection and so
 * the session, which therefore sees one timeline and one history.
 */
public final class PrimarySession implements WalInput, Closeable {
  /** One for the newest WAL, and one for a backlog. */
  public static final int MAX_STREAM_COUNT = 2;

  private static final long MAX_STREAM_IDLE_NANOS = ServerConnections.SENDER_TIMEOUT.toNanos() / 3;

  private static final String IDENTITY_QUERY =
      """
      SELECT system_identifier, current_setting('server_version_num')::int / 10000,
             wal_block_size, bytes_per_wal_segment,
             left(pg_walfile_name(pg_current_wal_insert_lsn()), 8),
             %s, %s, current_setting('%s', true)
      FROM pg_control_system(), pg_control_init()\
      """
          .formatted(
              WalHistory.RUN_ID_SQL,
              WalHistory.IS_ASYNCHRONOUS_SQL,
              TimelineHistory.RESTORE_SETTING);

  /** Finds the roles and databases whose sessions start with asynchronous commits. */
  private static final String OVERRIDE_QUERY =
      """
      SELECT count(*) > 0 FROM pg_db_role_setting, unnest(setconfig) setting
      WHERE setting ~* '^synchronous_commit=(off|false|no|0)$'
         OR setting ~* '^synchronous_commit=local$' AND ?::boolean\
      """;

  /**
   * A backend that waits for a synchronous replica does not notice that its client has left. Each
   * timeout would leave one behind, until production has no connections left.
   */
  private static final String TERMINATE_QUERY =
      """
      SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
      WHERE usename = current_user AND application_name = ? AND wait_event = 'SyncRep'
        AND query_start < now() - ?::bigint * interval '1 ms'\
      """;

  private static final String PROBE_QUERY =
      """
      SELECT pg_logical_emit_message(true, ?, int4send(?::int) || xidsend(id)), id::text,
             current_setting('synchronous_standby_names') <> '',
             set_config('synchronous_commit', 'on', true),
             (SELECT count(DISTINCT (sender.application_name, slot.slot_name)) %s)
      FROM (SELECT pg_current_xact_id()::xid AS id) transaction\
      """
          .formatted(ReplicaSurvey.CONNECTED_REPLICAS_SQL);

  private static final class OpenStream {
    final WalStream stream;
    boolean wasRead = true;

    OpenStream(WalStream stream) {
      this.stream = stream;
    }
  }

  private final PostgresConfig config;
  private final Clock clock;
  private final Disk disk;
  private final SqlConnection sql;
  private final SecureRandom random = new SecureRandom();
  private final long systemIdentifier;
  private final WalFormat format;
  private final TimelineHistory history;
  private final long runId;
  private final boolean isAsynchronousByDefault;
  private final String restoreSetting;

  /** The most recently read one is first. */
  private final List<OpenStream> streams = new CopyOnWriteArrayList<>();

  private long unshippedLsn = Long.MAX_VALUE;
  private boolean hasSpoolFailed;
  private long streamsCheckedAtNanos;
  private Probe lastProbe;
  private long lastProbeAtNanos;
  private int lastReplicaCount = Probe.MAX_REPLICA_COUNT;
  private int maxReplicaCount;

  /** Connects, and commits a first probe. */
  public static PrimarySession openSession(
      PostgresConfig config, Address address, Clock clock, Disk disk) throws IOException {
    SqlConnection sql = ServerConnections.openSqlConnection(config, address);
    try {
      return new PrimarySession(config, sql, clock, disk);
    } catch (IOException | RuntimeException e) {
      sql.close();
      throw e;
    }
  }

  private PrimarySession(PostgresConfig config, SqlConnection sql, Clock clock, Disk disk)
      throws IOException {
    this.config = config;
    this.sql = sql;
    this.clock = clock;
    this.disk = disk;
    List<String> row = sql.queryRow(IDENTITY_QUERY);
    systemIdentifier = Long.parseLong(row.get(0));
    format =
        new WalFormat(
            Integer.parseInt(row.get(1)),
            Integer.parseInt(row.get(2)),
            Integer.parseInt(row.get(3)));
    if (!format.isSupported()) {
      throw new IOException(
          "PostgreSQL at %s has version %d; the connector supports %d to %d"
              .formatted(
                  sql.getAddress(),
                  format.majorVersion(),
                  WalFormat.OLDEST_VERSION,
                  WalFormat.NEWEST_VERSION));
    }
    history = readHistory(config, sql.getAddress(), Long.parseLong(row.get(4), 16));
    runId = Long.parseLong(row.get(5));
    isAsynchronousByDefault = row.get(6).equals("t");
    restoreSetting = row.get(7);
    sql.queryRow(
        TERMINATE_QUERY,
        ServerConnections.APPLICATION_NAME,
        Long.toString(config.getTimeout().toMillis() / 2));
    lastProbeAtNanos = clock.getMonotonicNanos();
    lastProbe = emitProbe();
  }

  public SqlConnection getSqlConnection() {
    return sql;
  }

  public long getSystemIdentifier() {
    return systemIdentifier;
  }

  public WalFormat getFormat() {
    return format;
  }

  public TimelineHistory getHistory() {
    return history;
  }

  /** Returns whether a restore, and not a promotion, has created {@code fork}. */
  public boolean isRestoredAt(TimelineHistory.Fork fork) {
    return restoreSetting.equals(
        TimelineHistory.formatRestoreSetting(fork.parentTimeline(), fork.lsn()));
  }

  /** Returns the end of the WAL that may be read. */
  public Probe getLastProbe() {
    return lastProbe;
  }

  public long getLastProbeAgeNanos() {
    return clock.getMonotonicNanos() - lastProbeAtNanos;
  }

  /**
   * Returns whether the server, a database or a role has a {@code synchronous_commit} that lets a
   * crash lose commits, or with {@code isFailover} a failover.
   */
  public boolean hasAsynchronousSetting(boolean isFailover) throws IOException {
    return isAsynchronousByDefault
        || sql.queryRow(OVERRIDE_QUERY, Boolean.toString(isFailover)).getFirst().equals("t");
  }

  /**
   * Commits a message synchronously. Everything that any client has seen precedes it, and is then
   * flushed and on the synchronous replicas. A deposed primary gets no replica's confirmation.
   */
  public Probe commitProbe() throws IOException {
    closeIdleStreams();
    long startNanos = clock.getMonotonicNanos();
    lastProbe = emitProbe();
    lastProbeAtNanos = startNanos;
    return lastProbe;
  }

  /** Keeps the streamed WAL from {@code lsn} on for a second read; none for the maximum value. */
  public void setUnshippedLsn(long lsn) {
    unshippedLsn = lsn;
    streams.forEach(open -> open.stream.discardShippedWal());
  }

  /** Returns whether this server's WAL has the nonce of {@code probe}, which must be durable. */
  public boolean hasNonce(Probe probe) throws IOException {
    byte[] nonce = new byte[Long.BYTES];
    readWal(probe.endLsn() - nonce.length, nonce, nonce.length);
    return ByteBuffer.wrap(nonce).getLong() == probe.nonce();
  }

  @Override
  public void readWal(long lsn, byte[] destination, int length) throws IOException {
    if (lsn + length > lastProbe.endLsn()) {
      throw new IOException(
          "the WAL at %s is beyond the last synchronous commit at %s"
              .formatted(Lsn.formatLsn(lsn + length), Lsn.formatLsn(lastProbe.endLsn())));
    }
    for (int offset = 0; offset < length; ) {
      long timeline = history.timeline();
      int partLength = length - offset;
      for (TimelineHistory.Fork fork : history.forks()) {
        if (lsn + offset < fork.lsn()) {
          timeline = fork.parentTimeline();
          partLength = (int) Math.min(partLength, fork.lsn() - (lsn + offset));
          break;
        }
      }
      OpenStream existing = findStream(timeline, lsn + offset);
      boolean isNewStream = existing == null;
      WalStream stream =
          existing == null ? openStream(timeline, lsn + offset) : useStream(existing);
      try {
        offset += stream.readWal(lsn + offset, destination, offset, partLength);
      } catch (IOException e) {
        streams.removeFirst().stream.close();
        if (isNewStream || !stream.hasExceededSenderTimeout()) {
          throw e;
        }
      }
    }
  }

  /** Opens a replication connection to this same run of the server. */
  public ReplicationConnection openReplicationConnection() throws IOException {
    ReplicationConnection connection =
        ServerConnections.openReplicationConnection(config, sql.getAddress());
    try {
      // The address can lead to another server, or to a later run that has ended the SQL session.
      List<String> identity = connection.queryRows("IDENTIFY_SYSTEM").getFirst();
      if (Long.parseUnsignedLong(identity.get(0)) != systemIdentifier
          || Long.parseLong(identity.get(1)) != history.timeline()) {
        throw new IOException(sql.getAddress() + " now leads to another PostgreSQL server");
      }
      sql.queryRow("SELECT 1");
      return connection;
    } catch (IOException e) {
      connection.close();
      throw e;
    }
  }

  /**
   * Makes the present and all later calls fail. Unlike the other methods, any thread may call it.
   */
  public void abortConnections() {
    sql.abort();
    streams.forEach(open -> open.stream.abortConnection());
  }

  public void closeStreams() {
    streams.forEach(open -> open.stream.close());
    streams.clear();
  }

  @Override
  public void close() {
    closeStreams();
    sql.close();
  }

  private static TimelineHistory readHistory(PostgresConfig config, Address address, long timeline)
      throws IOException {
    if (timeline == 1) {
      return new TimelineHistory(timeline, List.of());
    }
    try (ReplicationConnection connection =
        ServerConnections.openReplicationConnection(config, address)) {
      return TimelineHistory.parseFile(
          timeline, connection.queryRows("TIMELINE_HISTORY " + timeline).getFirst().get(1));
    } catch (ServerException e) {
      // pg_resetwal, which pg_upgrade runs, starts a timeline without ancestors.
      if (e.isMissingFile()) {
        return new TimelineHistory(timeline, List.of());
      }
      throw e;
    }
  }

  private Probe emitProbe() throws IOException {
    int randomBits = random.nextInt();
    List<String> row;
    try {
      row = sql.commitRow(PROBE_QUERY, Probe.MESSAGE_PREFIX, Integer.toString(randomBits));
    } catch (ServerException e) {
      if (e.getCause() != null && e.getCause().getCause() instanceof SocketTimeoutException) {
        throw new IOException(
            "PostgreSQL at %s has not confirmed a commit within timeout_ms = %d; it is unreachable, or no synchronous replica answers it"
                .formatted(sql.getAddress(), config.getTimeout().toMillis()),
            e);
      }
      throw e;
    }
    // A replica can be disconnected at a failover. A tool that only one probe sees is no replica.
    int replicaCount = Math.min(Integer.parseInt(row.get(4)), Probe.MAX_REPLICA_COUNT);
    maxReplicaCount = Math.max(maxReplicaCount, Math.min(replicaCount, lastReplicaCount));
    lastReplicaCount = replicaCount;
    return new Probe(
        systemIdentifier,
        history.timeline(),
        runId,
        Lsn.parseLsn(row.get(0)),
        (long) randomBits << Integer.SIZE | Long.parseLong(row.get(1)),
        row.get(2).equals("t"),
        maxReplicaCount);
  }

  /** Of two streams that have yet to receive {@code lsn}, the older one has the longer spool. */
  private @Nullable OpenStream findStream(long timeline, long lsn) {
    OpenStream oldest = null;
    for (OpenStream open : streams) {
      if (open.stream.hasReceived(timeline, lsn)) {
        return open;
      }
      if (open.stream.canSkipTo(timeline, lsn)
          && (oldest == null || open.stream.getStartLsn() < oldest.stream.getStartLsn())) {
        oldest = open;
      }
    }
    return oldest;
  }

  /** Moves {@code open} to the front. */
  private WalStream useStream(OpenStream open) {
    int index = streams.indexOf(open);
    if (index > 0) {
      streams.addFirst(streams.remove(index));
    }
    open.wasRead = true;
    return open.stream;
  }

  private WalStream openStream(long timeline, long lsn) throws IOException {
    if (streams.size() == MAX_STREAM_COUNT) {
      streams.removeLast().stream.close();
    }
    ReplicationConnection connection = openReplicationConnection();
    WalSpool spool =
        new WalSpool(
            disk,
            config.spoolDirectory(),
            () -> hasSpoolFailed ? Long.MAX_VALUE : unshippedLsn,
            () -> hasSpoolFailed = true);
    try {
      streams.addFirst(new OpenStream(new WalStream(connection, clock, spool, timeline, lsn)));
    } catch (IOException e) {
      connection.close();
      throw e;
    }
    return streams.getFirst().stream;
  }

  /** The server would end an unread stream with an error after {@code wal_sender_timeout}. */
  private void closeIdleStreams() {
    if (clock.getMonotonicNanos() - streamsCheckedAtNanos < MAX_STREAM_IDLE_NANOS) {
      return;
    }
    streamsCheckedAtNanos = clock.getMonotonicNanos();
    streams.stream().filter(open -> !open.wasRead).forEach(open -> open.stream.close());
    streams.removeIf(open -> !open.wasRead);
    streams.forEach(open -> open.wasRead = false);
  }
}

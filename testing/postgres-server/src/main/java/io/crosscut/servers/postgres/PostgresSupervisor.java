package io.crosscut.servers.postgres;

import io.crosscut.platform.system.SystemDisk;
import io.crosscut.servers.LiveDirectories;
import io.crosscut.servers.ServerGroup;
import io.crosscut.servers.ServerProcess;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Does a failover manager's job for a synchronous cluster. When the primary stops answering, it
 * promotes the replica with the most WAL. Every other server becomes a replica again, from a new
 * base backup if its disk is empty, too old or beyond the fork. Thread-safe.
 */
public final class PostgresSupervisor implements ServerGroup, Closeable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** A replica of a working primary that gets no further within this time never will. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(2);

  private static final String KILL_ID_FILE = "crosscut-kill-id";
  private static final String ROLE_QUERY = "SELECT pg_is_in_recovery()";
  private static final String POSITION_QUERY =
      "SELECT GREATEST(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0'"
          + " WHERE pg_is_in_recovery()";

  private static final class Member {
    final PostgresServer server;

    /** Whether it has all WAL that it has ever confirmed, and none beyond a fork. */
    volatile boolean isIntact = true;

    /** The term whose primary it is or follows. */
    volatile int joinedTerm;

    /** Written to its data directory when it was killed; null while it should run. */
    volatile @Nullable String killId;

    volatile @Nullable Thread rejoinThread;

    Member(PostgresServer server) {
      this.server = server;
    }
  }

  /** The time of one primary. */
  private record Term(int number, Member primary) {}

  private final List<Member> members;
  private final Thread monitorThread;
  private volatile Term term;
  private volatile boolean isPrimaryAnswering = true;

  /** Takes over the running {@code cluster}, which the caller closes after this supervisor. */
  public PostgresSupervisor(PostgresCluster cluster) {
    members = cluster.listServers().stream().map(Member::new).toList();
    term = new Term(0, members.get(cluster.listServers().indexOf(cluster.getPrimary())));
    monitorThread =
        Thread.ofPlatform().name("postgres-supervisor").daemon().unstarted(this::monitorPrimary);
    if (members.size() > 1) {
      monitorThread.start();
    }
  }

  public int getPrimaryIndex() {
    return members.indexOf(term.primary);
  }

  /** Returns whether every server is the primary or streams from it. */
  public boolean haveAllJoined() {
    return isPrimaryAnswering
        && members.stream().allMatch(member -> member.joinedTerm == term.number);
  }

  @Override
  public int getServerCount() {
    return members.size();
  }

  @Override
  public Path getDataDirectory(int index) {
    return members.get(index).server.getDataDirectory();
  }

  @Override
  public ServerProcess getProcess(int index) {
    return members.get(index).server.getProcess();
  }

  @Override
  public Optional<String> findFailure(int index) {
    return members.get(index).joinedTerm == term.number
        ? getProcess(index).findCrash()
        : Optional.empty();
  }

  @Override
  public void killServer(int index) throws IOException {
    Member member = members.get(index);
    String killId = UUID.randomUUID().toString();
    synchronized (this) {
      member.killId = killId;
    }
    getProcess(index).kill();
    stopThread(member.rejoinThread);
    // The thread can have started another process.
    getProcess(index).kill();
    member.joinedTerm = -1;
    if (Files.exists(getDataDirectory(index))) {
      Files.writeString(getDataDirectory(index).resolve(KILL_ID_FILE), killId);
      if (members.size() > 1) {
        member.server.markAsReplica();
      }
    }
  }

  @Override
  public void startServer(int index) throws IOException {
    Member member = members.get(index);
    Path killIdFile = getDataDirectory(index).resolve(KILL_ID_FILE);
    if (!Files.exists(killIdFile) || !Files.readString(killIdFile).equals(member.killId)) {
      member.isIntact = false;
    }
    if (members.size() == 1) {
      member.server.launchProcess();
      member.joinedTerm = term.number;
    }
    member.killId = null;
  }

  /** All servers have the same files, so one base backup serves as the image of each. */
  @Override
  public void saveImages(Path directory) throws IOException {
    PostgresServer primary = term.primary.server;
    Path image = primary.getDataDirectory().resolveSibling("image-" + UUID.randomUUID());
    primary.writeBaseBackup(image);
    Files.createDirectories(directory.getParent());
    Files.move(image, directory);
  }

  @Override
  public void restoreImage(int index, Path directory) throws IOException {
    LiveDirectories.copyDirectory(directory, getDataDirectory(index));
    Files.setPosixFilePermissions(
        getDataDirectory(index), Files.getPosixFilePermissions(directory));
  }

  /** Leaves the servers as they are. */
  @Override
  public void close() throws IOException {
    stopThread(monitorThread);
    for (Member member : members) {
      stopThread(member.rejoinThread);
    }
  }

  private void monitorPrimary() {
    try {
      while (true) {
        try (Connection connection = term.primary.server.openMonitorConnection()) {
          while (PostgresServer.queryValue(connection, ROLE_QUERY).equals("f")) {
            isPrimaryAnswering = true;
            startRejoins();
            Thread.sleep(POLL_INTERVAL);
          }
        } catch (SQLException _) {
          // The primary is dead, paused or overloaded.
        }
        isPrimaryAnswering = false;
        startRejoins();
        if (!promoteReplica()) {
          Thread.sleep(POLL_INTERVAL);
        }
      }
    } catch (InterruptedException _) {
      // The supervisor is closed.
    }
  }

  /**
   * An acknowledged commit is on two servers, so one of all but one has it. The former primary
   * counts if it has restarted as a replica. Returns whether the term has changed.
   */
  private boolean promoteReplica() {
    List<Member> voters = findVoters();
    if (voters.size() < members.size() - 1) {
      return false;
    }
    record Candidate(Member member, long lsn) {}
    List<Candidate> candidates = new ArrayList<>();
    try {
      // The former primary may still run. Without a replica, it acknowledges no further commit.
      for (Member voter : voters) {
        voter.joinedTerm = -1;
        voter.server.disconnectFromPrimary();
      }
      for (Member voter : voters) {
        candidates.add(
            new Candidate(voter, Long.parseLong(voter.server.pollValue(POSITION_QUERY))));
      }
      Member successor =
          candidates.stream().max(Comparator.comparingLong(Candidate::lsn)).orElseThrow().member;
      successor.server.changeSetting(
          "synchronous_standby_names",
          members.stream()
              .filter(member -> member != successor)
              .map(member -> member.server.getName())
              .collect(Collectors.joining(", ", "ANY 1 (", ")")));
      Term next = new Term(term.number + 1, successor);
      members.forEach(member -> member.isIntact = voters.contains(member));
      demoteAtNextStart(term.primary);
      successor.joinedTerm = next.number;
      term = next;
      successor.server.promote();
      return true;
    } catch (IOException | SQLException _) {
      // A voter has failed too. The next round repeats the election.
      return false;
    }
  }

  /** Leaves one primary for the next start of the cluster. {@link #killServer} does the same. */
  private synchronized void demoteAtNextStart(Member member) throws IOException {
    if (member.killId == null) {
      member.server.markAsReplica();
    }
  }

  /** Returns the intact replicas that answer. It waits for the former primary only if it must. */
  private List<Member> findVoters() {
    List<CompletableFuture<Optional<Member>>> answers =
        members.stream()
            .sorted(Comparator.comparing(member -> member == term.primary))
            .map(
                member ->
                    CompletableFuture.supplyAsync(
                        () -> Optional.of(member).filter(PostgresSupervisor::canVote),
                        Thread.ofPlatform().daemon()::start))
            .toList();
    return answers.stream()
        .map(CompletableFuture::join)
        .flatMap(Optional::stream)
        .limit(members.size() - 1)
        .toList();
  }

  private static boolean canVote(Member member) {
    try {
      return member.isIntact && member.server.pollValue(ROLE_QUERY).equals("t");
    } catch (SQLException _) {
      return false;
    }
  }

  private synchronized void startRejoins() {
    for (Member member : members) {
      Thread thread = member.rejoinThread;
      if (member.killId == null
          && member.joinedTerm != term.number
          && (thread == null || !thread.isAlive())) {
        member.rejoinThread =
            Thread.ofPlatform().name("postgres-rejoin").daemon().start(() -> rejoinCluster(member));
      }
    }
  }

  /** The monitor repeats this until it has succeeded in the present term. */
  private void rejoinCluster(Member member) {
    Term joined = term;
    PostgresServer server = member.server;
    try {
      // A paused server stays as it is until it answers. It then follows only after a restart.
      if (server.isRunning() && server.pollValue(ROLE_QUERY).equals("f")) {
        server.close();
      }
      if (!server.isRunning() && Files.exists(server.getDataDirectory())) {
        startAsReplica(server);
      }
      if (!isPrimaryAnswering || member == joined.primary || !followPrimary(member, joined)) {
        return;
      }
      member.isIntact = true;
      member.joinedTerm = joined.number;
    } catch (IOException | SQLException | InterruptedException _) {
      // A fault has hit this server or the primary.
    }
  }

  private static void startAsReplica(PostgresServer server) throws IOException {
    server.configureReplica(null);
    try {
      server.start();
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException _) {
      // The data directory is damaged or incomplete, so it is replaced.
    }
  }

  /** Returns whether {@code member} streams from the primary, and copies that if it cannot. */
  private boolean followPrimary(Member member, Term joined)
      throws IOException, SQLException, InterruptedException {
    PostgresServer server = member.server;
    if (server.isRunning()) {
      synchronized (this) {
        // An election has disconnected its voters, and must not be undone.
        if (!isPrimaryAnswering || !term.equals(joined)) {
          return false;
        }
        server.requestPrimary(joined.primary.server);
      }
      if (waitUntilStreaming(server, joined.primary.server)) {
        return true;
      }
    }
    member.isIntact = false;
    server.close();
    new SystemDisk().deleteRecursively(server.getDataDirectory());
    joined.primary.server.writeBaseBackup(server.getDataDirectory());
    return false;
  }

  /** A replica beyond the fork also connects again and again, but confirms no new WAL. */
  private static boolean waitUntilStreaming(PostgresServer replica, PostgresServer primary)
      throws SQLException, InterruptedException {
    try (Connection toPrimary = primary.openMonitorConnection();
        Connection toReplica = replica.openMonitorConnection()) {
      String streamingQuery =
          "SELECT count(*) FROM pg_stat_replication WHERE application_name = '%s' AND flush_lsn >= '%s'"
              .formatted(
                  replica.getName(),
                  PostgresServer.queryValue(toPrimary, "SELECT pg_current_wal_flush_lsn()"));
      String lastPosition = "";
      long progressNanos = System.nanoTime();
      while (PostgresServer.queryValue(toPrimary, streamingQuery).equals("0")) {
        String position = PostgresServer.queryValue(toReplica, POSITION_QUERY);
        if (!position.equals(lastPosition)) {
          lastPosition = position;
          progressNanos = System.nanoTime();
        } else if (System.nanoTime() - progressNanos > PROGRESS_TIMEOUT.toNanos()) {
          return false;
        }
        Thread.sleep(POLL_INTERVAL);
      }
      return true;
    }
  }

  private static void stopThread(@Nullable Thread thread) throws InterruptedIOException {
    if (thread == null) {
      return;
    }
    try {
      thread.interrupt();
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while stopping " + thread.getName());
    }
  }
}

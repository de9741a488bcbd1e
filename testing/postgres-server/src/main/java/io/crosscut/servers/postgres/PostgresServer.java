package io.crosscut.servers.postgres;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.Objects.requireNonNull;

import io.crosscut.platform.Address;
import io.crosscut.servers.Commands;
import io.crosscut.servers.ServerProcess;
import io.crosscut.servers.ServerUser;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.postgresql.ds.PGSimpleDataSource;

/** One data directory and its server, on a loopback address. All roles have one password. */
public final class PostgresServer implements Closeable {
  public static final String SUPERUSER = "postgres";

  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  /** A server that is silent for this long counts as failed. */
  private static final int MONITOR_TIMEOUT_S = 1;

  private final PostgresPrograms programs;
  private final Path dataDirectory;
  private final Address address;
  private final String password;
  private volatile @Nullable ServerProcess process;

  /** Starts nothing. {@code dataDirectory} can be the result of a restore. */
  public PostgresServer(
      PostgresPrograms programs, Path dataDirectory, Address address, String password) {
    this.programs = programs;
    this.dataDirectory = dataDirectory;
    this.address = address;
    this.password = password;
  }

  /** Runs {@code initdb}. The server's user must own the parent of the data directory. */
  void createPrimary(Path passwordFile, List<String> settings) throws IOException {
    runProgram(
        "initdb",
        "--pgdata=" + dataDirectory,
        "--username=" + SUPERUSER,
        "--pwfile=" + passwordFile,
        "--auth=scram-sha-256",
        "--encoding=UTF8",
        "--locale=C",
        "--data-checksums",
        "--no-sync");
    Files.write(dataDirectory.resolve("postgresql.conf"), settings, APPEND);
  }

  /** Copies {@code primary}. The server's user must own the parent of the data directory. */
  public void createReplica(PostgresServer primary) throws IOException {
    primary.writeBaseBackup(dataDirectory);
    configureReplica(primary);
  }

  void writeBaseBackup(Path directory) throws IOException {
    runProgram("pg_basebackup", "--pgdata=" + directory, "--checkpoint=fast", "--no-sync");
  }

  /** Makes the next start a replica of {@code primary}, or of no server if it is null. */
  void configureReplica(@Nullable PostgresServer primary) throws IOException {
    markAsReplica();
    Files.writeString(
        dataDirectory.resolve("postgresql.auto.conf"),
        primary == null ? "" : "primary_conninfo = '" + formatConnectionInfo(primary) + "'\n");
  }

  void markAsReplica() throws IOException {
    Files.writeString(getStandbySignalFile(), "");
  }

  boolean hasPrimaryDirectory() {
    return Files.exists(dataDirectory) && !Files.exists(getStandbySignalFile());
  }

  private Path getStandbySignalFile() {
    return dataDirectory.resolve("standby.signal");
  }

  /** Returns when the server accepts connections. */
  public void start() throws IOException {
    launchProcess();
    waitUntil(() -> queryValue("SELECT 1").equals("1"));
  }

  void launchProcess() throws IOException {
    ServerUser.transferOwnership(dataDirectory);
    // After kill(), the lock file can name a process that its parent has not yet reaped.
    Files.deleteIfExists(dataDirectory.resolve("postmaster.pid"));
    process =
        ServerProcess.startServer(
            "PostgreSQL " + getName(),
            ServerUser.createCommand(
                List.of(
                    programs.getProgram("postgres"),
                    "-D",
                    dataDirectory.toString(),
                    "--listen_addresses=" + address.host(),
                    "--port=" + address.port(),
                    "--unix_socket_directories=",
                    // Unlike POSIX shared memory, these files do not outlive a killed server.
                    "--dynamic_shared_memory_type=mmap")),
            dataDirectory.resolveSibling(getName() + ".log"));
  }

  /** Polls {@code condition}, whose exceptions count as false. Kills the server on a timeout. */
  public void waitUntil(Callable<Boolean> condition) throws IOException {
    getProcess().waitUntilReady(condition, TIMEOUT);
  }

  /** Returns the present run, which can be paused and killed. */
  public ServerProcess getProcess() {
    return requireNonNull(process, "the server was never started");
  }

  public boolean isRunning() {
    return process != null && process.isAlive();
  }

  /** Performs a fast shutdown, which ends with a checkpoint that connected replicas receive. */
  public void stop() throws IOException {
    getProcess().sendSignal("INT");
    if (!getProcess().waitForExit(TIMEOUT)) {
      throw new IOException(getName() + " has not stopped: " + getProcess().readLogTail());
    }
  }

  /** Sends SIGSTOP to the process with {@code backendType}, such as {@code walwriter}. */
  public void pauseBackgroundProcess(String backendType) throws IOException, SQLException {
    String pid =
        queryValue("SELECT pid FROM pg_stat_activity WHERE backend_type = '" + backendType + "'");
    Commands.runCommand(new ProcessBuilder("sh", "-c", "kill -s STOP $0", pid), TIMEOUT);
  }

  /** Makes this replica a primary on a new timeline. */
  public void promote() throws IOException, SQLException {
    executeSql("SELECT pg_promote(false)");
    waitUntil(() -> queryValue("SELECT pg_is_in_recovery()").equals("f"));
  }

  /** Makes this replica stream from {@code primary}, or from no server if it is null. */
  public void followPrimary(@Nullable PostgresServer primary) throws IOException, SQLException {
    changeSetting("primary_conninfo", primary == null ? "" : formatConnectionInfo(primary));
  }

  /** Like {@link #followPrimary}, but fails instead of waiting for a silent server. */
  void requestPrimary(PostgresServer primary) throws SQLException {
    try (Connection connection = openMonitorConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(
          "ALTER SYSTEM SET primary_conninfo = '" + formatConnectionInfo(primary) + "'");
      statement.execute("SELECT pg_reload_conf()");
    }
  }

  /** Returns when this replica confirms no more WAL. */
  public void disconnectFromPrimary() throws IOException, SQLException {
    followPrimary(null);
    // A receiver that waits for a silent primary would notice the change only much later.
    waitUntil(
        () ->
            queryValue(
                    "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE"
                        + " backend_type = 'walreceiver'")
                .equals("0"));
  }

  /** Changes a setting that needs no restart, and waits until new sessions have it. */
  public void changeSetting(String name, String value) throws IOException, SQLException {
    executeSql("ALTER SYSTEM SET " + name + " = '" + value + "'", "SELECT pg_reload_conf()");
    waitUntil(() -> queryValue("SHOW " + name).equals(value));
  }

  /** Returns the data directory's name, which is also a replica's {@code application_name}. */
  public String getName() {
    return dataDirectory.getFileName().toString();
  }

  public Address getAddress() {
    return address;
  }

  public Path getDataDirectory() {
    return dataDirectory;
  }

  /** Returns a data source for the database {@code postgres}. */
  public PGSimpleDataSource createDataSource(String user) {
    PGSimpleDataSource dataSource = new PGSimpleDataSource();
    dataSource.setUrl("jdbc:postgresql://" + address + "/postgres");
    dataSource.setUser(user);
    dataSource.setPassword(password);
    dataSource.setSocketTimeout((int) TIMEOUT.toSeconds());
    return dataSource;
  }

  /** Runs each statement as the superuser, in a transaction of its own. */
  public void executeSql(String... statements) throws SQLException {
    try (Connection connection = createDataSource(SUPERUSER).getConnection();
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  /** Runs {@code sql} as the superuser, and returns its first value as text. */
  public String queryValue(String sql) throws SQLException {
    try (Connection connection = createDataSource(SUPERUSER).getConnection()) {
      return queryValue(connection, sql);
    }
  }

  static String queryValue(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      if (!rows.next()) {
        throw new SQLException("no row from: " + sql);
      }
      return String.valueOf(rows.getString(1));
    }
  }

  /** Like {@link #queryValue(String)}, but fails instead of waiting for a silent server. */
  String pollValue(String sql) throws SQLException {
    try (Connection connection = openMonitorConnection()) {
      return queryValue(connection, sql);
    }
  }

  Connection openMonitorConnection() throws SQLException {
    PGSimpleDataSource dataSource = createDataSource(SUPERUSER);
    dataSource.setSslMode("disable");
    dataSource.setConnectTimeout(MONITOR_TIMEOUT_S);
    dataSource.setSocketTimeout(MONITOR_TIMEOUT_S);
    return dataSource.getConnection();
  }

  /** Returns the command of a client such as {@code pgbench}, which connects as the superuser. */
  public ProcessBuilder createCommand(String program, String... arguments) {
    List<String> command = new ArrayList<>(List.of(programs.getProgram(program)));
    command.addAll(List.of(arguments));
    ProcessBuilder builder = ServerUser.createCommand(command);
    builder.environment().keySet().removeIf(name -> name.startsWith("PG"));
    builder.environment().put("PGHOST", address.host());
    builder.environment().put("PGPORT", Integer.toString(address.port()));
    builder.environment().put("PGUSER", SUPERUSER);
    builder.environment().put("PGPASSWORD", password);
    builder.environment().put("PGDATABASE", "postgres");
    builder.environment().put("HOME", dataDirectory.toString());
    return builder;
  }

  /** Runs {@link #createCommand}, and returns its output. */
  public String runProgram(String program, String... arguments) throws IOException {
    return Commands.runCommand(createCommand(program, arguments), TIMEOUT);
  }

  /** Performs an immediate shutdown, which unlike a kill frees the shared memory. */
  @Override
  public void close() throws IOException {
    if (isRunning()) {
      getProcess().resume();
      getProcess().sendSignal("QUIT");
      getProcess().waitForExit(Duration.ofSeconds(30));
      getProcess().kill();
    }
  }

  private String formatConnectionInfo(PostgresServer primary) {
    return "host=%s port=%d user=%s password=%s application_name=%s"
        .formatted(primary.address.host(), primary.address.port(), SUPERUSER, password, getName());
  }
}

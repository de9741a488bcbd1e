package io.crosscut.postgres.server;

import static io.crosscut.connector.external.ServerInspection.Severity.ERROR;
import static io.crosscut.connector.external.ServerInspection.Severity.WARNING;

import io.crosscut.connector.external.ServerInspection.Finding;
import io.crosscut.connector.external.ServerInspection.Severity;
import io.crosscut.platform.Address;
import io.crosscut.postgres.PostgresConfig;
import io.crosscut.postgres.wal.WalFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the settings, privileges and tables of a source's servers that would break a promise. */
public final class SettingsInspector {
  /** The streams and a base backup. */
  private static final int REQUIRED_SENDER_COUNT = PrimarySession.MAX_STREAM_COUNT + 1;

  private static final int MAX_LISTED_TABLES = 100;

  private static final String CAPACITY_QUERY =
      """
      SELECT (SELECT count(*) FROM pg_stat_replication WHERE application_name <> ?),
             (SELECT count(*) FROM pg_replication_slots WHERE slot_name <> ?)\
      """;

  private static final String FUNCTION_QUERY =
      """
      SELECT oid::regprocedure::text FROM pg_proc
      WHERE pronamespace = 'pg_catalog'::regnamespace AND NOT has_function_privilege(oid, 'EXECUTE')
        AND proname IN ('pg_logical_emit_message', 'pg_control_system', 'pg_control_init',
                        'pg_create_physical_replication_slot', 'pg_replication_slot_advance',
                        'pg_drop_replication_slot', 'pg_terminate_backend')
      ORDER BY 1\
      """;

  private static final String UNLOGGED_QUERY =
      "SELECT oid::regclass::text, count(*) OVER () FROM pg_class"
          + " WHERE relpersistence = 'u' AND relkind = 'r' ORDER BY 1 LIMIT "
          + MAX_LISTED_TABLES;

  /**
   * Finds those that {@link SequenceReader} omits. The sequence of an unlogged table is reset
   * together with that table.
   */
  private static final String UNLOGGED_SEQUENCE_QUERY =
      """
      SELECT oid::regclass::text, %1$s FROM pg_class sequence
      WHERE relpersistence = 'u' AND relkind = 'S' AND (NOT %1$s OR ?::boolean) AND NOT EXISTS (
        SELECT FROM pg_depend JOIN pg_class owner ON owner.oid = refobjid
        WHERE classid = 'pg_class'::regclass AND refclassid = classid AND objid = sequence.oid
          AND owner.relpersistence = 'u')
      ORDER BY 1 LIMIT %2$d\
      """
          .formatted(SequenceReader.PRIVILEGE_SQL, MAX_LISTED_TABLES);

  private static final String SEQUENCE_COUNT_QUERY =
      "SELECT count(*) FROM pg_class WHERE relpersistence = 'u' AND relkind = 'S'";

  private static final String OVERRIDE_QUERY =
      """
      SELECT concat_ws(' in ', 'role ' || setrole::regrole::text, 'database ' || datname), setting
      FROM (SELECT NULLIF(setrole, 0) AS setrole, setdatabase, unnest(setconfig) AS setting
            FROM pg_db_role_setting) override LEFT JOIN pg_database ON oid = setdatabase
      WHERE setting ~* '^synchronous_commit=(off|false|no|0|local)$' ORDER BY 1 LIMIT %d\
      """
          .formatted(MAX_LISTED_TABLES);

  private final PostgresConfig config;
  private final String slotName;
  private final List<Finding> findings = new ArrayList<>();
  private final Map<String, Address> addressesBySystem = new HashMap<>();
  private boolean hasPrimary;

  private SettingsInspector(PostgresConfig config, String slotName) {
    this.config = config;
    this.slotName = slotName;
  }

  /** Throws if no primary answers. An unreachable replica must not stop the backup. */
  public static List<Finding> inspectServers(PostgresConfig config, String slotName)
      throws IOException {
    SettingsInspector inspector = new SettingsInspector(config, slotName);
    List<String> failures = new ArrayList<>();
    boolean isAccessDenied = false;
    for (Address address : config.addresses()) {
      try (SqlConnection connection = ServerConnections.openSqlConnection(config, address)) {
        inspector.inspectServer(connection);
      } catch (ServerException e) {
        if (e.isAccessDenied()) {
          isAccessDenied = true;
          inspector.addAccessFinding(e);
        } else {
          failures.add(e.getMessage());
          inspector.addFinding(
              Severity.UNREACHABLE,
              "addresses",
              e.getMessage() + ", so its settings are not checked",
              "start that server, or remove " + address + " from addresses");
        }
      }
    }
    if (!inspector.hasPrimary && !isAccessDenied) {
      throw new IOException(
          "found no PostgreSQL primary at " + config.addresses() + ": " + failures);
    }
    return inspector.findings;
  }

  /** Repeats the checks of the settings that a reload or restart can make unsafe. */
  public static List<Finding> inspectDurability(
      PostgresConfig config, String slotName, SqlConnection connection) throws IOException {
    SettingsInspector inspector = new SettingsInspector(config, slotName);
    inspector.inspectDurability(inspector.readSettings(connection));
    return inspector.findings;
  }

  private Settings readSettings(SqlConnection connection) throws IOException {
    Settings settings = new Settings(connection.getAddress());
    connection
        .queryRows("SELECT name, setting FROM pg_settings")
        .forEach(row -> settings.values.put(row.get(0), row.get(1)));
    return settings;
  }

  private void inspectServer(SqlConnection connection) throws IOException {
    Settings settings = readSettings(connection);
    boolean isPrimary = connection.queryRow("SELECT pg_is_in_recovery()").getFirst().equals("f");
    hasPrimary |= isPrimary;
    int majorVersion = settings.getNumber("server_version_num") / 10_000;
    if (majorVersion < WalFormat.OLDEST_VERSION || majorVersion > WalFormat.NEWEST_VERSION) {
      settings.report(
          ERROR,
          "server_version",
          "the connector cannot read its WAL",
          "use PostgreSQL %d to %d".formatted(WalFormat.OLDEST_VERSION, WalFormat.NEWEST_VERSION));
      return;
    }
    inspectDurability(settings);
    inspectCapacity(connection, settings);
    inspectPrivileges(connection, settings);
    if (isPrimary) {
      inspectReplication(connection, settings);
      inspectUnloggedTables(connection);
      inspectOverrides(connection);
    }
  }

  private void inspectDurability(Settings settings) {
    if (settings.hasValue("wal_level", "minimal")) {
      settings.requireValue(ERROR, "wal_level", "replica", "its WAL omits data");
    }
    if (settings.hasValue("max_slot_wal_keep_size", "-1")) {
      settings.report(
          ERROR,
          "max_slot_wal_keep_size",
          "a backlog of the backup could fill its disk",
          "set max_slot_wal_keep_size to the WAL that its disk can spare, such as '50GB', and"
              + " reload");
    }
    settings.requireValue(ERROR, "fsync", "on", "a power loss can undo WAL that is in a cut");
    settings.requireValue(
        WARNING,
        "synchronous_commit",
        settings.hasValue("synchronous_commit", "remote_apply") ? "remote_apply" : "on",
        "a crash or failover can lose acknowledged commits, which flags cuts");
    if (settings.hasValue("data_checksums", "off")) {
      settings.report(
          WARNING,
          "data_checksums",
          "a base backup cannot detect damaged pages",
          "stop the server, and run pg_checksums --enable");
    }
  }

  private void inspectCapacity(SqlConnection connection, Settings settings) throws IOException {
    List<String> usedCounts =
        connection.queryRow(CAPACITY_QUERY, ServerConnections.APPLICATION_NAME, slotName);
    settings.requireAtLeast(
        "max_wal_senders", Integer.parseInt(usedCounts.get(0)) + REQUIRED_SENDER_COUNT);
    settings.requireAtLeast("max_replication_slots", Integer.parseInt(usedCounts.get(1)) + 1);
  }

  private void inspectPrivileges(SqlConnection connection, Settings settings) throws IOException {
    List<String> role =
        connection.queryRow(
            "SELECT rolreplication OR rolsuper, quote_ident(rolname) FROM pg_roles"
                + " WHERE rolname = current_user");
    if (!role.get(0).equals("t")) {
      addFinding(
          ERROR,
          "REPLICATION",
          "role %s lacks it at %s, and so cannot read files or WAL"
              .formatted(role.get(1), connection.getAddress()),
          "run ALTER ROLE " + role.get(1) + " REPLICATION");
    } else if (settings.getNumber("max_wal_senders") > 0) {
      try {
        ServerConnections.openReplicationConnection(config, connection.getAddress()).close();
      } catch (ServerException e) {
        if (e.isAccessDenied()) {
          addAccessFinding(e);
        }
      }
    }
    List<List<String>> functions = connection.queryRows(FUNCTION_QUERY);
    for (List<String> function : functions) {
      addFinding(
          ERROR,
          function.getFirst(),
          "role %s may not execute it at %s".formatted(role.get(1), connection.getAddress()),
          "run GRANT EXECUTE ON FUNCTION %s TO %s".formatted(function.getFirst(), role.get(1)));
    }
    if (functions.isEmpty()) {
      inspectIdentity(connection);
    }
  }

  private void inspectIdentity(SqlConnection connection) throws IOException {
    String identifier =
        connection.queryRow("SELECT system_identifier FROM pg_control_system()").getFirst();
    if (addressesBySystem.putIfAbsent(identifier, connection.getAddress()) == null
        && addressesBySystem.size() > 1) {
      addFinding(
          ERROR,
          "addresses",
          "the servers at %s have different system identifiers, so they are not replicas of each other"
              .formatted(addressesBySystem.values()),
          "give each primary and its replicas a [[postgres]] table of their own");
    }
  }

  private void inspectReplication(SqlConnection connection, Settings settings) throws IOException {
    List<String> replicaNames =
        connection
            .queryRows(
                "SELECT sender.application_name "
                    + ReplicaSurvey.CONNECTED_REPLICAS_SQL
                    + " ORDER BY 1")
            .stream()
            .map(List::getFirst)
            .toList();
    // One address can follow the primary of a pair, whose only replica is the successor.
    if (replicaNames.size() >= Math.max(2, config.addresses().size())) {
      addFinding(
          WARNING,
          "addresses",
          "the primary at %s has the replicas %s, but addresses lists only %d other servers, so a failover flags cuts"
              .formatted(connection.getAddress(), replicaNames, config.addresses().size() - 1),
          "add every replica to addresses");
    }
    if (config.addresses().size() > 1 && settings.hasValue("synchronous_standby_names", "")) {
      settings.report(
          WARNING,
          "synchronous_standby_names",
          "a failover can lose commits, and stops the backup until 'crosscut reseed'",
          "name the replicas in synchronous_standby_names, and reload");
    }
  }

  private void inspectOverrides(SqlConnection connection) throws IOException {
    for (List<String> row : connection.queryRows(OVERRIDE_QUERY)) {
      addFinding(
          WARNING,
          "synchronous_commit",
          "%s has %s, so a crash or failover can lose acknowledged commits, which flags cuts"
              .formatted(row.get(0).isEmpty() ? "every role" : row.get(0), row.get(1)),
          "remove it with ALTER ROLE or ALTER DATABASE, and RESET synchronous_commit");
    }
  }

  private void inspectUnloggedTables(SqlConnection connection) throws IOException {
    int sequenceCount = 0;
    for (List<String> row :
        connection.queryRows("SELECT datname FROM pg_database WHERE datallowconn ORDER BY 1")) {
      String database = row.getFirst();
      try (SqlConnection other =
          ServerConnections.openSqlConnection(config, connection.getAddress(), database)) {
        for (List<String> table : other.queryRows(UNLOGGED_QUERY)) {
          addFinding(
              WARNING,
              table.get(0),
              "it is one of %s unlogged tables in database %s, which a restore leaves empty"
                  .formatted(table.get(1), database),
              "run ALTER TABLE " + table.get(0) + " SET LOGGED, if its rows matter");
        }
        sequenceCount += Integer.parseInt(other.queryRow(SEQUENCE_COUNT_QUERY).getFirst());
        boolean exceedsLimit = sequenceCount > SequenceReader.MAX_SEQUENCE_COUNT;
        for (List<String> sequence :
            other.queryRows(UNLOGGED_SEQUENCE_QUERY, Boolean.toString(exceedsLimit))) {
          addFinding(
              WARNING,
              sequence.getFirst(),
              "it is an unlogged sequence in database %s, whose value no cut has, so that a restore can repeat its values"
                  .formatted(database),
              sequence.get(1).equals("t")
                  ? "run ALTER SEQUENCE %s SET LOGGED, because a cut has at most %d unlogged ones"
                      .formatted(sequence.getFirst(), SequenceReader.MAX_SEQUENCE_COUNT)
                  : "run GRANT pg_read_all_data TO " + config.user());
        }
      } catch (ServerException e) {
        addFinding(
            WARNING,
            database,
            "this database is not checked for unlogged tables: " + e.getMessage(),
            "allow role " + config.user() + " to connect to it");
      }
    }
  }

  private void addAccessFinding(ServerException refusal) {
    addFinding(
        ERROR,
        "pg_hba.conf",
        String.valueOf(refusal.getMessage()),
        "check user and password_file, and give role %s entries for the databases %s and replication"
            .formatted(config.user(), config.getDatabaseName()));
  }

  private void addFinding(Severity severity, String subject, String problem, String remedy) {
    findings.add(new Finding(severity, subject, problem, remedy));
  }

  /** The settings of one server. */
  private final class Settings {
    final Map<String, String> values = new HashMap<>();
    final Address address;

    Settings(Address address) {
      this.address = address;
    }

    boolean hasValue(String name, String value) {
      return value.equals(values.get(name));
    }

    int getNumber(String name) {
      return Integer.parseInt(values.getOrDefault(name, "0"));
    }

    void requireValue(Severity severity, String name, String expected, String effect) {
      if (!hasValue(name, expected)) {
        report(severity, name, effect, "set " + name + " = " + expected);
      }
    }

    void requireAtLeast(String name, int minimum) {
      if (getNumber(name) < minimum) {
        report(
            ERROR,
            name,
            "too few are free for the backup",
            "set %s to %d or more, and restart".formatted(name, minimum));
      }
    }

    void report(Severity severity, String name, String effect, String remedy) {
      addFinding(
          severity,
          name,
          "it is '%s' at %s, so %s".formatted(values.get(name), address, effect),
          remedy);
    }
  }
}

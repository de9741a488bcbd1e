package io.crosscut.postgresclient;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.postgresclient.SqlCommand.Kind;

/** Finds out whether a CALL needs to run outside a transaction block. */
final class ProcedureInspector {
  /** Yields the bodies of all procedures with a name, in any schema. */
  private static final String BODY_QUERY =
      "SELECT pg_catalog.string_agg(CASE WHEN lanname IN ('sql', 'plpgsql') THEN prosrc"
          + " ELSE 'commit' END, ' ')"
          + " FROM pg_catalog.pg_proc JOIN pg_catalog.pg_language ON pg_language.oid = prolang"
          + " WHERE prokind = 'p' AND proname = pg_catalog.convert_from(?, 'UTF8')::name";

  private ProcedureInspector() {}

  /** Requires that no transaction is open. Returns true if in doubt. */
  static boolean canCommit(DriverSession session, SqlCommand command) {
    return command.listStatements().stream()
        .filter(statement -> statement.kind() == Kind.PROCEDURE)
        .map(SqlCommand::argument)
        .distinct()
        .anyMatch(name -> name.isEmpty() || canCommit(session, name));
  }

  private static boolean canCommit(DriverSession session, String name) {
    DriverSession.Reply reply = session.executeWithParameter(name.getBytes(UTF_8), BODY_QUERY);
    return reply.getException() != null || SqlCommand.canBodyCommit(reply.getFirstRow().get(0));
  }
}

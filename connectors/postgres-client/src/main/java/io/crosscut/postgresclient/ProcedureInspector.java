package io.crosscut.postgresclient;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.postgresclient.SqlCommand.Kind;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;

/** Finds out whether a CALL needs to run outside a transaction block. */
final class ProcedureInspector {
  /** Yields the bodies of all procedures with a name, in any schema. */
  private static final String BODY_QUERY =
      "SELECT pg_catalog.string_agg(CASE WHEN lanname IN ('sql', 'plpgsql') THEN prosrc"
          + " ELSE 'commit' END, pg_catalog.chr(10))"
          + " FROM pg_catalog.pg_proc JOIN pg_catalog.pg_language ON pg_language.oid = prolang"
          + " WHERE prokind = 'p' AND proname = pg_catalog.convert_from(?, 'UTF8')::name";

  private ProcedureInspector() {}

  /** Requires that no transaction is open. Returns true if in doubt. */
  static boolean canCommit(DriverSession session, SqlCommand command) {
    Deque<String> names = new ArrayDeque<>();
    command.listStatements().stream()
        .filter(statement -> statement.kind() == Kind.PROCEDURE)
        .forEach(statement -> names.add(statement.argument()));
    Set<String> inspectedNames = new HashSet<>();
    while (!names.isEmpty()) {
      String name = names.remove();
      if (name.isEmpty()) {
        return true;
      }
      if (inspectedNames.add(name)) {
        DriverSession.Reply reply = session.executeWithParameter(name.getBytes(UTF_8), BODY_QUERY);
        if (reply.getException() != null) {
          return true;
        }
        names.addAll(SqlCommand.listCalledNames(reply.getFirstRow().get(0)));
      }
    }
    return false;
  }
}

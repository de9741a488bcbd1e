package io.crosscut.postgresclient;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.core.NativeQuery;
import org.postgresql.core.Parser;

/**
 * How an application's SQL affects its transaction.
 *
 * @param argument the savepoint's name as the server folds it, or the identifier of the prepared
 *     transaction; empty for other kinds
 */
record SqlCommand(Kind kind, String argument) {
  enum Kind {
    /** Reads or writes, and neither starts nor ends a transaction. */
    DATA,
    /** Reveals no data. A query after it could take the transaction's snapshot too early. */
    SETUP,
    SAVEPOINT,
    RELEASE_SAVEPOINT,
    ROLLBACK_TO_SAVEPOINT,
    /** Can commit by itself outside a transaction block. */
    PROCEDURE,
    COMMIT,
    PREPARE_TRANSACTION,
    COMMIT_PREPARED,
    /** Has several statements, some of which control the transaction. */
    SCRIPT
  }

  static final SqlCommand DATA = new SqlCommand(Kind.DATA, "");
  static final SqlCommand SETUP = new SqlCommand(Kind.SETUP, "");
  static final SqlCommand PROCEDURE = new SqlCommand(Kind.PROCEDURE, "");
  static final SqlCommand SCRIPT = new SqlCommand(Kind.SCRIPT, "");

  /** A keyword, a quoted identifier or a string. */
  private static final Pattern WORD =
      Pattern.compile("[\\p{L}_][\\p{L}\\p{N}_$]*+|\"(?:[^\"]++|\"\")*+\"|'(?:[^']++|'')*+'");

  /** {@code ROLLBACK WORK TO SAVEPOINT name} has the most. */
  private static final int MAX_WORD_COUNT = 5;

  static SqlCommand parseSql(String sql) throws SQLException {
    if (sql.indexOf(';') < 0) {
      return parseStatement(sql);
    }
    SqlCommand command = SETUP;
    List<NativeQuery> statements = Parser.parseJdbcSql(sql, true, false, true, false, false);
    for (int index = 0; index < statements.size(); index++) {
      SqlCommand next = parseStatement(statements.get(index).nativeSql);
      command = index == 0 ? next : command.appendCommand(next);
    }
    return command;
  }

  /** Returns the effect of this command and {@code next} in one script or batch. */
  SqlCommand appendCommand(SqlCommand next) {
    if (kind == Kind.SETUP && next.kind == Kind.SETUP) {
      return SETUP;
    }
    if (!isWithinTransaction() || !next.isWithinTransaction()) {
      return SCRIPT;
    }
    return kind == Kind.PROCEDURE ? this : next;
  }

  private boolean isWithinTransaction() {
    return kind == Kind.DATA || kind == Kind.PROCEDURE;
  }

  private static SqlCommand parseStatement(String sql) {
    List<String> words = readWords(sql);
    String second = words.size() > 1 ? words.get(1) : "";
    String last = words.isEmpty() ? "" : unquoteWord(words.get(words.size() - 1));
    return switch (words.isEmpty() ? "" : words.get(0)) {
      case "begin", "start", "abort", "lock", "reset", "show", "listen", "unlisten" -> SETUP;
      // SET CONSTRAINTS runs the deferred checks, whose errors reveal data.
      case "set" -> second.equals("constraints") ? DATA : SETUP;
      case "savepoint" -> new SqlCommand(Kind.SAVEPOINT, last);
      case "release" -> new SqlCommand(Kind.RELEASE_SAVEPOINT, last);
      case "rollback" ->
          words.contains("to") ? new SqlCommand(Kind.ROLLBACK_TO_SAVEPOINT, last) : SETUP;
      case "call", "do" -> PROCEDURE;
      case "commit", "end" ->
          second.equals("prepared")
              ? new SqlCommand(Kind.COMMIT_PREPARED, last)
              : new SqlCommand(Kind.COMMIT, "");
      case "prepare" ->
          second.equals("transaction") ? new SqlCommand(Kind.PREPARE_TRANSACTION, "") : DATA;
      default -> DATA;
    };
  }

  /** Returns the leading words, and folds those without quotes to lower case. */
  private static List<String> readWords(String sql) {
    List<String> words = new ArrayList<>();
    Matcher matcher = WORD.matcher(sql);
    int index = 0;
    while (index < sql.length() && words.size() < MAX_WORD_COUNT) {
      if (sql.startsWith("--", index)) {
        index = Parser.parseLineComment(sql.toCharArray(), index) + 1;
      } else if (sql.startsWith("/*", index)) {
        index = Parser.parseBlockComment(sql.toCharArray(), index) + 1;
      } else if (matcher.region(index, sql.length()).lookingAt()) {
        String word = matcher.group();
        words.add(isQuoted(word) ? word : word.toLowerCase(Locale.ROOT));
        index = matcher.end();
      } else if (Character.isWhitespace(sql.charAt(index))) {
        index++;
      } else {
        break;
      }
    }
    return words;
  }

  private static boolean isQuoted(String word) {
    return word.startsWith("\"") || word.startsWith("'");
  }

  private static String unquoteWord(String word) {
    String quote = word.substring(0, 1);
    return isQuoted(word)
        ? word.substring(1, word.length() - 1).replace(quote + quote, quote)
        : word;
  }
}

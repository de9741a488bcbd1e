package io.crosscut.postgresclient;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.core.NativeQuery;
import org.postgresql.core.Parser;

/**
 * How an application's SQL affects its transaction.
 *
 * @param argument the savepoint's or procedure's name as the server folds it, or the identifier of
 *     the prepared transaction; empty for other kinds
 * @param statements the parts of a command with several statements, without repetitions in a row;
 *     otherwise empty
 * @param setupSql the text of a statement of the kinds SETUP and BEGIN; otherwise empty
 */
record SqlCommand(Kind kind, String argument, List<SqlCommand> statements, String setupSql) {
  enum Kind {
    /** Reads or writes, and neither starts nor ends a transaction. */
    DATA,
    /** Reveals no data. A query after it could take the transaction's snapshot too early. */
    SETUP,
    /**
     * Takes no snapshot, so it reveals data only after a query of its transaction. SET CONSTRAINTS
     * then runs the deferred checks.
     */
    SNAPSHOTLESS,
    BEGIN,
    SAVEPOINT,
    RELEASE_SAVEPOINT,
    ROLLBACK_TO_SAVEPOINT,
    /** Can commit by itself outside a transaction block. */
    PROCEDURE,
    COMMIT,
    ROLLBACK,
    PREPARE_TRANSACTION,
    COMMIT_PREPARED,
    /** Has several statements, some of which control the transaction. */
    SCRIPT
  }

  static final SqlCommand DATA = new SqlCommand(Kind.DATA, "");

  /** Takes no snapshot, but a cursor WITH HOLD has rows of an earlier transaction. */
  static final SqlCommand FETCH = new SqlCommand(Kind.DATA, "fetch");

  static final SqlCommand SETUP = new SqlCommand(Kind.SETUP, "");
  static final SqlCommand SNAPSHOTLESS = new SqlCommand(Kind.SNAPSHOTLESS, "");
  static final SqlCommand ROLLBACK = new SqlCommand(Kind.ROLLBACK, "");

  /** The kinds that leave the transaction as it is. Several statements have the first of them. */
  private static final List<Kind> INNER_KINDS =
      List.of(Kind.PROCEDURE, Kind.DATA, Kind.SNAPSHOTLESS, Kind.SETUP);

  /** Finds the ways in which a body ends its transaction, also in a language's library. */
  private static final Pattern TRANSACTION_CONTROL =
      Pattern.compile("(?:\\b|spi_)(?:commit|rollback)\\b", Pattern.CASE_INSENSITIVE);

  /** Comments, strings, and the clause of a temporary table. */
  private static final Pattern INERT_TEXT =
      Pattern.compile(
          "--[^\\n\\r]*+|/\\*.*?\\*/|'[^']*+'|\\bon\\s+commit\\b",
          Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  private static final Pattern DOLLAR_QUOTE = Pattern.compile("\\$(?:[^\\s\\d$][^\\s$]*+)?\\$");

  /** With these, {@link #INERT_TEXT} could take code for a string or comment. */
  private static final Pattern UNSCANNED_TEXT =
      Pattern.compile(
          "\\\\|\"|\\bdo\\s*+(?:language|e?'|u&)|" + DOLLAR_QUOTE.pattern(),
          Pattern.CASE_INSENSITIVE);

  private static final Pattern SIMPLE_QUOTED_NAME = Pattern.compile("\"\\w++\"");

  /** What can surround the body of a DO block in PL/pgSQL. */
  private static final Pattern DEFAULT_LANGUAGE =
      Pattern.compile("\\s*+(?:language\\s++'?plpgsql'?)?[\\s;]*+", Pattern.CASE_INSENSITIVE);

  /** A later statement of these kinds would change how an earlier one runs again. */
  private static final Pattern NAME_RESOLUTION =
      Pattern.compile(
          "\\b(?:role|authorization|session_authorization|search_path|schema|all)\\b",
          Pattern.CASE_INSENSITIVE);

  /** These functions fail in a transaction that has an id. */
  private static final Pattern SLOT_FUNCTION =
      Pattern.compile("logical_replication_slot", Pattern.CASE_INSENSITIVE);

  private static final SqlCommand SLOT_CREATION = new SqlCommand(Kind.DATA, "slot");

  private static final Pattern CALL_KEYWORD =
      Pattern.compile("\\bcall\\b", Pattern.CASE_INSENSITIVE);

  private static final Pattern CHARACTERISTIC =
      Pattern.compile("isolation|read", Pattern.CASE_INSENSITIVE);

  /** The server refuses these after the transaction's first query, even if they change nothing. */
  private static final Pattern UNREPEATABLE_SETUP =
      Pattern.compile("deferrable|snapshot", Pattern.CASE_INSENSITIVE);

  /** The last part of a qualified name. */
  private static final Pattern CALLED_NAME =
      Pattern.compile(
          "\\bcall\\s+(?:(?:[\\w$]++|\"[^\"]++\")\\.)*+([\\w$]++|\"[^\"]++\")\\s*\\(",
          Pattern.CASE_INSENSITIVE);

  /** A keyword, a quoted identifier or a string. */
  private static final Pattern WORD =
      Pattern.compile("[\\p{L}_][\\p{L}\\p{N}_$]*+|\"(?:[^\"]++|\"\")*+\"|'(?:[^']++|'')*+'");

  /** {@code ROLLBACK WORK TO SAVEPOINT name} has the most. */
  private static final int MAX_WORD_COUNT = 5;

  SqlCommand(Kind kind, String argument) {
    this(kind, argument, List.of(), "");
  }

  static SqlCommand parseSql(String sql) throws SQLException {
    if (sql.indexOf(';') < 0) {
      return parseStatement(sql);
    }
    List<SqlCommand> statements = new ArrayList<>();
    for (NativeQuery statement : Parser.parseJdbcSql(sql, true, false, true, false, false)) {
      SqlCommand command = parseStatement(statement.nativeSql);
      boolean createsSlot =
          command.equals(DATA) && SLOT_FUNCTION.matcher(statement.nativeSql).find();
      (createsSlot ? SLOT_CREATION : command).appendTo(statements);
    }
    return combineStatements(statements);
  }

  /** Parses CALL, also within a JDBC escape. The name is empty if it is not recognized. */
  static SqlCommand parseCall(String sql) {
    Matcher matcher = CALLED_NAME.matcher(sql);
    if (!matcher.find()) {
      return new SqlCommand(Kind.PROCEDURE, "");
    }
    String name = matcher.group(1);
    return new SqlCommand(
        Kind.PROCEDURE, isQuoted(name) ? unquoteWord(name) : name.toLowerCase(Locale.ROOT));
  }

  /**
   * Returns the names of the procedures that the procedure or DO block {@code body} calls. An empty
   * name stands for an unrecognized one, or for the body's own COMMIT or ROLLBACK.
   */
  static List<String> listCalledNames(String body) {
    boolean isScannable =
        !UNSCANNED_TEXT.matcher(SIMPLE_QUOTED_NAME.matcher(body).replaceAll("name")).find()
            // Comments can be nested.
            && INERT_TEXT
                .matcher(body)
                .results()
                .noneMatch(text -> text.group().lastIndexOf("/*") > 0);
    return listCalledNamesInCode(isScannable ? INERT_TEXT.matcher(body).replaceAll(" ") : body);
  }

  private static List<String> listCalledNamesInCode(String code) {
    if (TRANSACTION_CONTROL.matcher(code).find()) {
      return List.of("");
    }
    return CALL_KEYWORD
        .matcher(code)
        .results()
        .map(
            call ->
                CALLED_NAME.matcher(code).region(call.start(), code.length()).lookingAt()
                    ? parseCall(code.substring(call.start())).argument
                    : "")
        .toList();
  }

  private static SqlCommand parseDoBlock(String text) {
    Matcher quote = DOLLAR_QUOTE.matcher(text);
    int endIndex = quote.find() ? text.indexOf(quote.group(), quote.end()) : -1;
    boolean hasDefaultBody =
        endIndex >= 0
            && DEFAULT_LANGUAGE.matcher(text.substring(0, quote.start())).matches()
            && DEFAULT_LANGUAGE
                .matcher(text.substring(endIndex + quote.group().length()))
                .matches();
    List<String> names =
        hasDefaultBody
            ? listCalledNames(text.substring(quote.end(), endIndex))
            : listCalledNamesInCode(text);
    List<SqlCommand> calls =
        names.stream().map(name -> new SqlCommand(Kind.PROCEDURE, name)).toList();
    return calls.isEmpty() ? DATA : combineStatements(calls);
  }

  /** Returns the effect of a script or batch, whose list {@link #appendTo} has built. */
  static SqlCommand combineStatements(List<SqlCommand> statements) {
    if (statements.size() <= 1) {
      return statements.isEmpty() ? SNAPSHOTLESS : statements.get(0);
    }
    int index = INNER_KINDS.size();
    for (SqlCommand statement : statements) {
      index = Math.min(index, INNER_KINDS.indexOf(statement.kind));
    }
    return new SqlCommand(
        index < 0 ? Kind.SCRIPT : INNER_KINDS.get(index), "", List.copyOf(statements), "");
  }

  void appendTo(List<SqlCommand> script) {
    for (SqlCommand statement : listStatements()) {
      if (script.isEmpty()
          || !INNER_KINDS.contains(statement.kind)
          || !script.get(script.size() - 1).equals(statement)) {
        script.add(statement);
      }
    }
  }

  List<SqlCommand> listStatements() {
    return statements.isEmpty() ? List.of(this) : statements;
  }

  boolean hasStatement(Predicate<SqlCommand> predicate) {
    return listStatements().stream().anyMatch(predicate);
  }

  /**
   * Returns the leading statements, up to the last one that would fail or have another effect after
   * the transaction's first query.
   */
  List<SqlCommand> listStatementsBeforeSnapshot() {
    List<SqlCommand> all = listStatements();
    int endIndex = 0;
    for (int index = 0; index < all.size(); index++) {
      SqlCommand statement = all.get(index);
      if (statement.takesSnapshot() || statement.endsTransaction()) {
        break;
      }
      if (statement.isLock() || statement.setsCharacteristics()) {
        endIndex = index + 1;
      }
    }
    return all.subList(0, endIndex);
  }

  /** Returns whether {@link #listStatementsBeforeSnapshot} can run again after a query. */
  boolean hasRepeatableSetup() {
    List<SqlCommand> setup = listStatementsBeforeSnapshot();
    // The first of two modes would change the second back.
    return setup.stream().allMatch(SqlCommand::isRepeatableSetup)
        && setup.stream().filter(SqlCommand::setsMode).count() <= 1
        && setup.stream()
            .filter(each -> each.kind != Kind.BEGIN)
            .skip(1)
            .noneMatch(each -> !each.isLock() && NAME_RESOLUTION.matcher(each.setupSql).find());
  }

  /**
   * Returns whether the first transaction that it ends is committed after a query of its own, and
   * may have an id before that.
   */
  boolean commitsFirstQuery() {
    boolean hasQuery = false;
    for (SqlCommand statement : listStatements()) {
      if (statement.endsTransaction()) {
        return hasQuery && statement.kind == Kind.COMMIT;
      }
      if (statement.equals(SLOT_CREATION)) {
        return false;
      }
      hasQuery |= statement.takesSnapshot();
    }
    return false;
  }

  /** This and the following methods apply to a single statement. */
  boolean takesSnapshot() {
    return kind == Kind.DATA || kind == Kind.PROCEDURE;
  }

  boolean commitsTransaction() {
    return kind == Kind.COMMIT || kind == Kind.PREPARE_TRANSACTION || kind == Kind.COMMIT_PREPARED;
  }

  boolean endsTransaction() {
    return commitsTransaction() || kind == Kind.ROLLBACK;
  }

  boolean changesSavepoints() {
    return kind != Kind.BEGIN && !INNER_KINDS.contains(kind);
  }

  boolean setsCharacteristics() {
    return kind == Kind.BEGIN
        || (!isLock() && setupSql.toLowerCase(Locale.ROOT).contains("transaction"));
  }

  /** Returns whether it names an isolation level or an access mode. */
  boolean setsMode() {
    return setsCharacteristics() && CHARACTERISTIC.matcher(setupSql).find();
  }

  boolean setsMessageLevel() {
    return setupSql.toLowerCase(Locale.ROOT).contains("client_min_messages")
        || readWords(setupSql).equals(List.of("reset", "all"));
  }

  /** Returns whether it can run before the transaction's first query, and again after it. */
  private boolean isRepeatableSetup() {
    return !changesSavepoints() && (isLock() || !UNREPEATABLE_SETUP.matcher(setupSql).find());
  }

  private boolean isLock() {
    return readWords(setupSql).indexOf("lock") == 0;
  }

  private static SqlCommand createSetup(Kind kind, String sql) {
    return new SqlCommand(kind, "", List.of(), sql);
  }

  private static SqlCommand parseStatement(String sql) {
    List<String> words = readWords(sql);
    String second = words.size() > 1 ? words.get(1) : "";
    String last = words.isEmpty() ? "" : unquoteWord(words.get(words.size() - 1));
    return switch (words.isEmpty() ? "" : words.get(0)) {
      case "begin", "start" -> createSetup(Kind.BEGIN, sql);
      case "lock", "reset", "show", "listen", "unlisten" -> createSetup(Kind.SETUP, sql);
      case "set" -> second.equals("constraints") ? SNAPSHOTLESS : createSetup(Kind.SETUP, sql);
      case "fetch", "move" -> FETCH;
      case "notify", "checkpoint" -> SNAPSHOTLESS;
      case "savepoint" -> new SqlCommand(Kind.SAVEPOINT, last);
      case "release" -> new SqlCommand(Kind.RELEASE_SAVEPOINT, last);
      case "rollback", "abort" ->
          words.contains("to")
              ? new SqlCommand(Kind.ROLLBACK_TO_SAVEPOINT, last)
              : second.equals("prepared") ? SETUP : ROLLBACK;
      case "call" -> parseCall(sql.substring(skipComments(sql, 0)));
      case "do" -> parseDoBlock(sql.substring(skipComments(sql, 0) + "do".length()));
      case "commit", "end" ->
          second.equals("prepared")
              ? new SqlCommand(Kind.COMMIT_PREPARED, last)
              : new SqlCommand(Kind.COMMIT, "");
      case "prepare" ->
          second.equals("transaction") ? new SqlCommand(Kind.PREPARE_TRANSACTION, "") : DATA;
      default -> skipComments(sql, 0) >= sql.length() ? SNAPSHOTLESS : DATA;
    };
  }

  /** Returns the leading words, and folds those without quotes to lower case. */
  private static List<String> readWords(String sql) {
    List<String> words = new ArrayList<>();
    Matcher matcher = WORD.matcher(sql);
    int index = skipComments(sql, 0);
    while (index < sql.length()
        && words.size() < MAX_WORD_COUNT
        && matcher.region(index, sql.length()).lookingAt()) {
      String word = matcher.group();
      words.add(isQuoted(word) ? word : word.toLowerCase(Locale.ROOT));
      index = skipComments(sql, matcher.end());
    }
    return words;
  }

  /** Returns the first index from {@code start} that is neither white space nor in a comment. */
  private static int skipComments(String sql, int start) {
    int index = start;
    while (index < sql.length()) {
      if (sql.startsWith("--", index)) {
        index = Parser.parseLineComment(sql.toCharArray(), index) + 1;
      } else if (sql.startsWith("/*", index)) {
        index = Parser.parseBlockComment(sql.toCharArray(), index) + 1;
      } else if (Character.isWhitespace(sql.charAt(index))) {
        index++;
      } else {
        break;
      }
    }
    return index;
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

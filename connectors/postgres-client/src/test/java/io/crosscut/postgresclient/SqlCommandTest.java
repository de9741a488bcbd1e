package io.crosscut.postgresclient;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqlCommandTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          INSERT INTO t VALUES ('a; COMMIT')               | DATA                  | ``
          (SELECT 1) UNION (SELECT 2);                     | DATA                  | ``
          UPDATE t SET a = 1; DELETE FROM t                | DATA                  | ``
          PREPARE q AS SELECT 1                            | DATA                  | ``
          SET CONSTRAINTS ALL IMMEDIATE                    | SNAPSHOTLESS          | ``
          SET TRANSACTION ISOLATION LEVEL SERIALIZABLE     | SETUP                 | ``
          BEGIN; SET LOCAL work_mem = '1MB'                | SCRIPT                | ``
          /* a /* nested */ comment */ Commit Work;        | COMMIT                | ``
          COMMIT PREPARED 'it''s'                          | COMMIT_PREPARED       | it's
          PREPARE TRANSACTION 'x'                          | PREPARE_TRANSACTION   | ``
          SAVEPOINT Before_Insert                          | SAVEPOINT             | before_insert
          ROLLBACK WORK TO SAVEPOINT "A b"                 | ROLLBACK_TO_SAVEPOINT | A b
          RELEASE a                                        | RELEASE_SAVEPOINT     | a
          ROLLBACK AND CHAIN                               | ROLLBACK              | ``
          SET LOCAL work_mem = '1MB'; DELETE FROM t        | DATA                  | ``
          CALL archive_rows(?)                             | PROCEDURE             | archive_rows
          /* call a() */ CALL ledger."Close Day" ()        | PROCEDURE             | Close Day
          DO $$ BEGIN DELETE FROM t; END $$                | DATA                  | ``
          DO $$ BEGIN CALL archive_rows(1); END $$         | PROCEDURE             | archive_rows
          DO $$ BEGIN PERFORM $a$--$a$; COMMIT; END $$     | PROCEDURE             | ``
          DO $$ BEGIN PERFORM "it's"; COMMIT; f(''); END $$ | PROCEDURE            | ``
          DO $$ BEGIN /* /* */ ' */ COMMIT; f(''); END $$  | PROCEDURE             | ``
          DO 'BEGIN PERFORM ''--''; COMMIT; END'           | PROCEDURE             | ``
          DO $$ BEGIN RAISE INFO 'no commit'; END $$       | DATA                  | ``
          DO $$ BEGIN COMMIT; END $$                       | PROCEDURE             | ``
          BEGIN; INSERT INTO t VALUES (1); COMMIT          | SCRIPT                | ``
          """)
  void statementIsClassified(String sql, SqlCommand.Kind kind, String argument)
      throws SQLException {
    assertThat(SqlCommand.parseSql(sql))
        .extracting(SqlCommand::kind, SqlCommand::argument)
        .containsExactly(kind, argument);
  }
}

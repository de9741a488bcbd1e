import unittest

from crosscut.sql_statements import split_statements


def list_kinds(sql: str, has_standard_strings: bool = True) -> str:
    return " ".join(each.kind.name for each in split_statements(sql, has_standard_strings))


class SqlStatementsTest(unittest.TestCase):
    def test_semicolon_splits_only_between_statements(self) -> None:
        expected_kinds = {
            " ; -- COMMIT": "",
            "(SELECT 1) UNION (SELECT 2);": "DATA",
            "SELECT 'a'';COMMIT', \"b\"\";END\"; Commit Work": "DATA COMMIT",
            r"SELECT 'a\'; END": "DATA COMMIT",
            r"SELECT e'a\'; END'": "DATA",
            "SELECT e'a'\n'\\'; END'": "DATA",
            r"SELECT date'a\'; END": "DATA COMMIT",
            "SELECT 1 /* a /* b */ ; END */ -- ; END\n; ABORT": "DATA ROLLBACK",
            "DO $a$ BEGIN PERFORM $$;$$; END $a$; SELECT a$b$, $1; END": "UTILITY DATA COMMIT",
            "CREATE RULE r AS ON INSERT TO t DO (NOTIFY a; NOTIFY b); SHOW a": "UTILITY SETUP",
            "CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT CASE WHEN true THEN 1 END; END;"
            " BEGIN": "UTILITY BEGIN",
            "SELECT begin atomic FROM t; END": "DATA COMMIT",
            "SET CONSTRAINTS ALL DEFERRED; SET LOCAL a.b = 1": "SNAPSHOTLESS SETUP",
            "PREPARE q AS SELECT 1; PREPARE TRANSACTION 'x'": "UTILITY COMMIT",
            "ROLLBACK /* to */; ROLLBACK WORK TO a": "ROLLBACK ROLLBACK_TO_SAVEPOINT",
        }
        for sql, expected in expected_kinds.items():
            with self.subTest(sql):
                self.assertEqual(list_kinds(sql), expected)

    def test_backslash_escapes_a_quote_without_standard_strings(self) -> None:
        self.assertEqual(list_kinds(r"SELECT 'a\'; END'", has_standard_strings=False), "DATA")

    def test_savepoint_name_is_folded_unless_it_is_quoted(self) -> None:
        statements = split_statements('SAVEPOINT Äb_C; ROLLBACK WORK TO SAVEPOINT "A "" b"')

        self.assertEqual([each.get_savepoint_name() for each in statements], ["Äb_c", 'A " b'])

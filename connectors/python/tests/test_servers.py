"""ApplicationTest runs these on servers whose backup lists no new object.

Each write here follows the read of an object under cause/, which has no token. ApplicationTest
then requires all of those in a restored cut, where only the writes' tokens can have put them.
"""

import io
import os
import threading
import time
import unittest
import uuid
from contextlib import closing, suppress
from typing import Any
from unittest import mock

import boto3
import psycopg
from botocore.exceptions import ClientError
from confluent_kafka import KafkaException, TopicPartition

from crosscut import DependencyContext
from crosscut.kafka import TrackedConsumer, TrackedProducer
from crosscut.postgres import TrackedConnection
from crosscut.s3 import S3Tracker
from crosscut.tokens import DependencyToken, Item, Position

BUCKET = "receipts"
TOPIC = "payments"
INSERT = "INSERT INTO payment VALUES (%s)"


@unittest.skipUnless("LEDGER_URL" in os.environ, "ApplicationTest starts the servers")
class ServerTest(unittest.TestCase):
    def setUp(self) -> None:
        self.kafka_settings = {"bootstrap.servers": os.environ["KAFKA_SERVERS"]}
        self.context = self.enterContext(DependencyContext().make_current())
        tracker = self.enterContext(S3Tracker(self.kafka_settings, [BUCKET]))
        self.plain_s3 = self.enterContext(closing(boto3.client("s3")))
        self.s3 = tracker.track_client(self.enterContext(closing(boto3.client("s3"))))

    def connect_ledger(self, **options: Any) -> TrackedConnection[Any]:
        return self.enterContext(TrackedConnection.connect(os.environ["LEDGER_URL"], **options))

    def put_cause(self) -> str:
        key = f"cause/{self._testMethodName}/{uuid.uuid4()}"
        self.plain_s3.put_object(Bucket=BUCKET, Key=key, Body=b"cause")
        return key

    def read_cause(self) -> None:
        self.s3.head_object(Bucket=BUCKET, Key=self.put_cause())

    def assert_only_position(self) -> Position:
        token = self.context.get_token()
        self.assertTrue(token.is_complete)
        self.assertEqual([type(each) for each in token.dependencies], [Position])
        position = token.dependencies[0]
        assert isinstance(position, Position)
        return position

    def test_each_kind_of_commit_stores_the_token(self) -> None:
        ledger = self.connect_ledger()
        ledger.execute(INSERT, ["python commit"])
        self.read_cause()
        ledger.commit()
        self.assert_only_position()
        with ledger.transaction():
            ledger.execute(INSERT, ["python block"])
            self.read_cause()
        ledger.execute(INSERT, ["python statement"])
        self.read_cause()
        ledger.execute("/* raw */ COMMIT")
        ledger.autocommit = True
        self.read_cause()
        ledger.cursor().executemany(INSERT, [["python batch 1"], ["python batch 2"]])
        self.read_cause()
        with ledger.cursor().copy("COPY payment FROM STDIN") as copy:
            copy.write_row(["python copy"])
        self.assert_only_position()

    def test_error_reveals_the_conflicting_row_and_leaves_the_transaction_aborted(self) -> None:
        ledger = self.connect_ledger()
        other = self.connect_ledger(autocommit=True)
        ledger.execute("SET TRANSACTION ISOLATION LEVEL READ COMMITTED")
        ledger.execute(INSERT, ["python rolled back"])
        for is_nested in (True, False):
            with DependencyContext().make_current() as writer:
                other.execute(INSERT, [f"python conflict {is_nested}"])
            with self.assertRaises(psycopg.errors.UniqueViolation):
                if is_nested:
                    with ledger.transaction():
                        ledger.execute(INSERT, ["python conflict True"])
                else:
                    ledger.execute(INSERT, ["python conflict False"])
            written = writer.get_token().dependencies[0]
            assert isinstance(written, Position)
            self.assertGreaterEqual(self.assert_only_position().position, written.position)
        with self.assertRaises(psycopg.errors.InFailedSqlTransaction):
            ledger.execute("SELECT 1")
        ledger.commit()
        query = "SELECT count(*) FROM payment WHERE id = 'python rolled back'"
        self.assertEqual(ledger.execute(query).fetchone(), (0,))

    def test_error_of_one_thread_undoes_no_acknowledged_statement_of_another(self) -> None:
        ledger = self.connect_ledger(autocommit=True)
        ledger.execute(INSERT, ["python thread conflict"])
        other = threading.Thread(target=ledger.execute, args=(INSERT, ["python other thread"]))

        execute_sql = ledger._execute_sql

        def run_other_after_begin(query: str) -> list[str]:
            row = execute_sql(query)
            if query == "BEGIN" and other.ident is None:
                other.start()
                # It returns only if it has run inside this thread's transaction block.
                other.join(0.5)
            return row

        with (
            mock.patch.object(ledger, "_execute_sql", run_other_after_begin),
            self.assertRaises(psycopg.errors.UniqueViolation),
        ):
            ledger.execute(INSERT, ["python thread conflict"])
        other.join()

        query = "SELECT count(*) FROM payment WHERE id = 'python other thread'"
        self.assertEqual(ledger.execute(query).fetchone(), (1,))

    def test_lock_before_the_first_query_gives_the_newest_data(self) -> None:
        ledger = self.connect_ledger()
        ledger.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
        other = self.connect_ledger(autocommit=True)
        for statement in ("SET CONSTRAINTS ALL DEFERRED", "COMMIT AND CHAIN", "SHOW ALL; SHOW ALL"):
            with self.subTest(statement):
                ledger.execute(statement)
                other.execute(INSERT, [f"python {statement}"])
                ledger.execute("LOCK TABLE payment IN ACCESS SHARE MODE")
                query = "SELECT count(*) FROM payment WHERE id = %s"
                self.assertEqual(ledger.execute(query, [f"python {statement}"]).fetchone(), (1,))
            ledger.rollback()

    def test_script_takes_its_snapshot_after_its_lock(self) -> None:
        ledger = self.connect_ledger()
        ledger.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
        other = self.connect_ledger(autocommit=True)
        scripts = (
            "SET LOCAL application_name = 'a; b' -- c; d",
            "SAVEPOINT a; SET CONSTRAINTS ALL DEFERRED",
            "/* a /* nested */ comment */ SHOW ALL",
            "SELECT 1; COMMIT AND CHAIN",
            "SELECT 1; ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ",
        )
        for index, script in enumerate(scripts):
            with self.subTest(script):
                ledger.execute(script)
                other.execute(INSERT, [f"python script {index}"])
                ledger.execute("LOCK TABLE payment IN ACCESS SHARE MODE")
                query = "SELECT count(*) FROM payment WHERE id = %s"
                self.assertEqual(ledger.execute(query, [f"python script {index}"]).fetchone(), (1,))
                self.assertTrue(self.context.get_token().is_complete)
            ledger.rollback()

    def test_committing_script_reads_the_commit_that_its_lock_waits_for(self) -> None:
        ledger = self.connect_ledger()
        ledger.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
        other = self.connect_ledger()

        def commit_when_awaited() -> None:
            query = "SELECT FROM pg_locks WHERE relation = 'payment'::regclass AND NOT granted"
            while other.execute(query).fetchone() is None:
                time.sleep(0.01)
            other.commit()

        for key, rollback in (("python locked", ""), ("python retried", "ROLLBACK TO s;")):
            other.execute(INSERT, [key])
            ledger.execute("SAVEPOINT s")
            if rollback:
                with self.assertRaises(psycopg.errors.LockNotAvailable):
                    ledger.execute("LOCK TABLE payment NOWAIT")
            else:
                self.read_cause()
            committer = threading.Thread(target=commit_when_awaited, daemon=True)
            committer.start()

            cursor = ledger.execute(
                f"{rollback} LOCK TABLE payment IN SHARE MODE;"
                f" SELECT FROM payment WHERE id = '{key}'; COMMIT"
            )

            committer.join()
            self.assertEqual([each.rowcount for each in cursor.results()][-2], 1)
            self.assertNotIn(Item, map(type, self.context.get_token().dependencies))

    def test_committing_script_can_set_the_isolation_level(self) -> None:
        ledger = self.connect_ledger()
        ledger.execute("SET LOCAL lock_timeout = '1min'")
        self.read_cause()

        ledger.execute(
            "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE;"
            " INSERT INTO payment VALUES ('python serializable'); COMMIT"
        )

        self.assert_only_position()

    def test_script_that_leaves_a_failed_transaction_stores_the_token(self) -> None:
        ledger = self.connect_ledger()
        for index, rollback in enumerate(("ROLLBACK TO s", "ROLLBACK", "COMMIT")):
            with self.subTest(rollback):
                ledger.execute(INSERT, [f"python failed {index}"])
                ledger.execute("SAVEPOINT s")
                with self.assertRaises(psycopg.errors.DivisionByZero):
                    ledger.execute("SELECT 1 / 0")
                self.assertTrue(self.context.get_token().is_complete)
                self.read_cause()

                ledger.execute(
                    f"{rollback}; INSERT INTO payment VALUES ('python failed {index}.'); COMMIT"
                )

                self.assert_only_position()
                query = "SELECT count(*) FROM payment WHERE starts_with(id, %s)"
                row = ledger.execute(query, [f"python failed {index}"]).fetchone()
                self.assertEqual(row, (2 if index == 0 else 1,))
            ledger.rollback()

    def test_autocommit_utility_statements_and_scripts_are_tracked(self) -> None:
        """ApplicationTest finds no untracked commit of these."""
        ledger = self.connect_ledger(autocommit=True)
        for statement in (
            "CREATE PROCEDURE pay(id text) LANGUAGE plpgsql"
            " AS 'BEGIN INSERT INTO payment VALUES (id); /* The caller must commit. */ END'",
            "CALL pay('python call')",
            "DO $$ BEGIN CALL pay('python do'); END $$",
            "BEGIN ISOLATION LEVEL SERIALIZABLE; LOCK payment; CALL pay('python begin'); END",
            "DROP PROCEDURE pay",
        ):
            with self.subTest(statement):
                ledger.execute(statement)
                self.assert_only_position()

    def test_autocommit_statements_have_the_results_of_psycopg(self) -> None:
        def run_statement(connection: psycopg.Connection[Any], statement: str) -> list[object]:
            outcome: list[object] = []
            connection.add_notice_handler(lambda notice: outcome.append(notice.message_primary))
            try:
                outcome += [each.statusmessage for each in connection.execute(statement).results()]
            except psycopg.Error as error:
                outcome.append(error.sqlstate)
            return [*outcome, connection.info.transaction_status]

        for statement in (
            "DROP INDEX CONCURRENTLY IF EXISTS absent",
            "DO $$ BEGIN RAISE NOTICE 'once'; COMMIT; END $$",
            "DO 'BEGIN RAISE NOTICE ''once''; COMMIT; END'",
            r"DO $$ BEGIN RAISE NOTICE E'\''; COMMIT; PERFORM ''; END $$",
            "DO $$ BEGIN RAISE NOTICE $a$--$a$; COMMIT; END $$",
            "BEGIN; LOCK payment; SET LOCAL search_path = ''; LOCK public.payment; SELECT 1; END",
            "BEGIN; DROP TABLE IF EXISTS absent; COMMIT",
            "BEGIN; BEGIN; SELECT 1 / 0; COMMIT",
            "BEGIN; SELECT FROM; COMMIT",
            "BEGIN; LOCK absent; SELECT 1; COMMIT",
            "BEGIN READ ONLY; SET TRANSACTION READ WRITE; SELECT 1; COMMIT",
        ):
            with (
                self.subTest(statement),
                # A failed script makes the token incomplete, and so the next one untracked.
                DependencyContext().make_current(),
                closing(psycopg.connect(os.environ["LEDGER_URL"], autocommit=True)) as plain,
                closing(self.connect_ledger(autocommit=True)) as ledger,
            ):
                self.assertEqual(run_statement(ledger, statement), run_statement(plain, statement))

    def test_autocommit_statement_reads_its_position_before_a_pooler_releases_it(self) -> None:
        """KB2701. A pooler can send any message outside a transaction to another server."""
        ledger = self.connect_ledger(autocommit=True)
        other = self.connect_ledger(autocommit=True)
        last_message = "SELECT query FROM pg_stat_activity WHERE pid = %s"
        for statement, end in (("SELECT 1", "COMMIT;"), ("SELECT 1 / 0", "ROLLBACK;")):
            with suppress(psycopg.errors.DivisionByZero):
                ledger.execute(statement)
            self.assert_only_position()
            row = other.execute(last_message, [ledger.info.backend_pid]).fetchone()
            self.assertRegex(str(row), end + " SELECT")

    def test_fetch_of_a_named_cursor_adds_a_position(self) -> None:
        ledger = self.connect_ledger()
        other = self.connect_ledger(autocommit=True)
        for index, fetch in enumerate((lambda cursor: cursor.fetchone(), next)):
            with ledger.cursor("named") as cursor:
                cursor.execute("SELECT 1")
                with DependencyContext().make_current() as writer:
                    other.execute(INSERT, [f"python fetch {index}"])
                self.assertEqual(fetch(cursor), (1,))
            written = writer.get_token().dependencies[0]
            assert isinstance(written, Position)
            self.assertGreaterEqual(self.assert_only_position().position, written.position)

    def test_fetch_of_a_held_cursor_at_the_start_of_a_transaction_adds_a_position(self) -> None:
        ledger = self.connect_ledger()
        with DependencyContext().make_current():
            ledger.execute("DECLARE page CURSOR WITH HOLD FOR SELECT 1")
            ledger.commit()

        self.assertEqual(ledger.execute("FETCH 1 FROM page").fetchone(), (1,))

        self.assert_only_position()
        # The server refuses this once the transaction has a snapshot.
        ledger.execute("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE")

    def test_notification_handler_runs_with_an_incomplete_token(self) -> None:
        ledger = self.connect_ledger(autocommit=True)
        tokens: list[DependencyToken] = []
        ledger.add_notify_handler(lambda _: tokens.append(self.context.get_token()))
        ledger.execute("LISTEN payments")

        ledger.execute(f"WITH row AS ({INSERT}) SELECT pg_notify(%s, NULL)", ["notify", "payments"])

        self.assertEqual([token.is_complete for token in tokens], [False])

    def test_failed_record_makes_the_commit_ask_for_an_abort(self) -> None:
        producer = TrackedProducer({**self.kafka_settings, "transactional.id": "python failure"})
        producer.init_transactions()
        producer.begin_transaction()
        # The broker refuses a time that is over an hour ahead.
        producer.produce(TOPIC, "refused", timestamp=int(time.time() + 86400) * 1000)
        producer.flush()

        with self.assertRaises(KafkaException) as raised:
            producer.commit_transaction()

        self.assertTrue(raised.exception.args[0].txn_requires_abort())
        producer.abort_transaction()

    def test_replies_without_a_position_make_the_token_incomplete(self) -> None:
        ledger = self.connect_ledger(autocommit=True)
        with ledger.transaction(), ledger.cursor("named") as cursor:
            self.assertEqual(cursor.execute("SELECT 1").fetchall(), [(1,)])
        self.assert_only_position()

        rows = ledger.cursor().stream("SELECT generate_series(1, 3)")
        self.assertEqual(next(rows), (1,))

        self.assertFalse(self.context.get_token().is_complete)
        self.assertEqual(list(rows), [(2,), (3,)])
        self.assert_only_position()
        with self.assertRaisesRegex(psycopg.NotSupportedError, "pipeline"):
            ledger.pipeline()

    def test_records_and_transactions_store_the_token(self) -> None:
        producer = TrackedProducer(self.kafka_settings)
        self.read_cause()
        producer.produce(TOPIC, "python message", headers={"crosscut-token": b"forwarded"})
        producer.flush()
        sent = self.assert_only_position()

        transactional = TrackedProducer({**self.kafka_settings, "transactional.id": "python"})
        transactional.init_transactions()
        transactional.begin_transaction()
        transactional.produce(TOPIC, "python transaction")
        transactional.flush()
        self.read_cause()
        transactional.commit_transaction()
        self.assertEqual([type(each) for each in self.context.get_token().dependencies][-1], Item)

        settings = {**self.kafka_settings, "group.id": "python", "enable.auto.commit": False}
        with closing(TrackedConsumer(settings)) as consumer:
            consumer.assign([TopicPartition(TOPIC, 0, sent.position - 1)])
            with DependencyContext().make_current() as reader:
                message = consumer.poll(60)
                assert message is not None
                consumer.commit(message=message, asynchronous=False)
                self.connect_ledger(autocommit=True).execute("SELECT 1")
        self.assertIn(Position(sent.stream_id, 1, sent.position), reader.get_token().dependencies)
        # The others are the consumer's commit, the commits of earlier owners, and the ledger.
        self.assertEqual(len(reader.get_token().dependencies), 3 + (sent.position > 1))
        with self.assertRaisesRegex(ValueError, "acks=all"):
            TrackedProducer({**self.kafka_settings, "acks": 1})

    def test_each_kind_of_object_write_stores_the_token(self) -> None:
        self.read_cause()
        self.s3.put_object(Bucket=BUCKET, Key="python/put", Body=b"1", Metadata={"own": "1"})
        self.assertEqual(
            self.s3.head_object(Bucket=BUCKET, Key="python/put")["Metadata"], {"own": "1"}
        )
        self.read_cause()
        self.s3.upload_fileobj(io.BytesIO(b"2" * (9 << 20)), BUCKET, "python/multipart")
        requests: list[Any] = []
        self.s3.meta.events.register(
            "before-send.s3.CopyObject", lambda request, **_: requests.append(request)
        )
        self.s3.copy_object(
            Bucket=BUCKET, Key="python/a + b", CopySource=f"{BUCKET}/{self.put_cause()}"
        )
        self.assertIn(b"?versionId=", requests[0].headers["x-amz-copy-source"])
        with self.assertRaises(self.s3.exceptions.NoSuchKey):
            self.s3.copy_object(Bucket=BUCKET, Key="python/none", CopySource=f"{BUCKET}/absent")
        self.s3.put_object(Bucket=BUCKET, Key="python/deleted", Body=b"3")
        self.read_cause()
        deletion = {"Objects": [{"Key": "python/deleted"}], "Quiet": True}
        self.assertNotIn("Deleted", self.s3.delete_objects(Bucket=BUCKET, Delete=deletion))
        self.assertTrue(self.context.get_token().is_complete)

    def test_listing_and_failed_condition_reveal_versions(self) -> None:
        for _ in range(3):
            self.put_cause()
        pages = self.s3.get_paginator("list_objects_v2").paginate(
            Bucket=BUCKET, Prefix=f"cause/{self._testMethodName}/", MaxKeys=2
        )
        self.assertEqual(sum(page["KeyCount"] for page in pages), 3)
        with self.assertRaises(ClientError):
            self.s3.get_object(Bucket=BUCKET, Key=self.put_cause(), IfMatch='"other"')
        self.assertEqual(len(self.context.get_token().dependencies), 4)

        token_text, _, time_text = self.context.export_wait_token().partition(".")

        self.assertRegex(time_text, r"^\d{13}\.\d{13}$")
        with DependencyContext().make_current() as self.context:
            self.context.import_token(token_text)
            self.assert_only_position()

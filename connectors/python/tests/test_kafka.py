"""Tests the Kafka wrappers against librdkafka's in-process broker."""

import time
import unittest
from contextlib import closing
from unittest import mock

from confluent_kafka import KafkaException, TopicPartition

from crosscut import DependencyContext
from crosscut.kafka import TOKEN_HEADER, TrackedConsumer, TrackedProducer
from crosscut.tokens import DependencyToken, Item, Position


class KafkaTest(unittest.TestCase):
    def test_first_flush_reports_several_records(self) -> None:
        """The first report reads the cluster id, which must not break the later callbacks."""
        context = self.enterContext(DependencyContext().make_current())
        producer = TrackedProducer({"test.mock.num.brokers": 1, "log_level": 0})
        offsets: list[int | None] = []
        for _ in range(3):
            producer.produce(
                "payments",
                b"value",
                partition=0,
                on_delivery=lambda _, message: offsets.append(message.offset()),
            )

        producer.flush()

        self.assertEqual(offsets, [0, 1, 2])
        token = context.get_token()
        self.assertTrue(token.is_complete)
        (position,) = token.dependencies
        assert isinstance(position, Position)
        self.assertEqual(position.position, 3)

    def test_commit_first_journals_the_new_items_of_its_context(self) -> None:
        context = self.enterContext(DependencyContext().make_current())
        producer = TrackedProducer({"test.mock.num.brokers": 1, "log_level": 0})
        producer.produce("payments", b"value", partition=0)
        producer.flush()
        consumer = self.enterContext(open_consumer(producer))
        journal = mock.Mock(return_value=Position(2, 0, 1))
        context.add_item(Item(1, "version"), journal)

        for _ in range(2):
            consumer.commit(offsets=[TopicPartition("payments", 0, 1)], asynchronous=False)

        journal.assert_called_once_with([Item(1, "version")])

    def test_store_offsets_first_journals_the_new_items_of_its_context(self) -> None:
        context = self.enterContext(DependencyContext().make_current())
        producer = TrackedProducer({"test.mock.num.brokers": 1, "log_level": 0})
        consumer = self.enterContext(open_consumer(producer))
        journal = mock.Mock(return_value=Position(2, 0, 1))
        context.add_item(Item(1, "version"), journal)

        # The consumer stores its offsets itself, so the library refuses the call.
        with self.assertRaises(KafkaException):
            consumer.store_offsets(offsets=[TopicPartition("payments", 0, 1)])

        journal.assert_called_once_with([Item(1, "version")])

    def test_token_has_the_oldest_observation_time_until_a_write_carries_it(self) -> None:
        context = self.enterContext(DependencyContext().make_current())
        producer = TrackedProducer({"test.mock.num.brokers": 1, "log_level": 0})
        start_s = int(time.time())
        producer.produce("payments", b"value", partition=0, timestamp=(start_s - 60) * 1000)
        producer.flush()
        self.assertGreaterEqual(read_observation_seconds(context)[0], start_s)
        with DependencyContext().make_current() as reader, open_consumer(producer) as consumer:
            consumer.assign([TopicPartition("payments", 0, 0)])
            self.assertIsNotNone(consumer.poll(60))
        earlier_write = context.start_write()

        context.import_token(reader.export_token())

        earlier_write.record_acknowledgement(Position(1, 0, 1))
        self.assertEqual(read_observation_seconds(context), [start_s - 60])
        context.start_write().record_acknowledgement(Position(1, 0, 2))
        self.assertEqual(read_observation_seconds(context), [])

    def test_producer_refuses_each_spelling_of_weak_acknowledgements(self) -> None:
        for settings in ({"default.topic.config": {"acks": 1}}, {"topic.acks": 1}):
            with self.subTest(settings), self.assertRaisesRegex(ValueError, "acks=all"):
                TrackedProducer(settings)

    def test_each_topic_and_its_reader_get_a_carried_dependency(self) -> None:
        context = self.enterContext(DependencyContext().make_current())
        row = Position(1, 0, 100)
        context.add_dependency(row)
        producer = TrackedProducer({"test.mock.num.brokers": 1, "log_level": 0})
        for topic in ("audit", "settlements"):
            producer.produce(topic, b"value", partition=0)
            producer.flush()

        with DependencyContext().make_current() as reader, open_consumer(producer) as consumer:
            consumer.assign([TopicPartition("settlements", 0, 0)])
            message = consumer.poll(60)

        assert message is not None
        header = dict(message.headers() or [])[TOKEN_HEADER]
        assert isinstance(header, bytes)
        self.assertIn(row, DependencyToken.decode_bytes(header).dependencies)
        self.assertIn(row, reader.get_token().carried_dependencies)

    def test_header_name_that_is_not_utf8_raises_no_error(self) -> None:
        """This client cannot send such a name, so the test injects its error."""
        self.enterContext(DependencyContext().make_current())
        producer = TrackedProducer({"test.mock.num.brokers": 1, "log_level": 0})
        producer.produce("payments", b"value", partition=0)
        producer.flush()
        with open_consumer(producer) as consumer:
            consumer.assign([TopicPartition("payments", 0, 0)])
            message = mock.Mock(wraps=consumer.poll(60))
            for error in (UnicodeDecodeError("utf-8", b"\xe9", 0, 1, "invalid"), SystemError()):
                message.headers.side_effect = error

                token = consumer.create_context(message).get_token()

                self.assertEqual(len(token.dependencies), 1)

    def test_commits_of_other_members_have_their_own_history(self) -> None:
        # The process's context would give this broker's positions to the tests on real servers.
        self.enterContext(DependencyContext().make_current())
        producer = TrackedProducer({"test.mock.num.brokers": 1, "log_level": 0})
        for _ in range(2):
            producer.produce("payments", b"value", partition=0)
        producer.flush()
        with open_consumer(producer) as owner:
            owner.commit(offsets=[TopicPartition("payments", 0, 1)], asynchronous=False)

        for is_next_owner in (False, True):
            with DependencyContext().make_current() as reader, open_consumer(producer) as consumer:
                if is_next_owner:
                    consumer.assign([TopicPartition("payments", 0)])
                    self.assertIsNotNone(consumer.poll(60))
                else:
                    consumer.committed([TopicPartition("payments", 0)], 60)
            positions = [
                (each.history, each.position)
                for each in reader.get_token().dependencies
                if isinstance(each, Position) and each.history > 1
            ]
            self.assertEqual(positions, [(1 << 49 | 170848535914785, 1)])


def read_observation_seconds(context: DependencyContext) -> list[int]:
    return [
        (1 << 32) - each.position
        for each in context.start_write().token.dependencies
        if isinstance(each, Position) and each.history == 1 << 31
    ]


def open_consumer(producer: TrackedProducer) -> closing[TrackedConsumer]:
    """Connect to the broker of ``producer``."""
    (broker,) = producer.list_topics(timeout=60).brokers.values()
    settings = {
        "bootstrap.servers": f"{broker.host}:{broker.port}",
        "group.id": "settlement",
        "enable.auto.commit": False,
    }
    return closing(TrackedConsumer(settings))

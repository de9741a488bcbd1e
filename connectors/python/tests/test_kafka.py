"""Tests the Kafka wrappers against librdkafka's in-process broker."""

import unittest

from crosscut import DependencyContext
from crosscut.kafka import TrackedProducer
from crosscut.tokens import Position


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

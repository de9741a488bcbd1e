import time
import unittest
from pathlib import Path
from unittest import mock

from crosscut import DependencyContext, DependencyToken, InvalidTokenError
from crosscut.carried import WriteDestination
from crosscut.context import CARRIED_RETENTION_S
from crosscut.tokens import Dependency, Item, Position, compute_stream_id

VECTORS_FILE = Path(__file__).parents[3] / "docs/reference/dependency-token-vectors.tsv"


def read_vectors(kind: str) -> list[list[str]]:
    rows = [line.split("\t") for line in VECTORS_FILE.read_text("utf-8").splitlines()]
    vectors = [row[1:] for row in rows if row[0] == kind]
    assert vectors
    return vectors


def parse_dependency(text: str) -> Dependency:
    kind, stream_id, rest = text.split(" ", 2)
    if kind == "item":
        return Item(int(stream_id, 16), rest)
    return Position(int(stream_id, 16), *map(int, rest.split()))


def write_record(context: DependencyContext, position: Position) -> tuple[Dependency, ...]:
    """Return the dependencies that the acknowledged write has stored."""
    stream_id = position.stream_id
    write = context.start_write(
        WriteDestination(stream_id, lambda each: each.stream_id == stream_id)
    )
    write.record_acknowledgement(position)
    return write.token.dependencies


class TokenTest(unittest.TestCase):
    def test_stream_ids_match_the_vectors(self) -> None:
        for stream_id, *names in read_vectors("stream"):
            self.assertEqual(compute_stream_id(*names), int(stream_id, 16))

    def test_valid_vectors_decode_and_encode(self) -> None:
        for text, completeness, *fields in read_vectors("valid"):
            dependencies = tuple(map(parse_dependency, fields))
            expected = DependencyToken(dependencies, completeness == "complete")
            self.assertEqual(DependencyToken.decode_text(text + "\r\n"), expected)
            shuffled = DependencyToken.create_token(dependencies[::-1], expected.is_complete)
            self.assertEqual(shuffled.encode_text(), text)

    def test_invalid_vectors_are_refused_with_their_cause(self) -> None:
        for text, cause in read_vectors("invalid"):
            with self.subTest(text), self.assertRaisesRegex(InvalidTokenError, cause):
                DependencyToken.decode_text(text)

    def test_acknowledged_write_replaces_only_what_it_carried(self) -> None:
        context = DependencyContext()
        context.add_dependency(Item(1, "receipt"))
        context.add_dependency(Position(2, 1, 100))
        write = context.start_write()
        context.add_dependency(Position(2, 1, 101))

        write.record_acknowledgement(Position(3, 0, 7))

        self.assertEqual(context.get_token().dependencies, (Position(2, 1, 101), Position(3, 0, 7)))

    def test_importer_stores_a_carried_dependency_and_no_wait_needs_it(self) -> None:
        context, importer = DependencyContext(), DependencyContext()
        entry = Position(1, 0, 100)
        context.add_dependency(entry)
        self.assertIn(entry, write_record(context, Position(2, 0, 1)))
        self.assertNotIn(entry, write_record(context, Position(2, 0, 2)))
        self.assertIn(entry, write_record(context, Position(3, 0, 1)))
        self.assertNotIn(entry, write_record(context, Position(3, 0, 2)))

        importer.import_token(context.export_token())

        wait_token = DependencyToken.decode_text(importer.export_wait_token().split(".")[0])
        self.assertEqual(wait_token.dependencies, (Position(3, 0, 2),))
        self.assertIn(entry, write_record(importer, Position(4, 0, 1)))

    def test_items_of_many_consumed_records_keep_a_write_small(self) -> None:
        context = DependencyContext()
        for index in range(500):
            token = DependencyToken((Item(9, f"receipt-{index}"),))
            context.add_carried_dependencies(token, WriteDestination(2, lambda _: False))

        stored = write_record(context, Position(3, 0, 1))

        self.assertIn(Item(9, "receipt-499"), stored)
        self.assertLess(len(DependencyToken(stored).encode_bytes()), 1100)

    def test_expired_dependency_is_not_renewed_by_an_import(self) -> None:
        context = DependencyContext()
        context.add_dependency(Position(1, 0, 100))
        write_record(context, Position(2, 0, 1))
        exported = context.export_token()

        with mock.patch("time.monotonic", return_value=time.monotonic() + CARRIED_RETENTION_S + 1):
            context.import_token(exported)

            self.assertEqual(context.get_token(), DependencyToken((Position(2, 0, 1),)))

    def test_carried_dependencies_follow_a_repeated_entry(self) -> None:
        """CarriedDependenciesTest has the same text."""
        token = DependencyToken(
            (Position(3, 0, 7), Item(9, "b")), True, (Position(1, 0, 100), Item(9, "a"))
        )
        text = (
            "0AMAAAAAAAAAAwAHAAAAAAAAAAEAZAAAAAAAAAABAGQA"
            "AAAAAAAACQFiAAAAAAAAAAkBYQAAAAAAAAAJAWEzPMDt"
        )

        self.assertEqual(token.encode_text(), text)
        self.assertEqual(DependencyToken.decode_text(text, separates_carried=True), token)
        self.assertEqual(len(DependencyToken.decode_text(text).dependencies), 4)

    def test_wait_token_has_no_start_until_a_write_has_carried_its_imports(self) -> None:
        context = DependencyContext()
        earlier_write = context.start_write()
        context.import_token(DependencyToken((Position(2, 1, 100),)).encode_text())
        earlier_write.record_acknowledgement(Position(3, 0, 7))
        self.assertEqual(int(context.export_wait_token().split(".")[1]), 0)

        context.start_write().record_acknowledgement(Position(3, 0, 8))

        self.assertGreater(int(context.export_wait_token().split(".")[1]), 0)

    def test_wait_token_keeps_its_oldest_time_until_a_write_has_carried_it(self) -> None:
        context = DependencyContext()
        context.add_dependency(Position(2, 1, 100))
        time.sleep(0.005)
        context.add_dependency(Item(1, "receipt"))
        _, start_ms, end_ms = context.export_wait_token().split(".")
        self.assertGreaterEqual(int(end_ms) - int(start_ms), 4)

        context.start_write().record_acknowledgement(Position(3, 0, 7))

        self.assertGreaterEqual(context.export_wait_token().split(".")[1], end_ms)

    def test_full_context_is_incomplete_until_a_write_has_carried_that(self) -> None:
        context = DependencyContext()
        earlier_write = context.start_write()
        for index in range(100):
            context.add_dependency(Item(1, f"{index:1000}"))
        earlier_write.record_acknowledgement(Position(2, 0, 1))
        self.assertFalse(context.get_token().is_complete)

        context.start_write().record_acknowledgement(Position(2, 0, 2))

        self.assertEqual(context.get_token(), DependencyToken((Position(2, 0, 2),)))

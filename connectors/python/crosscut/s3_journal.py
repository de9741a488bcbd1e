"""A bucket's journal topic. docs/reference/s3.md specifies its entries."""

import logging
import secrets
import threading
from collections.abc import Mapping, Sequence
from concurrent.futures import Future
from dataclasses import dataclass
from enum import IntEnum
from typing import Any

from confluent_kafka import KafkaError, KafkaException, Message, Producer

from crosscut.carried import WriteDestination
from crosscut.context import DependencyContext, PendingWrite
from crosscut.tokens import DependencyToken, Item, Position, compute_stream_id

_LOGGER = logging.getLogger(__name__)
_ACKNOWLEDGEMENT_TIMEOUT_S = 2
_CLOSE_TIMEOUT_S = 5
_MAX_ITEMS_PER_ENTRY = 200
# More versions than this go to the journal, and the context keeps only that position.
_MAX_DEPENDENCY_COUNT = 64


class EntryKind(IntEnum):
    INTENT = 0
    WRITE = 1
    READ = 2


@dataclass(frozen=True)
class Version:
    """An object version or a delete marker. ``modified_second`` is 0 if the reply had no time."""

    key: str
    version_id: str
    modified_second: int = 0

    def is_directory_placeholder(self) -> bool:
        """Return whether this is one of MinIO's unversioned directory keys."""
        return self.key.endswith("/") and self.version_id == "null"


class JournalPublisher:
    """Publishes entries. A Kafka outage delays callers only until its first timeout."""

    def __init__(self, kafka_settings: Mapping[str, Any]) -> None:
        settings = {"linger.ms": 0, "queue.buffering.max.messages": 4096, **kafka_settings}
        settings.pop("transactional.id", None)
        self._producer = Producer({**settings, "acks": "all", "enable.idempotence": True})
        self._is_unavailable = False
        self._is_closed = False
        self._thread = threading.Thread(target=self._poll_reports, name="crosscut-s3", daemon=True)
        self._thread.start()

    def publish_entries(
        self,
        bucket: str,
        kind: EntryKind,
        token: DependencyToken,
        items: Sequence[str],
        write: PendingWrite | None = None,
    ) -> Future[Position | None]:
        """Return at once. The result is the position after the entries; None after a failure.

        The position replaces the dependencies that ``write`` has carried.
        """
        result: Future[Position | None] = Future()
        starts = range(0, max(len(items), 1), _MAX_ITEMS_PER_ENTRY)
        offsets: list[int] = []

        def record_offset(offset: int) -> None:
            offsets.append(offset)
            if len(offsets) < len(starts):
                return
            self._set_unavailable(min(offsets) < 0)
            if min(offsets) < 0:
                result.set_result(None)
                return
            position = Position(compute_stream_id("s3-journal", bucket), 0, max(offsets) + 1)
            if write:
                write.record_acknowledgement(position)
            result.set_result(position)

        def record_delivery(error: KafkaError | None, message: Message) -> None:
            offset = message.offset()
            record_offset(-1 if error or offset is None else offset)

        try:
            for start in starts:
                texts = items[start : start + _MAX_ITEMS_PER_ENTRY]
                fields = [token.encode_bytes(), *(text.encode() for text in texts)]
                self._producer.produce(
                    f"crosscut-s3-journal-{bucket}",
                    bytes([kind]) + b"".join(len(field).to_bytes(4) + field for field in fields),
                    partition=0,
                    on_delivery=record_delivery,
                )
        except (BufferError, KafkaException):
            self._set_unavailable(True)
            result.set_result(None)
        return result

    def await_position(self, publication: Future[Position | None]) -> Position | None:
        try:
            return None if self._is_unavailable else publication.result(_ACKNOWLEDGEMENT_TIMEOUT_S)
        except TimeoutError:
            self._set_unavailable(True)
            return None

    def close(self) -> None:
        self._is_closed = True
        self._thread.join()
        self._producer.flush(0 if self._is_unavailable else _CLOSE_TIMEOUT_S)

    def _poll_reports(self) -> None:
        while not self._is_closed:
            self._producer.poll(0.1)

    def _set_unavailable(self, is_unavailable: bool) -> None:
        if is_unavailable and not self._is_unavailable:
            _LOGGER.warning("the S3 journal is unavailable, so only a listing finds new objects")
        self._is_unavailable = is_unavailable


@dataclass(frozen=True)
class DependencyRecorder:
    """Records the requests of one context on one bucket."""

    bucket: str
    context: DependencyContext
    journal: JournalPublisher

    def start_write(self) -> PendingWrite:
        """Return the token for a write to the bucket or its journal."""
        journal_id = compute_stream_id("s3-journal", self.bucket)
        stream_ids = (journal_id, compute_stream_id("s3", self.bucket))
        return self.context.start_write(
            WriteDestination(journal_id, lambda dependency: dependency.stream_id in stream_ids)
        )

    def create_put_token(self, intent: Position | None = None) -> DependencyToken:
        """Return a unique token, so that a later version with it is known to have inherited it.

        The nonce is the history of the journal's position 0, which every cut has. What other
        threads have added to the context since ``intent`` does not precede the put.
        """
        token = DependencyToken.create_token([intent]) if intent else self.start_write().token
        nonce = Position(
            compute_stream_id("s3-journal", self.bucket), 1 << 34 | secrets.randbits(34), 0
        )
        return DependencyToken.create_token((*token.dependencies, nonce), token.is_complete)

    def record_intent(self, keys: Sequence[str]) -> Position | None:
        """Journal the token of a write that cannot carry it."""
        return self.journal.await_position(self._publish_token(EntryKind.INTENT, keys))

    def record_writes(self, versions: Sequence[Version]) -> None:
        """Journal acknowledged writes without waiting. Until then the context names them."""
        item_ids = _format_item_ids(versions)
        if len(item_ids) > _MAX_DEPENDENCY_COUNT:
            self._record_in_journal(EntryKind.WRITE, self.start_write().token, item_ids)
        elif item_ids:
            self._add_items(item_ids)
            self._publish_token(EntryKind.WRITE, item_ids)

    def record_reads(self, versions: Sequence[Version]) -> None:
        item_ids = _format_item_ids(versions)
        if len(item_ids) > _MAX_DEPENDENCY_COUNT:
            self._record_in_journal(EntryKind.READ, DependencyToken(), item_ids)
            return
        # A context that only reads would otherwise reach its size limit.
        previous_count = self.context.count_dependencies()
        self._add_items(item_ids)
        count = self.context.count_dependencies()
        if count // _MAX_DEPENDENCY_COUNT > previous_count // _MAX_DEPENDENCY_COUNT:
            self._publish_token(EntryKind.INTENT, [])

    def _record_in_journal(
        self, kind: EntryKind, token: DependencyToken, item_ids: list[str]
    ) -> None:
        publication = self.journal.publish_entries(self.bucket, kind, token, item_ids)
        if position := self.journal.await_position(publication):
            self.context.add_dependency(position)
        else:
            self._add_items(item_ids)

    def _publish_token(self, kind: EntryKind, items: Sequence[str]) -> Future[Position | None]:
        write = self.start_write()
        return self.journal.publish_entries(self.bucket, kind, write.token, items, write)

    def _add_items(self, item_ids: list[str]) -> None:
        stream_id = compute_stream_id("s3", self.bucket)
        for item_id in item_ids:
            self.context.add_item(Item(stream_id, item_id), self._store_items)

    def _store_items(self, items: list[Item]) -> Position | None:
        token = DependencyToken.create_token(items)
        return self.journal.await_position(
            self.journal.publish_entries(self.bucket, EntryKind.INTENT, token, [])
        )


def _format_item_ids(versions: Sequence[Version]) -> list[str]:
    """Omit MinIO's unversioned directory keys, which no cut can name."""
    return [
        f"{version.version_id} {version.modified_second} {version.key}"
        for version in versions
        if not version.is_directory_placeholder()
    ]

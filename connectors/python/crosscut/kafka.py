"""Tracks confluent-kafka's producer and consumer.

docs/reference/kafka.md specifies the dependencies.
"""

import time
import zlib
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any

from confluent_kafka import Consumer, KafkaError, KafkaException, Message, Producer, TopicPartition

from crosscut.carried import WriteDestination
from crosscut.context import CARRIED_RETENTION_S, DependencyContext, get_current_context
from crosscut.observation_times import create_time
from crosscut.tokens import DependencyToken, InvalidTokenError, Item, Position, compute_stream_id

TOKEN_HEADER = "crosscut-token"
COMMIT_TOKEN_TOPIC = "crosscut-commit-tokens"

_LOG_HISTORY = 0
_COMMITTED_HISTORY = 1
_OBSERVED_GROUP_BIT = 1 << 49
_METADATA_TIMEOUT_S = 10
# The default of max.poll.interval.ms.
_MAX_PREFETCH_AGE_MS = 300_000

DeliveryCallback = Callable[[KafkaError | None, Message], None]


class _PositionFactory:
    """Creates the positions of one cluster. It reads the cluster's id after the first reply."""

    def __init__(self, settings: Mapping[str, Any]) -> None:
        self._cluster_id: str | None = None
        self._address = str(settings.get("bootstrap.servers", settings.get("metadata.broker.list")))
        self._topics_by_stream_id: dict[int, str] = {}
        self._time_stream_ids: dict[str, int] = {}

    def create_destination(self, topic: str) -> WriteDestination:
        """The cluster's id is unknown before the first reply, so its address identifies it."""
        return WriteDestination(
            compute_stream_id("kafka-topic", self._address, topic),
            lambda dependency: self._topics_by_stream_id.get(dependency.stream_id) == topic,
        )

    def create_position(
        self, client: Producer | Consumer, topic: str, partition: int, history: int, offset: int
    ) -> Position | None:
        """Return None if the cluster reports no id."""
        if self._cluster_id is None:
            # This can run in a callback. A nested call on that thread would clear the driver's
            # thread state, and the next callback would crash the process.
            try:
                with ThreadPoolExecutor(1) as executor:
                    metadata = executor.submit(client.list_topics, topic, _METADATA_TIMEOUT_S)
                self._cluster_id = metadata.result().cluster_id
            except (KafkaException, RuntimeError):
                return None
        if self._cluster_id is None:
            return None
        stream_id = compute_stream_id("kafka", self._cluster_id, topic, str(partition))
        self._topics_by_stream_id[stream_id] = topic
        return Position(stream_id, history, offset)

    def get_time_stream_id(self, topic: str) -> int:
        """Return the stream of the topic's observation times. Call it after ``create_position``."""
        if topic not in self._time_stream_ids:
            cluster_id = str(self._cluster_id)
            self._time_stream_ids[topic] = compute_stream_id("kafka", cluster_id, topic, "0")
        return self._time_stream_ids[topic]


class TrackedProducer(Producer):
    """Stores the token in a header of each record. A delivery report adds the record to it."""

    def __init__(self, config: Mapping[str, Any], **kwargs: Any) -> None:
        settings = {**config, **kwargs}
        for table in (settings, settings.get("default.topic.config") or {}):
            for key in (
                "acks",
                "request.required.acks",
                "topic.acks",
                "topic.request.required.acks",
            ):
                if str(table.get(key, "all")) not in ("all", "-1"):
                    raise ValueError(f"{key} is {table[key]}; a TrackedProducer needs acks=all")
        if str(settings.get("delivery.report.only.error", False)).lower() != "false":
            raise ValueError(
                "a TrackedProducer needs every report; unset delivery.report.only.error"
            )
        self._default_callback: DeliveryCallback | None = settings.pop("on_delivery", None)
        self._transactional_id = str(settings.get("transactional.id"))
        self._positions = _PositionFactory(settings)
        self._commit_token_partition = 0
        self._is_commit_started = False
        self._commit: Item | None = None
        super().__init__(settings)

    def produce(  # type: ignore[override]
        self, topic: str, value: Any = None, key: Any = None, **kwargs: Any
    ) -> None:
        alias = kwargs.pop("callback", None)
        callback = kwargs.pop("on_delivery", None) or alias or self._default_callback
        self._produce_record(topic, value, key, callback, **kwargs)

    def produce_batch(self, *args: Any, **kwargs: Any) -> int:
        raise NotImplementedError("produce_batch cannot send the token's header; call produce")

    def init_transactions(self, timeout: float = -1) -> None:
        super().init_transactions(timeout)
        topic = self.list_topics(COMMIT_TOKEN_TOPIC, _METADATA_TIMEOUT_S).topics[COMMIT_TOKEN_TOPIC]
        if not topic.partitions:
            raise ValueError(
                f"a transactional TrackedProducer needs the topic {COMMIT_TOKEN_TOPIC}; create it"
            )
        checksum = zlib.crc32(self._transactional_id.encode())
        self._commit_token_partition = checksum % len(topic.partitions)

    def begin_transaction(self) -> None:
        super().begin_transaction()
        self._is_commit_started = False
        self._commit = None

    def commit_transaction(self, timeout: float = -1) -> None:
        """Store what the commit depends on in one more record, which also names the commit."""
        # A commit can be repeated after a timeout, and then accepts no record.
        if not self._is_commit_started:
            try:
                self._produce_record(
                    COMMIT_TOKEN_TOPIC,
                    None,
                    None,
                    self._record_commit_token,
                    partition=self._commit_token_partition,
                )
            except KafkaException as exception:
                # The commit then fails too, and its error tells whether to abort.
                if exception.args[0].code() not in (KafkaError._STATE, KafkaError._FATAL):
                    raise
            self._is_commit_started = True
        super().commit_transaction(timeout)
        if self._commit:
            get_current_context().add_dependency(self._commit)
        else:
            get_current_context().record_omission()

    def _record_commit_token(self, error: KafkaError | None, message: Message) -> None:
        if not error and (position := self._find_position(message)):
            self._commit = Item(position.stream_id, str(position.position - 1))

    def _produce_record(
        self, topic: str, value: Any, key: Any, callback: DeliveryCallback | None, **kwargs: Any
    ) -> None:
        write = get_current_context().start_write(self._positions.create_destination(topic))
        given = kwargs.pop("headers", None) or []
        # A forwarded record has the token of its first producer.
        headers = [
            header
            for header in (given.items() if isinstance(given, Mapping) else given)
            if header[0] != TOKEN_HEADER
        ]

        def record_delivery(error: KafkaError | None, message: Message) -> None:
            if not error:
                if position := self._find_position(message):
                    write.record_acknowledgement(
                        position, self._positions.get_time_stream_id(topic)
                    )
                else:
                    write.context.record_omission()
            if callback:
                callback(error, message)

        headers.append((TOKEN_HEADER, write.token.encode_bytes()))
        super().produce(topic, value, key, on_delivery=record_delivery, headers=headers, **kwargs)

    def _find_position(self, message: Message) -> Position | None:
        topic, partition, offset = message.topic(), message.partition(), message.offset()
        # A broker can acknowledge a duplicate of an old batch without its offset.
        if topic is None or partition is None or offset is None or offset < 0:
            return None
        return self._positions.create_position(self, topic, partition, _LOG_HISTORY, offset + 1)


class TrackedConsumer(Consumer):
    """Adds what it reads and commits to the context, before the application sees it."""

    def __init__(self, config: Mapping[str, Any], **kwargs: Any) -> None:
        settings = {**config, **kwargs}
        is_committed = settings.get("isolation.level", "read_committed") == "read_committed"
        self._read_history = _COMMITTED_HISTORY if is_committed else _LOG_HISTORY
        group_id = compute_stream_id("kafka-group", str(settings.get("group.id", "")))
        self._group_history = 2 + (group_id >> 16)
        self._positions = _PositionFactory(settings)
        # The partitions whose earlier owners' commits are in the context, since their assignment.
        self._inherited_partitions: set[tuple[str, int]] = set()
        # Without this callback, the application does not learn of an asynchronous commit.
        if on_commit := settings.get("on_commit"):

            def record_commit(error: KafkaError | None, offsets: list[TopicPartition]) -> None:
                if not error:
                    self._record_own_commits(offsets)
                on_commit(error, offsets)

            settings["on_commit"] = record_commit
        super().__init__(settings)

    def subscribe(
        self, topics: list[str], on_assign: Any = None, *args: Any, **kwargs: Any
    ) -> None:
        def record_assignment(consumer: Consumer, partitions: list[TopicPartition]) -> None:
            self._forget_partitions(partitions)
            if on_assign:
                on_assign(consumer, partitions)

        super().subscribe(topics, record_assignment, *args, **kwargs)

    def assign(self, partitions: list[TopicPartition]) -> None:
        super().assign(partitions)
        self._forget_partitions(partitions)

    def incremental_assign(self, partitions: list[TopicPartition]) -> None:
        super().incremental_assign(partitions)
        self._forget_partitions(partitions)

    def poll(self, timeout: float = -1) -> Message | None:
        message = super().poll(timeout)
        if message is not None:
            self._record_consumed(message)
        return message

    def consume(self, num_messages: int = 1, timeout: float = -1) -> list[Message]:
        messages = super().consume(num_messages, timeout)
        for message in messages:
            self._record_consumed(message)
        return messages

    def create_context(self, message: Message) -> DependencyContext:
        """Return a new context that depends only on ``message``."""
        context = DependencyContext()
        self._record_message(context, message)
        return context

    def commit(self, *args: Any, **kwargs: Any) -> Any:
        # A commit stores no token, so the S3 versions that precede it must be in their journal.
        get_current_context().store_items()
        offsets = super().commit(*args, **kwargs)
        self._record_own_commits(offsets or [])
        return offsets

    def store_offsets(self, *args: Any, **kwargs: Any) -> Any:
        # A background thread can commit them at once.
        get_current_context().store_items()
        return super().store_offsets(*args, **kwargs)

    def committed(self, *args: Any, **kwargs: Any) -> list[TopicPartition]:
        offsets = super().committed(*args, **kwargs)
        for offset in _select_valid(offsets):
            self._record_observed_offset(offset)
        return offsets

    def offsets_for_times(
        self, partitions: list[TopicPartition], *args: Any, **kwargs: Any
    ) -> list[TopicPartition]:
        # A negative time asks for the start or end of the log, which is not a record.
        searched = {(each.topic, each.partition) for each in partitions if each.offset >= 0}
        offsets = super().offsets_for_times(partitions, *args, **kwargs)
        for found in _select_valid(offsets):
            is_record = (found.topic, found.partition) in searched
            end = TopicPartition(found.topic, found.partition, found.offset + is_record)
            self._record_position(get_current_context(), end, self._read_history)
        return offsets

    def get_watermark_offsets(self, partition: TopicPartition, *args: Any, **kwargs: Any) -> Any:
        offsets = super().get_watermark_offsets(partition, *args, **kwargs)
        if offsets and offsets[1] >= 0:
            end = TopicPartition(partition.topic, partition.partition, offsets[1])
            self._record_position(get_current_context(), end, _LOG_HISTORY)
        return offsets

    def _record_consumed(self, message: Message) -> None:
        self._record_message(get_current_context(), message)
        # The next commit also covers the records that the partition's earlier owners processed.
        if not message.error() and (start := _find_offset(message)):
            self._inherit_partition(start)

    def _record_message(self, context: DependencyContext, message: Message) -> None:
        start, error = _find_offset(message), message.error()
        if start and not error:
            end = TopicPartition(start.topic, start.partition, start.offset + 1)
            self._record_position(context, end, self._read_history, message.timestamp()[1])
            self._record_message_token(context, start.topic, message)
        elif start and error and error.code() == KafkaError._PARTITION_EOF:
            self._record_position(context, start, self._read_history)

    def _record_message_token(
        self, context: DependencyContext, topic: str, message: Message
    ) -> None:
        """Add what the record depends on, because ``topic`` may not be backed up.

        An old record's dependencies precede every closure that is still running.
        """
        if message.timestamp()[1] < (time.time() - CARRIED_RETENTION_S) * 1000:
            return
        # The driver cannot decode a header name that is not UTF-8. Without its token, the backup
        # counts the record, or else the reader's next write, as untracked.
        with suppress(InvalidTokenError, UnicodeDecodeError, SystemError):
            if isinstance(encoded := dict(message.headers() or []).get(TOKEN_HEADER), bytes):
                context.add_carried_dependencies(
                    DependencyToken.decode_bytes(encoded), self._positions.create_destination(topic)
                )

    def _record_own_commits(self, offsets: Iterable[TopicPartition]) -> None:
        for offset in _select_valid(offsets):
            self._inherit_partition(offset)
            self._record_position(get_current_context(), offset, self._group_history)

    def _inherit_partition(self, start: TopicPartition) -> None:
        if (start.topic, start.partition) not in self._inherited_partitions:
            self._inherited_partitions.add((start.topic, start.partition))
            if start.offset > 0:
                self._record_observed_offset(start)

    def _forget_partitions(self, partitions: Iterable[TopicPartition]) -> None:
        self._inherited_partitions -= {(each.topic, each.partition) for each in partitions}

    def _record_observed_offset(self, offset: TopicPartition) -> None:
        """Record an offset that any member can have committed, after effects that are unknown."""
        history = _OBSERVED_GROUP_BIT | self._group_history
        self._record_position(get_current_context(), offset, history)

    def _record_position(
        self,
        context: DependencyContext,
        end: TopicPartition,
        history: int,
        timestamp_ms: int | None = None,
    ) -> None:
        """The consumer can have fetched the last record long ago, but not before ``timestamp_ms``.

        A much older timestamp is that of an event, or the consumer is behind.
        """
        position = self._positions.create_position(
            self, end.topic, end.partition, history, end.offset
        )
        if not position:
            context.record_omission()
        elif history > _COMMITTED_HISTORY:
            context.add_dependency(position)
        else:
            observed_ms = now_ms = int(time.time() * 1000)
            if timestamp_ms is not None:
                observed_ms = max(now_ms - _MAX_PREFETCH_AGE_MS, min(now_ms, timestamp_ms))
            stream_id = self._positions.get_time_stream_id(end.topic)
            context.add_timed_dependency(position, create_time(stream_id, observed_ms))


def _select_valid(offsets: Iterable[TopicPartition]) -> list[TopicPartition]:
    return [offset for offset in offsets if not offset.error and offset.offset >= 0]


def _find_offset(message: Message) -> TopicPartition | None:
    topic, partition, offset = message.topic(), message.partition(), message.offset()
    if not topic or partition is None or offset is None or offset < 0:
        return None
    return TopicPartition(topic, partition, offset)

"""The dependency token, as docs/reference/dependency-token.md specifies it."""

import base64
import hashlib
import io
import re
from collections.abc import Iterable
from dataclasses import dataclass, replace
from typing import Self

MAX_ENCODED_BYTES = 1 << 20
MAX_ITEM_ID_BYTES = 4096

_COMPLETE_HEADER = 0xD0
_INCOMPLETE_HEADER = 0xD1
_MIN_ENCODED_BYTES = 6


class InvalidTokenError(ValueError):
    """The text or bytes are not a token that this library can read."""

    def __init__(self, reason: str) -> None:
        super().__init__(f"invalid dependency token: {reason}")


@dataclass(frozen=True, order=True)
class Position:
    """A dependency on the records of a log below ``position``."""

    stream_id: int
    history: int
    position: int


@dataclass(frozen=True, order=True)
class Item:
    """A dependency on one object version or commit. Code point order is that of UTF-8."""

    stream_id: int
    item_id: str


Dependency = Position | Item


@dataclass(frozen=True)
class DependencyToken:
    """An immutable set of dependencies. A write with an incomplete one is untracked.

    ``dependencies`` cover ``carried_dependencies`` if all of them are backed up. Only the token of
    ``DependencyContext.get_token`` has any of those.
    """

    dependencies: tuple[Dependency, ...] = ()
    is_complete: bool = True
    carried_dependencies: tuple[Dependency, ...] = ()

    @classmethod
    def create_token(cls, dependencies: Iterable[Dependency], is_complete: bool = True) -> Self:
        """Sort ``dependencies``, and remove those that another one implies."""
        distinct = set(dependencies)
        positions = sorted(each for each in distinct if isinstance(each, Position))
        highest = {(each.stream_id, each.history): each for each in positions}
        items = sorted(each for each in distinct if isinstance(each, Item))
        return cls((*highest.values(), *items), is_complete)

    def add_carried(self, carried: Iterable[Dependency]) -> Self:
        """Return a copy with those of ``carried`` that ``dependencies`` do not imply."""
        combined = self.create_token((*self.dependencies, *carried)).dependencies
        uncarried = set(self.dependencies)
        additions = tuple(each for each in combined if each not in uncarried)
        return replace(self, carried_dependencies=additions)

    @classmethod
    def decode_text(cls, text: str, separates_carried: bool = False) -> Self:
        """Read the result of ``encode_text``. Surrounding white space is ignored."""
        text = text.strip()
        if not re.fullmatch(r"[\w-]*", text, re.ASCII) or len(text) % 4 == 1:
            raise InvalidTokenError("it is not base64url")
        return cls.decode_bytes(base64.urlsafe_b64decode(text + "=="), separates_carried)

    @classmethod
    def decode_bytes(cls, encoded: bytes, separates_carried: bool = False) -> Self:
        """Carried dependencies become ordinary ones, unless ``separates_carried``."""
        if not _MIN_ENCODED_BYTES <= len(encoded) <= MAX_ENCODED_BYTES:
            raise InvalidTokenError(
                f"it has {len(encoded)} bytes, not {_MIN_ENCODED_BYTES} to {MAX_ENCODED_BYTES}"
            )
        if encoded[0] not in (_COMPLETE_HEADER, _INCOMPLETE_HEADER):
            raise InvalidTokenError(
                f"it starts with {encoded[0]:#04x}; it is a stand-in's token, or of a later release"
            )
        if int.from_bytes(encoded[-4:]) != compute_crc32c(encoded[:-4]):
            raise InvalidTokenError("its checksum is wrong; it was cut off or changed")
        entries, is_complete = _read_dependencies(encoded[1:-4]), encoded[0] == _COMPLETE_HEADER
        if not separates_carried:
            return cls.create_token(entries, is_complete)
        uncarried: list[Dependency] = []
        carried_kind: type[Dependency] | None = None
        for index, entry in enumerate(entries):
            if entries[index + 1 : index + 2] == [entry]:
                carried_kind = type(entry)
            if type(entry) is not carried_kind:
                uncarried.append(entry)
        return cls.create_token(uncarried, is_complete).add_carried(entries)

    def encode_bytes(self) -> bytes:
        # Among the positions, and among the items, a repeated entry starts the carried ones.
        entries: list[Dependency] = []
        for kind in (Position, Item):
            carried = [each for each in self.carried_dependencies if isinstance(each, kind)]
            entries += [each for each in self.dependencies if isinstance(each, kind)]
            entries += carried[:1] + carried
        body = bytearray([_COMPLETE_HEADER if self.is_complete else _INCOMPLETE_HEADER])
        body += _encode_varint(sum(isinstance(each, Position) for each in entries))
        for dependency in entries:
            body += dependency.stream_id.to_bytes(8)
            if isinstance(dependency, Position):
                body += _encode_varint(dependency.history) + _encode_varint(dependency.position)
            else:
                item_id = dependency.item_id.encode()
                body += _encode_varint(len(item_id)) + item_id
        return bytes(body + compute_crc32c(body).to_bytes(4))

    def encode_text(self) -> str:
        return base64.urlsafe_b64encode(self.encode_bytes()).rstrip(b"=").decode()


def compute_stream_id(*names: str) -> int:
    digest = hashlib.sha256(b"".join(name.encode() + b"\0" for name in names)).digest()
    return int.from_bytes(digest[:8])


def _compute_crc_entry(value: int) -> int:
    for _ in range(8):
        value = (value >> 1) ^ (0x82F63B78 if value & 1 else 0)
    return value


_CRC_TABLE = [_compute_crc_entry(value) for value in range(256)]


def compute_crc32c(data: bytes | bytearray) -> int:
    """Return the Castagnoli CRC, which the standard library lacks."""
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum = _CRC_TABLE[(checksum ^ byte) & 0xFF] ^ (checksum >> 8)
    return checksum ^ 0xFFFFFFFF


def _encode_varint(value: int) -> bytearray:
    encoded = bytearray()
    while value >= 0x80:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    encoded.append(value)
    return encoded


def _read_dependencies(body: bytes) -> list[Dependency]:
    stream = io.BytesIO(body)
    dependencies: list[Dependency] = [
        Position(int.from_bytes(_read_bytes(stream, 8)), _read_varint(stream), _read_varint(stream))
        for _ in range(_read_varint(stream))
    ]
    while stream.tell() < len(body):
        stream_id = int.from_bytes(_read_bytes(stream, 8))
        length = _read_varint(stream)
        if not 1 <= length <= MAX_ITEM_ID_BYTES:
            raise InvalidTokenError(f"an item id has {length} bytes")
        try:
            dependencies.append(Item(stream_id, _read_bytes(stream, length).decode()))
        except UnicodeDecodeError:
            raise InvalidTokenError("an item id is not UTF-8") from None
    return dependencies


def _read_bytes(stream: io.BytesIO, byte_count: int) -> bytes:
    data = stream.read(byte_count)
    if len(data) < byte_count:
        raise InvalidTokenError("it ends within a dependency")
    return data


def _read_varint(stream: io.BytesIO) -> int:
    value = 0
    for shift in range(0, 63, 7):
        byte = _read_bytes(stream, 1)[0]
        value |= (byte & 0x7F) << shift
        if byte < 0x80:
            return value
    raise InvalidTokenError("a number exceeds 63 bits")

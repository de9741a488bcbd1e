"""Splits SQL as PostgreSQL does, and tells how each statement affects its transaction."""

import re
from collections.abc import Iterator
from dataclasses import dataclass
from enum import Enum, auto


class Kind(Enum):
    DATA = auto()
    """Reads or writes, and may run in a transaction block."""
    UTILITY = auto()
    """Like ``DATA``, but it may commit by itself, or refuse a transaction block."""
    SETUP = auto()
    """Reveals no data. A query after it could take the transaction's snapshot too early."""
    SNAPSHOTLESS = auto()
    """Takes no snapshot, so it reveals data only after a query of its transaction."""
    BEGIN = auto()
    SAVEPOINT = auto()
    RELEASE_SAVEPOINT = auto()
    ROLLBACK_TO_SAVEPOINT = auto()
    COMMIT = auto()
    """Also PREPARE TRANSACTION and COMMIT PREPARED."""
    ROLLBACK = auto()


SNAPSHOT_KINDS = frozenset({Kind.DATA, Kind.UTILITY})
END_KINDS = frozenset({Kind.COMMIT, Kind.ROLLBACK})
SAVEPOINT_KINDS = frozenset({Kind.SAVEPOINT, Kind.RELEASE_SAVEPOINT, Kind.ROLLBACK_TO_SAVEPOINT})
CONTROL_KINDS = END_KINDS | SAVEPOINT_KINDS | {Kind.BEGIN}

_KINDS_BY_KEYWORD = {
    **dict.fromkeys(("select", "insert", "update", "delete", "merge", "with"), Kind.DATA),
    **dict.fromkeys(("values", "table", "copy"), Kind.DATA),
    **dict.fromkeys(("set", "reset", "show", "lock", "listen", "unlisten"), Kind.SETUP),
    # FETCH takes no snapshot either, but a cursor WITH HOLD has rows of an earlier transaction.
    **dict.fromkeys(("notify", "checkpoint"), Kind.SNAPSHOTLESS),
    **dict.fromkeys(("begin", "start"), Kind.BEGIN),
    **dict.fromkeys(("commit", "end"), Kind.COMMIT),
    **dict.fromkeys(("rollback", "abort"), Kind.ROLLBACK),
    "savepoint": Kind.SAVEPOINT,
    "release": Kind.RELEASE_SAVEPOINT,
}
# ROLLBACK WORK TO SAVEPOINT name has the most.
_MAX_WORD_COUNT = 5
_LETTER = r"A-Za-z_\x80-\U0010ffff"
# A string continues in the same mode after a line break.
_ESCAPE_STRING = r"'(?:[^'\\]++|\\.|''|'[ \t\f]*+(?:--[^\n\r]*+)?[\n\r](?:\s|--[^\n\r]*+)*+')*+'?"
_STANDARD_STRING = r"'[^']*+'?"
_TOKEN_PATTERNS = {
    is_standard: re.compile(
        rf"""--[^\n\r]*+|/\*|[();]|[eE]{_ESCAPE_STRING}|[bBxX]{_STANDARD_STRING}
        |{_STANDARD_STRING if is_standard else _ESCAPE_STRING}|"(?:[^"]++|"")*+"?
        |(\$(?:[{_LETTER}][{_LETTER}0-9]*+)?\$).*?(?:\1|\Z)|[{_LETTER}][{_LETTER}0-9$]*+""",
        re.DOTALL | re.VERBOSE,
    )
    for is_standard in (False, True)
}
# The others refuse a transaction block, have another effect in it, or write nothing.
_BLOCK_KEYWORDS = frozenset(
    {"create", "alter", "drop", "truncate", "grant", "revoke", "comment", "security", "refresh"}
    | {"reassign", "import", "execute", "explain", "call", "do"}
)
# Comments, strings, and the clause of a temporary table.
_INERT_TEXT = re.compile(
    r"--[^\n\r]*+|/\*.*?\*/|'[^']*+'|\bon\s+commit\b", re.IGNORECASE | re.DOTALL
)
_DOLLAR_QUOTE = r"\$(?:[^\s\d$][^\s$]*+)?\$"
# With these, _INERT_TEXT could take code for a string or comment.
_UNSCANNED_TEXT = re.compile(
    rf"""\\|"|\bdo\s*+(?:language|e?'|u&)|{_DOLLAR_QUOTE}""", re.IGNORECASE
)
_DEFAULT_LANGUAGE = r"\s*+(?:language\s++'?plpgsql'?)?\s*+"
_DEFAULT_DO_BLOCK = re.compile(
    rf"\s*+do{_DEFAULT_LANGUAGE}({_DOLLAR_QUOTE})(.*?)\1{_DEFAULT_LANGUAGE}",
    re.IGNORECASE | re.DOTALL,
)
_TRANSACTION_CONTROL = re.compile(r"(?:\b|spi_)(?:commit|rollback)\b", re.IGNORECASE)
_CALL = re.compile(
    r"""\bcall\b(?:\s+(?:(?:[\w$]++|"[^"]++")\.)*+([\w$]++|"[^"]++")\s*\()?""", re.IGNORECASE
)
_COMMENT_DELIMITER = re.compile(r"/\*|\*/")
_LOWERCASE_ASCII = {code: code + ord("a") - ord("A") for code in range(ord("A"), ord("Z") + 1)}


@dataclass(frozen=True)
class Statement:
    kind: Kind
    words: tuple[str, ...] = ()
    """The leading keywords and names in lower case, and quoted ones as they are."""
    text: str = ""

    def get_savepoint_name(self) -> str:
        name = self.words[-1]
        return name[1:-1].replace('""', '"') if name.startswith('"') else name

    def must_precede_snapshot(self) -> bool:
        """Return whether it has another effect, or fails, after the transaction's first query."""
        return (
            self.kind == Kind.BEGIN
            or self.words[0] == "lock"
            or (self.kind == Kind.SETUP and "transaction" in self.text.lower())
        )

    def may_run_in_block(self) -> bool:
        """Return whether the server runs this utility statement as usual in a block, or refuses."""
        return self.words[0] in _BLOCK_KEYWORDS

    def list_called_names(self) -> list[str]:
        """Apply ``list_called_names`` to a CALL or DO."""
        if block := _DEFAULT_DO_BLOCK.fullmatch(self.text):
            return list_called_names(block[2])
        if self.words[0] == "do":
            return _list_called_names_in_code(self.text)
        return list_called_names(self.text) if self.words[0] == "call" else []


def list_called_names(body: str) -> list[str]:
    """An empty name stands for an unrecognized procedure, or for a COMMIT or ROLLBACK."""
    # Comments can be nested.
    is_scannable = not _UNSCANNED_TEXT.search(re.sub(r'"\w+"', "name", body)) and not any(
        "/*" in text[1:] for text in _INERT_TEXT.findall(body)
    )
    return _list_called_names_in_code(_INERT_TEXT.sub(" ", body) if is_scannable else body)


def _list_called_names_in_code(code: str) -> list[str]:
    if _TRANSACTION_CONTROL.search(code):
        return [""]
    return [
        name[1:-1] if name.startswith('"') else name.translate(_LOWERCASE_ASCII)
        for name in _CALL.findall(code)
    ]


def split_statements(sql: str, has_standard_strings: bool = True) -> list[Statement]:
    """``has_standard_strings`` is the session's ``standard_conforming_strings``."""
    is_single = ";" not in sql.rstrip("; \t\r\n")
    statements = []
    words: list[str] = []
    start_index = parenthesis_depth = 0
    previous = ""
    # The statements of BEGIN ATOMIC end with semicolons, and the body with a statement END.
    is_in_body = False
    for token, end_index in _scan_tokens(sql, has_standard_strings):
        if token in ("(", ")"):
            parenthesis_depth += 1 if token == "(" else -1
        elif token != ";":
            if len(words) < _MAX_WORD_COUNT:
                words.append(token)
            elif is_single:
                break
            if is_in_body:
                is_in_body = not (token == "end" and previous in (";", "atomic"))
            elif (previous, token) == ("begin", "atomic") and parenthesis_depth == 0:
                is_in_body = words[0] == "create" and bool({"function", "procedure"} & set(words))
        elif parenthesis_depth <= 0 and not is_in_body:
            if words:
                statements.append(_classify_statement(words, sql[start_index : end_index - 1]))
            words, start_index = [], end_index
        previous = token
    if words:
        statements.append(_classify_statement(words, sql[start_index:]))
    return statements


def _scan_tokens(sql: str, has_standard_strings: bool) -> Iterator[tuple[str, int]]:
    """Yield each word, string, parenthesis and semicolon with its end index."""
    pattern = _TOKEN_PATTERNS[has_standard_strings]
    index = 0
    while match := pattern.search(sql, index):
        token, index = match[0], match.end()
        if token == "/*":
            index = _skip_block_comment(sql, index)
        elif not token.startswith("--"):
            yield (token if token[0] in "\"'$" else token.translate(_LOWERCASE_ASCII)), index


def _skip_block_comment(sql: str, start_index: int) -> int:
    depth = 1
    for delimiter in _COMMENT_DELIMITER.finditer(sql, start_index):
        depth += 1 if delimiter[0] == "/*" else -1
        if depth == 0:
            return delimiter.end()
    return len(sql)


def _classify_statement(words: list[str], text: str) -> Statement:
    match words:
        case ["set", "constraints", *_]:
            kind = Kind.SNAPSHOTLESS
        case ["rollback", "prepared", *_]:
            kind = Kind.SETUP
        case ["rollback", *rest] if "to" in rest:
            kind = Kind.ROLLBACK_TO_SAVEPOINT
        case ["prepare", "transaction", *rest] if "as" not in rest:
            kind = Kind.COMMIT
        case _:
            kind = _KINDS_BY_KEYWORD.get(words[0], Kind.UTILITY)
    return Statement(kind, tuple(words), text)

"""Tracks a boto3 S3 client through its event hooks.

docs/reference/s3.md describes each request's effect.
"""

import functools
import re
import sys
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from contextvars import ContextVar
from dataclasses import replace
from typing import Any, Self
from urllib.parse import unquote_plus

from botocore.exceptions import BotoCoreError, ClientError

from crosscut.context import PROCESS_CONTEXT, get_current_context
from crosscut.s3_journal import DependencyRecorder, JournalPublisher, Version
from crosscut.tokens import DependencyToken, compute_crc32c

_METADATA_KEY = "crosscut-token"
_MAX_METADATA_BYTES = 2048
_WRITE_OPERATIONS = {"PutObject", "CopyObject", "CompleteMultipartUpload", "DeleteObject"}
_READ_OPERATIONS = {"GetObject", "HeadObject", "GetObjectAttributes"}
# No cut has an unfinished upload. Its absence can reveal the completion.
_UPLOAD_OPERATIONS = {
    "CreateMultipartUpload",
    "UploadPart",
    "UploadPartCopy",
    "ListParts",
    "AbortMultipartUpload",
}
_TRANSFER_METHODS = ("upload_file", "upload_fileobj", "download_file", "download_fileobj", "copy")
# Not modified, not found, a delete marker, a conflict, a failed condition, a bad range.
_REVEALING_STATUS_CODES = {304, 404, 405, 409, 412, 416}
# Unauthenticated, timed out and throttled: the server has not evaluated the request.
_UNEVALUATED_STATUS_CODES = {401, 408, 429}
_UNEVALUATED_ERROR_CODES = {"AccessDenied", "InternalError", "SlowDown"}
_INVALID_KEY_CODES = {"XMinioInvalidObjectName", "XMinioInvalidResourceName", "KeyTooLongError"}
_RECENT_VERSION_COUNT = 16
_PAGE_SIZE = 1000
# Bounds the delay of one request in a range with many deleted keys.
_MAX_VERSION_COUNT = 32_000
# Every later page of a listing would repeat the lookup of the earlier ones.
_MAX_VERSION_COUNT_FROM_UNKNOWN_START = 4000
_MAX_CONTINUATION_COUNT = 1024

_is_lookup = ContextVar("crosscut_is_lookup", default=False)

Fields = dict[str, Any]


class S3Tracker:
    """Tracks the requests on ``buckets``. Close it before the process exits."""

    def __init__(self, kafka_settings: Mapping[str, Any], buckets: Iterable[str]) -> None:
        self._buckets = frozenset(buckets)
        self._journal = JournalPublisher(kafka_settings)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def track_client(self, client: Any) -> Any:
        """Add the hooks to ``client``, and return it."""
        hooks = _ClientHooks(client, self._buckets, self._journal)
        client.meta.events.register("provide-client-params.s3", hooks.prepare_request)
        client.meta.events.register("after-call.s3", hooks.record_response)
        for name in _TRANSFER_METHODS:
            setattr(client, name, _share_context(getattr(client, name)))
        return client

    def close(self) -> None:
        self._journal.close()


class _ClientHooks:
    def __init__(self, client: Any, buckets: frozenset[str], journal: JournalPublisher) -> None:
        self._client = client
        self._buckets = buckets
        self._journal = journal
        # Continuation tokens are opaque. The range of an unknown one starts at the prefix.
        self._last_keys_by_continuation: dict[tuple[str, str], str] = {}

    def prepare_request(self, params: Fields, model: Any, context: Fields, **_: Any) -> None:
        # Presigning also emits this event, and sends no request.
        if _is_lookup.get() or context.get("is_presign_request"):
            return
        request = context["crosscut_request"] = dict(params)
        recorder = self._find_recorder(request.get("Bucket"))
        if not recorder:
            return
        keys = _list_written_keys(model.name, request)
        if model.name == "CreateMultipartUpload":
            # The token is incomplete, because the parts can depend on more than the start does.
            token = DependencyToken(recorder.start_write().token.dependencies, False)
            params["Metadata"] = _add_token(request, token)
        elif model.name == "PutObject":
            params["Metadata"] = _add_token(request, recorder.create_put_token())
            if _METADATA_KEY not in params["Metadata"]:
                intent = recorder.record_intent(keys)
                params["Metadata"] = _add_token(request, recorder.create_put_token(intent))
        elif keys:
            if "CopySource" in request:
                params["CopySource"] = self._pin_copy_source(request)
                context["crosscut_is_source_recorded"] = bool(
                    _parse_copy_source(params).get("VersionId")
                )
            if not recorder.record_intent(keys) and request.get("MetadataDirective") == "REPLACE":
                # Without the journal, only a version's own metadata can have its token.
                params["Metadata"] = _add_token(request, recorder.create_put_token())
        if model.name == "DeleteObjects" and "Delete" in request:
            # A quiet reply would name no delete markers.
            params["Delete"] = {**request["Delete"], "Quiet": False}

    def record_response(
        self, http_response: Any, parsed: Fields, model: Any, context: Fields, **_: Any
    ) -> None:
        request = context.get("crosscut_request")
        status_code = http_response.status_code
        is_evaluated = status_code // 100 == 4 and status_code not in _UNEVALUATED_STATUS_CODES
        if request is None or not (status_code < 300 or status_code == 304 or is_evaluated):
            return
        if not context.get("crosscut_is_source_recorded"):
            self._record_copy_source(request, parsed.get("CopySourceVersionId"))
        recorder = self._find_recorder(request.get("Bucket"))
        if not recorder:
            return
        version_id = http_response.headers.get("x-amz-version-id")
        if status_code < 300:
            self._record_success(recorder, model.name, request, parsed, version_id)
        elif "Key" in request:
            self._record_failure(recorder, model.name, request["Key"], http_response)

    def _record_failure(
        self, recorder: DependencyRecorder, operation: str, key: str, response: Any
    ) -> None:
        is_write = operation in _WRITE_OPERATIONS or operation in _UPLOAD_OPERATIONS
        if is_write and response.status_code not in _REVEALING_STATUS_CODES:
            return
        # The 404 of a get or head names the delete marker. Without one, the key has no version.
        is_absent_read = operation in ("GetObject", "HeadObject") and response.status_code == 404
        if is_absent_read and (version_id := response.headers.get("x-amz-version-id")):
            recorder.record_reads([Version(key, version_id)])
        elif not is_absent_read or "x-amz-delete-marker" in response.headers:
            self._record_key(recorder, key)

    def _record_success(
        self,
        recorder: DependencyRecorder,
        operation: str,
        request: Fields,
        reply: Fields,
        version_id: str | None,
    ) -> None:
        if operation in _READ_OPERATIONS:
            recorder.record_reads([_create_version({**reply, "Key": request["Key"]})])
            if "Metadata" in reply:
                reply["Metadata"] = _remove_token(reply["Metadata"])
        elif operation in ("ListObjects", "ListObjectsV2"):
            self._record_page(recorder, request, reply)
        elif operation == "ListObjectVersions":
            self._record_versions(recorder, request, reply)
        elif operation == "DeleteObjects":
            self._record_deletions(recorder, request, reply)
        elif operation in _WRITE_OPERATIONS:
            for key in _list_written_keys(operation, request):
                if version_id:
                    recorder.record_writes([Version(key, version_id)])
                else:
                    self._record_key(recorder, key)
        elif "Key" in request and operation not in _UPLOAD_OPERATIONS:
            self._record_version(recorder, request["Key"], version_id or request.get("VersionId"))

    def _record_versions(self, recorder: DependencyRecorder, request: Fields, page: Fields) -> None:
        versions = _list_versions(page)
        prefixes = [entry["Prefix"] for entry in page.get("CommonPrefixes", [])]
        if request.get("EncodingType"):
            versions = [replace(each, key=unquote_plus(each.key)) for each in versions]
            prefixes = _decode_keys(prefixes)
        for prefix in prefixes:
            # A common prefix shows only that it has a version. The first can be a placeholder.
            if not (first_page := self._look_up_versions(recorder, Prefix=prefix, MaxKeys=2)):
                break
            versions += _list_versions(first_page)
        recorder.record_reads(versions)

    def _record_deletions(
        self, recorder: DependencyRecorder, request: Fields, reply: Fields
    ) -> None:
        markers = [
            Version(deleted["Key"], deleted["DeleteMarkerVersionId"])
            for deleted in reply.get("Deleted", [])
            if deleted.get("DeleteMarkerVersionId") and not deleted.get("VersionId")
        ]
        recorder.record_writes(markers)
        known_keys = {marker.key for marker in markers}
        # MinIO's reply has a key without its leading slash.
        known_keys.update(f"/{marker.key}" for marker in markers)
        known_keys.update(
            error["Key"]
            for error in reply.get("Errors", [])
            if error.get("Code") in _UNEVALUATED_ERROR_CODES
        )
        for key in set(_list_written_keys("DeleteObjects", request)) - known_keys:
            self._record_key(recorder, key)
        if request["Delete"].get("Quiet"):
            reply.pop("Deleted", None)

    def _pin_copy_source(self, request: Fields) -> Any:
        """Record the version that a copy will read, and return a ``CopySource`` that names it.

        The intent precedes the copy, and would otherwise lack a version written between the two.
        """
        source = _parse_copy_source(request)
        if not (recorder := self._find_recorder(source.get("Bucket"))):
            return request["CopySource"]
        if source.get("VersionId"):
            self._record_copy_source(request, source["VersionId"])
            return request["CopySource"]
        previous = _is_lookup.set(True)
        try:
            reply = self._client.head_object(Bucket=recorder.bucket, Key=source["Key"])
        except (BotoCoreError, ClientError) as failure:
            if isinstance(failure, ClientError) and failure.response["Error"]["Code"] == "404":
                self._record_key(recorder, source["Key"])
                error = {"Code": "NoSuchKey", "Message": "The specified key does not exist."}
                raise self._client.exceptions.NoSuchKey(
                    {**failure.response, "Error": error}, "CopyObject"
                ) from None
            recorder.context.record_omission()
            return request["CopySource"]
        finally:
            _is_lookup.reset(previous)
        version = _create_version({**reply, "Key": source["Key"]})
        recorder.record_reads([version])
        return {**source, "VersionId": version.version_id}

    def _record_copy_source(self, request: Fields, version_id: str | None) -> None:
        source = _parse_copy_source(request)
        if recorder := self._find_recorder(source.get("Bucket")):
            self._record_version(recorder, source["Key"], version_id)

    def _record_version(
        self, recorder: DependencyRecorder, key: str, version_id: str | None
    ) -> None:
        """Record a version with its time, or else the newest versions of ``key``.

        Without the time, the agent would take the later deletion of an old version for a loss.
        """
        reply = None
        if version_id:
            previous = _is_lookup.set(True)
            try:
                with suppress(BotoCoreError, ClientError):
                    reply = self._client.head_object(
                        Bucket=recorder.bucket, Key=key, VersionId=version_id
                    )
            finally:
                _is_lookup.reset(previous)
        if reply:
            recorder.record_reads([_create_version({**reply, "Key": key})])
        else:
            self._record_key(recorder, key)

    def _record_key(self, recorder: DependencyRecorder, key: str) -> None:
        """Record the version that a reply has shown without naming it, and those written since."""
        page = self._look_up_versions(recorder, Prefix=key, MaxKeys=_RECENT_VERSION_COUNT)
        if versions := [each for each in _list_versions(page or {}) if each.key == key]:
            recorder.record_reads(versions)
        elif key.startswith("/") and key.strip("/"):
            # MinIO removes the leading and the repeated slashes of such a key, and AWS keeps them.
            self._record_key(recorder, re.sub("/+", "/", key)[1:])
        elif page and "/" in key:
            self._record_hidden_key(recorder, key)

    def _record_hidden_key(self, recorder: DependencyRecorder, key: str) -> None:
        """MinIO serves ``a/b``, but does not list it while ``a`` has a version."""
        previous = _is_lookup.set(True)
        try:
            reply = self._client.head_object(Bucket=recorder.bucket, Key=key)
            recorder.record_reads([_create_version({**reply, "Key": key})])
        except BotoCoreError:
            recorder.context.record_omission()
        except ClientError as failure:
            metadata = failure.response["ResponseMetadata"]
            if metadata["HTTPStatusCode"] >= 500:
                recorder.context.record_omission()
            elif version_id := metadata["HTTPHeaders"].get("x-amz-version-id"):
                # The key has no version unless the reply names one, such as a delete marker.
                recorder.record_reads([Version(key, version_id)])
        finally:
            _is_lookup.reset(previous)

    def _record_page(self, recorder: DependencyRecorder, request: Fields, page: Fields) -> None:
        """Record the versions and delete markers in the key range of a plain listing's page."""
        prefixes = [entry["Prefix"] for entry in page.get("CommonPrefixes", [])]
        keys = [entry["Key"] for entry in page.get("Contents", [])] + prefixes
        if request.get("EncodingType"):
            # The application has asked for encoded keys, so botocore has not decoded them.
            keys, prefixes = _decode_keys(keys), _decode_keys(prefixes)
        last_key = max(keys, default=None) if page.get("IsTruncated") else None
        start_key = request.get("StartAfter") or request.get("Marker") or ""
        continuations = self._last_keys_by_continuation
        if "ContinuationToken" in request:
            start_key = continuations.get((recorder.bucket, request["ContinuationToken"]), "")
        if last_key and "NextContinuationToken" in page:
            if len(continuations) >= _MAX_CONTINUATION_COUNT:
                continuations.clear()
            continuations[recorder.bucket, page["NextContinuationToken"]] = last_key

        def is_in_range(key: str) -> bool:
            if last_key is None or key <= last_key:
                return True
            return last_key in prefixes and key.startswith(last_key)

        is_start_known = bool(start_key) or "ContinuationToken" not in request
        remaining_count = (
            _MAX_VERSION_COUNT if is_start_known else _MAX_VERSION_COUNT_FROM_UNKNOWN_START
        )
        lookup: Fields = {"KeyMarker": start_key} if start_key else {}
        prefix = request.get("Prefix", "")
        while remaining_count > 0:
            if not (reply := self._look_up_versions(recorder, Prefix=prefix, **lookup)):
                return
            listed = _list_versions(reply)
            versions = [version for version in listed if is_in_range(version.key)]
            recorder.record_reads(versions)
            if not reply.get("IsTruncated") or len(versions) < len(listed):
                return
            remaining_count -= len(listed) or _PAGE_SIZE
            lookup = _create_next_lookup(reply, prefixes)
        recorder.context.record_omission()

    def _look_up_versions(self, recorder: DependencyRecorder, **request: Any) -> Fields | None:
        previous = _is_lookup.set(True)
        try:
            page: Fields = self._client.list_object_versions(Bucket=recorder.bucket, **request)
            return page
        except (BotoCoreError, ClientError) as failure:
            error = failure.response.get("Error", {}) if isinstance(failure, ClientError) else {}
            if error.get("Code") not in _INVALID_KEY_CODES:
                recorder.context.record_omission()
            return None
        finally:
            _is_lookup.reset(previous)

    def _find_recorder(self, bucket: str | None) -> DependencyRecorder | None:
        if bucket is None or bucket not in self._buckets:
            return None
        return DependencyRecorder(bucket, get_current_context(), self._journal)


def _share_context(transfer: Callable[..., Any]) -> Callable[..., Any]:
    """A managed transfer sends its requests from other threads, which use the process's context."""

    @functools.wraps(transfer)
    def run_transfer(*args: Any, **kwargs: Any) -> Any:
        context = get_current_context()
        if context is PROCESS_CONTEXT:
            return transfer(*args, **kwargs)
        PROCESS_CONTEXT.merge_context(context)
        try:
            return transfer(*args, **kwargs)
        finally:
            context.merge_context(PROCESS_CONTEXT)

    return run_transfer


def _list_written_keys(operation: str, request: Fields) -> list[str]:
    """Return the keys that get a new version or delete marker."""
    if operation == "DeleteObjects":
        objects = request.get("Delete", {}).get("Objects", [])
    else:
        objects = [request] if operation in _WRITE_OPERATIONS else []
    return [each["Key"] for each in objects if "Key" in each and not each.get("VersionId")]


def _parse_copy_source(request: Fields) -> Fields:
    source = request.get("CopySource", {})
    if not isinstance(source, str):
        return dict(source)
    path, _, version_id = source.removeprefix("/").partition("?versionId=")
    bucket, _, key = path.partition("/")
    return {"Bucket": bucket, "Key": key, "VersionId": version_id}


def _create_version(entry: Fields) -> Version:
    modified = entry.get("LastModified")
    second = max(0, int(modified.timestamp())) if modified else 0
    return Version(entry["Key"], entry.get("VersionId") or "null", second)


def _list_versions(page: Fields) -> list[Version]:
    entries = page.get("Versions", []) + page.get("DeleteMarkers", [])
    return [_create_version(entry) for entry in entries]


def _create_next_lookup(page: Fields, common_prefixes: list[str]) -> Fields:
    """Return the markers after ``page``, or after its last key or common prefix.

    The reply cannot depend on a key's old versions, and a common prefix shows only that it has
    some current object.
    """
    keys = sorted(version.key for version in _list_versions(page))[-_RECENT_VERSION_COUNT:]
    if len(keys) == _RECENT_VERSION_COUNT:
        current_keys = [
            entry["Key"]
            for entry in page.get("Versions", [])
            if entry.get("IsLatest") and not _create_version(entry).is_directory_placeholder()
        ]
        for prefix in common_prefixes:
            marker = prefix + chr(sys.maxunicode)
            is_last = keys[0].startswith(prefix) and keys[-1] < marker
            if is_last and any(key.startswith(prefix) for key in current_keys):
                return {"KeyMarker": marker, "MaxKeys": _RECENT_VERSION_COUNT}
        if keys[0] == keys[-1]:
            return {"KeyMarker": keys[-1], "MaxKeys": _RECENT_VERSION_COUNT}
    markers = {"KeyMarker": page["NextKeyMarker"]}
    if page.get("NextVersionIdMarker"):
        markers["VersionIdMarker"] = page["NextVersionIdMarker"]
    return markers


def _decode_keys(keys: list[str]) -> list[str]:
    return [unquote_plus(key) for key in keys]


def _remove_token(metadata: Mapping[str, str]) -> dict[str, str]:
    return {name: value for name, value in metadata.items() if name.lower() != _METADATA_KEY}


def _add_token(request: Fields, token: DependencyToken) -> dict[str, str]:
    """Return the request's metadata with ``token``, or without any if that does not fit."""
    metadata = _remove_token(request.get("Metadata", {}))
    checksum = compute_crc32c(f"{request['Bucket']}/{request.get('Key')}".encode())
    extended = {**metadata, _METADATA_KEY: f"{checksum:08x}.{token.encode_text()}"}
    byte_count = sum(len(f"x-amz-meta-{name}{value}".encode()) for name, value in extended.items())
    return extended if byte_count <= _MAX_METADATA_BYTES else metadata

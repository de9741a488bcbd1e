"""Checks what the replies of an S3 server add to a context, in a bucket that is not backed up."""

import os
import unittest
import uuid
from collections.abc import Callable
from contextlib import closing, suppress
from typing import Any
from unittest import mock

import boto3
from botocore.exceptions import ClientError

from crosscut import DependencyContext
from crosscut.s3 import S3Tracker
from crosscut.s3_journal import JournalPublisher
from crosscut.tokens import DependencyToken, Item, Position


@unittest.skipUnless("LEDGER_URL" in os.environ, "ApplicationTest starts the servers")
class ReplyTest(unittest.TestCase):
    def setUp(self) -> None:
        self.bucket = f"replies-{uuid.uuid4()}"
        self.plain_s3 = self.enterContext(closing(boto3.client("s3")))
        self.plain_s3.create_bucket(Bucket=self.bucket)
        self.plain_s3.put_bucket_versioning(
            Bucket=self.bucket, VersioningConfiguration={"Status": "Enabled"}
        )
        # Without a broker, no journal position replaces the items of a context.
        tracker = self.enterContext(S3Tracker({"log_level": 0}, [self.bucket]))
        self.s3 = tracker.track_client(self.enterContext(closing(boto3.client("s3"))))

    def put_object(self) -> str:
        return str(self.plain_s3.put_object(Bucket=self.bucket, Key="key", Body=b"1")["VersionId"])

    def list_items(self, operation: Callable[..., Any], **request: Any) -> list[list[str]]:
        """Return the version id, second and key of each version that the reply has revealed."""
        with DependencyContext().make_current() as context, suppress(ClientError):
            operation(**{"Bucket": self.bucket, "Key": "key", **request})
        token = context.get_token()
        self.assertTrue(token.is_complete)
        return [each.item_id.split(" ") for each in token.dependencies if isinstance(each, Item)]

    def test_every_reply_on_a_key_reveals_its_version_or_delete_marker(self) -> None:
        requests: dict[str, dict[str, Any]] = {
            "get_object_attributes": {"ObjectAttributes": ["ObjectSize"]},
            "get_object_tagging": {},
            "get_object_acl": {},
            "get_object_retention": {},
            "head_object": {"Key": "/key", "IfMatch": "other"},
        }
        version_id = self.put_object()
        for is_deleted in (False, True):
            if is_deleted:
                version_id = self.plain_s3.delete_object(Bucket=self.bucket, Key="key")["VersionId"]
            for name, request in requests.items():
                with self.subTest(name, is_deleted=is_deleted):
                    items = self.list_items(getattr(self.s3, name), **request)
                    self.assertIn(version_id, [item[0] for item in items])

    def test_put_stores_its_intent_and_a_nonce_while_the_context_stays_too_large(self) -> None:
        intent = Position(1, 0, 5)
        tokens = []
        with (
            DependencyContext().make_current() as context,
            mock.patch.object(JournalPublisher, "await_position", return_value=intent),
        ):
            for stream_id in range(2, 300):
                context.add_dependency(Position(stream_id, 0, 1))
            for _ in range(2):
                self.s3.put_object(Bucket=self.bucket, Key="key", Body=b"1")
                metadata = self.plain_s3.head_object(Bucket=self.bucket, Key="key")["Metadata"]
                tokens.append(DependencyToken.decode_text(metadata["crosscut-token"][9:]))

        self.assertIn(intent, tokens[0].dependencies)
        self.assertNotEqual(tokens[0], tokens[1])

    def test_source_of_a_copy_has_its_time_unless_it_does_not_exist(self) -> None:
        old_id, absent_id = self.put_object(), str(uuid.uuid4())
        self.put_object()
        for version_id, expected_count in ((old_id, 1), (absent_id, 0)):
            source = {"Bucket": self.bucket, "Key": "key", "VersionId": version_id}

            items = self.list_items(self.s3.copy_object, Key="copy", CopySource=source)

            seconds = [item[1] for item in items if item[0] == version_id]
            self.assertEqual(len(seconds), expected_count)
            self.assertNotIn("0", seconds)

    def test_copy_that_replaces_the_metadata_has_a_token_without_the_journal(self) -> None:
        version_id = self.put_object()
        with DependencyContext().make_current():
            self.s3.copy_object(
                Bucket=self.bucket,
                Key="copy",
                CopySource={"Bucket": self.bucket, "Key": "key"},
                MetadataDirective="REPLACE",
            )

        metadata = self.plain_s3.head_object(Bucket=self.bucket, Key="copy")["Metadata"]
        token = DependencyToken.decode_text(metadata["crosscut-token"][9:])
        self.assertTrue(token.is_complete)
        self.assertIn(version_id, str(token.dependencies))

    def test_listing_needs_few_versions_of_a_large_directory_or_a_busy_key(self) -> None:
        keys = [f"a+b/{number}" for number in range(40)] + ["busy"] * 40 + ["last"]
        for key in keys:
            self.plain_s3.put_object(Bucket=self.bucket, Key=key, Body=b"1")
        self.s3.meta.events.register(
            "provide-client-params.s3.ListObjectVersions",
            lambda params, **_: params.update(MaxKeys=params.get("MaxKeys", 16)),
        )
        requests: dict[str, dict[str, Any]] = {
            "list_objects_v2": {},
            "list_object_versions": {"MaxKeys": 1000},
        }
        for name, request in requests.items():
            with self.subTest(name), DependencyContext().make_current() as context:
                getattr(self.s3, name)(Bucket=self.bucket, Delimiter="/", **request)

                token = context.get_token()
                self.assertTrue(token.is_complete)
                self.assertLess(len(token.dependencies), 50)
                for key in ("a+b/0", "busy", "last"):
                    self.assertIn(key, str(token.dependencies))

    def test_reply_reveals_a_key_that_another_object_hides(self) -> None:
        self.put_object()
        request = {"Bucket": self.bucket, "Key": "key/hidden"}
        for write in (self.plain_s3.put_object, self.plain_s3.delete_object):
            version_id = write(**request)["VersionId"]

            items = self.list_items(self.s3.get_object_acl, **request)

            self.assertIn(version_id, [item[0] for item in items])

#!/usr/bin/env python3
"""Backs up unusual but valid S3 requests and Kafka topics, upgrades all nodes, repeats them, and compares two restores.

OLD_CHECKOUT is a built checkout of the earlier release. The control runs this checkout from the start.
"""

import base64
import contextlib
import json
import os
import sys
from pathlib import Path
from typing import Any

sys.path.insert(1, str(Path(__file__).resolve().parents[1] / "external"))
from external_harness import BUCKET, CHECKOUT, TOPIC, Cluster, Environment, ProductError, log_message, run_scenario

import external_harness
import harness
from botocore.exceptions import ClientError
from confluent_kafka import Producer
from crosscut.kafka import TrackedProducer
from crosscut.s3 import S3Tracker


def compute_crc64nvme(content: bytes) -> str:
    table = []
    for remainder in range(256):
        for _ in range(8):
            remainder = (remainder >> 1) ^ (0x9A6C9329AC4BC9B5 * (remainder & 1))
        table.append(remainder)
    remainder = 2**64 - 1
    for byte in content:
        remainder = (remainder >> 8) ^ table[(remainder ^ byte) & 255]
    return base64.b64encode((remainder ^ (2**64 - 1)).to_bytes(8, "big")).decode()


def write_objects(s3: Any, prefix: str) -> None:
    def create_source(key: str) -> dict[str, str]:
        return {"Bucket": BUCKET, "Key": f"{prefix}/{key}"}

    for key, content in (("crc", b"content"), ("crc-empty", b""), ("crc-large", b"x" * 1_500_000)):
        s3.put_object(**create_source(key), Body=content, ChecksumCRC64NVME=compute_crc64nvme(content))
    s3.copy_object(**create_source("crc-copy"), CopySource=create_source("crc"))
    s3.copy_object(**create_source("crc"), CopySource=create_source("crc"), MetadataDirective="REPLACE", Metadata={"a": "b"})
    for key, options in (("multipart-default", {}), ("multipart-full", {"ChecksumType": "FULL_OBJECT"})):
        with contextlib.suppress(ClientError):
            upload = {**create_source(key)}
            upload["UploadId"] = s3.create_multipart_upload(**upload, ChecksumAlgorithm="CRC64NVME", **options)["UploadId"]
            checksum = {"ChecksumCRC64NVME": compute_crc64nvme(b"part")}
            tag = s3.upload_part(**upload, PartNumber=1, Body=b"part", **checksum)["ETag"]
            s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": tag, **checksum}]})
            s3.copy_object(**create_source(key + "-copy"), CopySource=create_source(key))
    for key in ("directory/", "a b+c%20d", "é/ü", "deleted", "deleted-directory/"):
        s3.put_object(**create_source(key), Body=b"" if key.endswith("/") else key.encode())
    s3.put_object(**create_source("encoded"), Body=b"not gzip", ContentEncoding="gzip", Expires="2030-01-01")
    s3.put_object(Bucket=BUCKET, Key=f"/{prefix}/slash", Body=b"slash")
    for key in ("deleted", "deleted", "deleted-directory/", "absent"):
        s3.delete_object(**create_source(key))
    s3.get_object(**create_source("null-read"))["Body"].read()
    s3.put_object(**create_source("null-overwritten"), Body=b"new")
    s3.delete_object(**create_source("null-deleted"))
    s3.copy_object(**create_source("null-copied"), CopySource=create_source("null-copied"), MetadataDirective="REPLACE", Metadata={"a": "b"})
    s3.put_object_tagging(**create_source("null-tagged"), Tagging={"TagSet": [{"Key": "a", "Value": "b"}]})
    s3.list_objects_v2(Bucket=BUCKET, Delimiter="/", Prefix=prefix + "/")
    s3.put_object(**create_source("last"), Body=b"last")


def check_upgrade(environment: Environment, has_trigger: bool) -> None:
    cluster = Cluster(environment, ("bus", "objects"))
    cluster.s3.send_request("DELETE", BUCKET)
    cluster.s3.create_bucket(BUCKET, is_versioned=False)
    for prefix in ("first", "second", "third"):
        for name in ("read", "overwritten", "deleted", "copied", "tagged"):
            cluster.s3.put_object(f"{prefix}/null-{name}", "old")
    cluster.s3.set_versioning(BUCKET)
    cluster.s3_settings = "listing_interval_s = 1\nmax_upload_s = 5"
    first_checkout = Path(os.environ["OLD_CHECKOUT"]) if has_trigger else CHECKOUT
    harness.CHECKOUT = external_harness.CHECKOUT = first_checkout
    cluster.wait_for_new_cut = lambda timeout_s=90: harness.Deployment.wait_for_new_cut(cluster, 90)
    cluster.start_backup()
    s3 = environment.enter_context(S3Tracker(cluster.kafka_settings, [BUCKET])).track_client(cluster.create_s3_client())
    expected: dict[int, tuple[dict[str, str], set[str]]] = {}
    messages: set[str] = set()

    def run_phase(prefix: str, client: Any, producer: Producer) -> None:
        write_objects(client, prefix)
        producer.produce(TOPIC, prefix)
        producer.flush()
        messages.add(prefix)
        cluster.wait_for_listing(60)
        expected[cluster.wait_for_new_cut()] = (cluster.s3.read_objects(BUCKET), set(messages))
        log_message(f"{prefix}: {cluster.get_status_text()}")

    run_phase("first", cluster.create_s3_client(), Producer(cluster.kafka_settings))
    nodes = [environment.processes[name] for name in cluster.http_ports]
    for node in nodes:
        node.stop_process()
    harness.CHECKOUT = external_harness.CHECKOUT = CHECKOUT
    for node in nodes:
        node.arguments[0] = str(CHECKOUT / "crosscut")
        node.start_process()
    cluster.wait_for_new_cut()
    run_phase("second", s3, TrackedProducer(cluster.kafka_settings))
    run_phase("third", cluster.create_s3_client(), Producer(cluster.kafka_settings))
    status_text = cluster.get_status_text()
    for epoch, (objects, expected_messages) in expected.items():
        with cluster.open_restored_cut(epoch) as cut:
            difference = set(objects.items()) ^ set(cluster.s3.read_objects(cut.bucket).items())
            keys = sorted(key for key, _ in difference if not key.endswith("/"))
            log_message(f"cut {epoch}: {len(objects)} objects, differing {keys}; {json.dumps(cut.report.get('warnings'))}")
            if keys or cut.messages != expected_messages:
                raise ProductError(f"cut {epoch} differs in {keys}, and has the messages {cut.messages}")
    if "no gap" not in status_text:
        raise ProductError(f"a source was seeded again:\n{environment.processes['agent-objects'].read_log()[-2000:]}")


run_scenario(check_upgrade)

#!/usr/bin/env python3
"""KB2702, KB1005, KB1215 and KB1027 in turn, on one backup of a bucket. It has no control."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from external_harness import BUCKET, Cluster, Environment, ProductError, SetupError, log_message, run_scenario, wait_until

import boto3
from botocore.config import Config
from crosscut import DependencyContext
from crosscut.s3 import S3Tracker


def restrict_agent(cluster: Cluster) -> None:
    policy = {"Version": "2012-10-17", "Statement": [
        {"Effect": "Allow", "Action": ["s3:*"], "Resource": ["arn:aws:s3:::*"]},
        {"Effect": "Deny", "Action": ["s3:GetObject", "s3:GetObjectVersion"], "Resource": [f"arn:aws:s3:::{BUCKET}/denied/*"]}]}
    sts = boto3.session.Session().client("sts", endpoint_url=cluster.s3.endpoint, region_name="us-east-1", aws_access_key_id="root",
                                         aws_secret_access_key=cluster.s3.secret_key, config=Config(proxies={}))
    keys = sts.assume_role(RoleArn="arn:aws:iam::0:role/unused-role", RoleSessionName="agent", Policy=json.dumps(policy))["Credentials"]
    (cluster.environment.directory / "credentials").write_text(
        f"[default]\naws_access_key_id = {keys['AccessKeyId']}\naws_secret_access_key = {keys['SecretAccessKey']}\n"
        f"aws_session_token = {keys['SessionToken']}\n")


def require_cuts(cluster: Cluster, cause: str) -> None:
    try:
        for _ in range(3):
            cluster.wait_for_new_cut(60)
    except SetupError:
        raise ProductError(f"no cut after {cause}: {cluster.get_status_text()}") from None
    log_message(f"cuts continue after {cause}")


def check_bucket(environment: Environment, _: bool) -> None:
    cluster = Cluster(environment, ("objects",))
    restrict_agent(cluster)
    plain_s3 = cluster.create_s3_client()
    keys = [f"directory-{number % 3}/{number}" for number in range(4500)]
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda key: cluster.s3.put_object(key, "1"), keys))
    cluster.start_backup()
    s3 = environment.enter_context(S3Tracker(cluster.kafka_settings, [BUCKET])).track_client(cluster.create_s3_client())

    with DependencyContext().make_current() as context:
        start_s = time.monotonic()
        s3.list_objects_v2(Bucket=BUCKET, Delimiter="/")
        log_message(f"the listing took {time.monotonic() - start_s:.2f} s")
        if not context.get_token().is_complete:
            raise ProductError("a listing of three directories has made the context incomplete")
        s3.put_object(Bucket=BUCKET, Key="receipt", Body=b"1", Metadata={f"k{index}": "v" for index in range(90)})
    require_cuts(cluster, "90 metadata keys")

    rule = {"ID": "trim", "Status": "Enabled", "Filter": {"Prefix": ""}, "NoncurrentVersionExpiration": {"NewerNoncurrentVersions": 1}}
    plain_s3.put_bucket_lifecycle_configuration(Bucket=BUCKET, LifecycleConfiguration={"Rules": [rule]})
    try:
        wait_until("status names the rule", lambda: "NoncurrentDays" in cluster.get_status_text(), 60)
    except SetupError as error:
        raise ProductError(str(error)) from None
    log_message(cluster.get_status_text())
    plain_s3.delete_bucket_lifecycle(Bucket=BUCKET)
    require_cuts(cluster, "the rule's removal")
    with cluster.open_restored_cut() as cut:
        log_message(f"cut restored with {len(cluster.s3.list_versions(cut.bucket))} objects")

    s3.put_object(Bucket=BUCKET, Key="denied/key", Body=b"1")
    require_cuts(cluster, "a denied object")
    log_message(cluster.get_status_text())
    if cluster.run_cli("cuts", "show", "latest", check=False).stdout.lower().count("flag") == 0:
        raise ProductError("the cut without the denied object is not flagged")


run_scenario(check_bucket)

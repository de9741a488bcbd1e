#!/usr/bin/env python3
"""KB2702: one object with 90 short metadata keys, within S3's limit of 2 KB, stops all cuts.

The control's object has 70 keys.
"""

import http.client

from connector_support import BUCKET, Cluster, Environment, ProductError, SetupError, log_message, run_scenario

from crosscut.s3 import S3Tracker

http.client._MAXHEADERS = 1000


def check_metadata(environment: Environment, has_trigger: bool) -> None:
    cluster = Cluster(environment, ("objects",))
    cluster.start_backup()
    s3 = environment.enter_context(S3Tracker(cluster.kafka_settings, [BUCKET])).track_client(cluster.create_s3_client())
    metadata = {f"k{index}": "v" for index in range(90 if has_trigger else 70)}
    s3.put_object(Bucket=BUCKET, Key="receipt", Body=b"content", Metadata=metadata)
    try:
        cluster.wait_for_new_cut(25)
        cluster.wait_for_new_cut(25)
    except SetupError:
        log_message(cluster.get_status_text())
        raise ProductError(f"no cut within 25 s after a put with {len(metadata)} metadata keys") from None
    with cluster.open_restored_cut() as cut:
        reply = s3.get_object(Bucket=cut.bucket, Key="receipt")
        if {name.lower(): value for name, value in reply["Metadata"].items()} != metadata:
            raise ProductError(f"the copy has the metadata {reply['Metadata']}")


run_scenario(check_metadata)

#!/usr/bin/env python3
"""With object_lock = true, one absent object stops all archiving, although the standbys still have its data.

The trigger is a delete marker on the oldest data object. The control sets object_lock = false in the same bucket.
"""
import sys
import time

sys.dont_write_bytecode = True
from archive_support import *

BUCKET = "backups"


def check_repair(cluster: StandbyCluster, is_control: bool) -> None:
    store, endpoint, credentials_path = start_minio(cluster)
    store.create_bucket(Bucket=BUCKET, ObjectLockEnabledForBucket=True)
    # A round runs every 5 s, and locks are extended every 10 s. The rows keep the floor from moving.
    cluster.config["retention"] = "20s"
    configure_archive(cluster, url=f"{endpoint}/{BUCKET}/payments", credentials_file=credentials_path,
                      retention="40s", object_lock=not is_control)
    cluster.start_cluster()
    require_setup(cluster.start_load("rows:2000:1000:1").wait() == 0, "the load failed")
    require_setup(wait_until_archived(cluster, 60), "no cut was archived within 60 s")
    time.sleep(20)
    key = max(list_objects(store, BUCKET, "payments/packs/"), key=lambda item: item["Size"])["Key"]
    store.delete_object(Bucket=BUCKET, Key=key)
    print_progress(f"deleted {key}; {get_retention(cluster)}")
    time.sleep(15)
    result = cluster.run_command("verify")
    print_progress(f"verify exited {result.exit_code}: {result.parse_json().get('archive')} {result.stderr}")
    time.sleep(10)
    object_count = len(list_objects(store, BUCKET))
    if not wait_until_archived(cluster, 60):
        raise FaultDetected(
            f"no cut was archived for 60 s after verify; saved epoch {get_saved_epoch(cluster)}; the bucket grew from "
            f"{object_count} to {len(list_objects(store, BUCKET))} objects; {get_archive_status(cluster)}")
    print_progress(f"{get_retention(cluster)}")
    result = run_without_nodes(cluster, "restore", "--cut", "latest", "--output", cluster.allocate_output_directory())
    if result.exit_code:
        raise FaultDetected(f"the newest archived cut does not restore: {result.stderr}")


run_check(__doc__, check_repair, timeout_s=420)

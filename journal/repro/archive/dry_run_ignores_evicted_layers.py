#!/usr/bin/env python3
"""`promote --dry-run` passes on a host without the archive's key, although the promotion needs evicted layers.

The control gives the host the key.
"""
import itertools
import sys

sys.dont_write_bytecode = True
from archive_support import *


def check_dry_run(cluster: StandbyCluster, is_control: bool) -> None:
    cluster.config |= {"retention": "5s", "epoch_interval": "500ms"}
    set_disk_limit(cluster, 40 * MB)
    configure_archive(cluster)
    cluster.start_cluster()
    client = cluster.start_client()
    indexes = itertools.count()
    require_setup(wait_until(lambda: cluster.upload_objects(client, [f"receipt-{next(indexes)}"], 500_000)
                             or any(name.endswith(".stub") for name in list_layers(cluster)), 150, 0.4),
                  "no layer was evicted within 150 s")
    time.sleep(5)
    if not is_control:  # Only the operator's copy of the configuration changes.
        cluster.config_path.write_text(cluster.config_path.read_text().replace("archive.key", "absent.key"))
    dry_run = cluster.run_command("promote", "--dry-run", "--output", cluster.allocate_output_directory())
    promotion = cluster.run_command("promote", "--no-start", "--output", cluster.allocate_output_directory())
    print_progress(f"the dry run exited {dry_run.exit_code}, and the promotion {promotion.exit_code}")
    if dry_run.exit_code == 0 and promotion.exit_code:
        raise FaultDetected(f"the dry run passed, but the promotion failed: {promotion.stderr}")


run_check(__doc__, check_dry_run, timeout_s=360)

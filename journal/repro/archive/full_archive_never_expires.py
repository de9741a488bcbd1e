#!/usr/bin/env python3
"""An archive directory that has become full deletes no expired cut, so `archive lower-retention` cannot free it.

The control lowers the retention shortly before the file system is full.
"""
import sys
import time

sys.dont_write_bytecode = True
from archive_support import *

ARCHIVE_BYTES = 60 * MB


def check_expiry(cluster: StandbyCluster, is_control: bool) -> None:
    directory = cluster.directory / "archive"
    directory.mkdir()
    run_setup_command("mount", "-t", "tmpfs", "-o", f"size={ARCHIVE_BYTES}", "tmpfs", directory)
    cluster._mount_points.append(directory)
    cluster.config["retention"] = "5s"
    configure_archive(cluster, retention="10min")
    cluster.start_cluster()
    client = cluster.start_client()

    def write_until(predicate: Any, timeout_s: float) -> bool:
        """Overwrites one object of 500 KB about twice a second."""
        return wait_until(lambda: cluster.upload_objects(client, ["receipt"], 500_000) or predicate(), timeout_s, 0.5)

    if is_control:
        require_setup(write_until(lambda: measure_directory_bytes(directory) > 0.7 * ARCHIVE_BYTES, 180), "no growth")
    else:
        require_setup(write_until(lambda: "No space" in (get_archive_status(cluster).get("alert") or ""), 180),
                      "the archive did not become full within 180 s")
    print_progress(f"{measure_directory_bytes(directory)} bytes; {get_retention(cluster)}")
    cluster.config["archive"]["retention"] = "5s"
    cluster.write_configs()
    require_success(cluster.run_command("archive", "lower-retention", "5s"), "archive lower-retention")
    epoch = get_saved_epoch(cluster)
    has_resumed = write_until(lambda: get_archived_epoch(cluster) > epoch + 300, 90)
    description = f"{measure_directory_bytes(directory)} bytes; {get_retention(cluster)}"
    if not has_resumed:
        raise FaultDetected(f"90 s after lower-retention at cut {epoch}, the archive is still full: {description}")
    print_progress(description)


run_check(__doc__, check_expiry, timeout_s=480, needs_mounts=True)

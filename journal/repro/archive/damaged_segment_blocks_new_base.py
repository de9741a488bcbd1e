#!/usr/bin/env python3
"""After one damaged archive object whose data the standbys have expired, later cuts get no new base.

The trigger deletes the segment with the last delta of one of the standbys' layers. The control deletes a segment from
the middle of a layer.
"""
import bisect
import itertools
import shutil
import sys
import time

sys.dont_write_bytecode = True
from archive_support import *

first_epochs_by_path: dict[Path, int] = {}


def find_segment(cluster: StandbyCluster, epoch: int) -> Path:
    """Returns the object with the deltas of epoch. It bisects with `verify` on copies of the archive."""
    directory = cluster.directory / "archive"
    paths = [path.relative_to(directory) for path in list_files(directory / "packs") if path.suffix != ".tmp"][:-1]

    def get_first_epoch(path: Path) -> int:
        if path not in first_epochs_by_path:
            first_epochs_by_path[path] = read_first_epoch(path)
        return first_epochs_by_path[path]

    def read_first_epoch(path: Path) -> int:
        copy_directory = cluster.allocate_output_directory()
        copy_directory.mkdir()
        # The index comes before the packs that it needs. A replaced index can vanish during the copy.
        subprocess.run(["cp", "-a", "keys", "index", "packs", copy_directory], cwd=directory, capture_output=True)
        (copy_directory / path).unlink()
        report = cluster._run_launcher("verify", "--archive", copy_directory, "--json", "--archive-key",
                                       cluster.config["archive"]["key_file"]).parse_json()
        shutil.rmtree(copy_directory)
        return int(report["archive"]["damaged_cuts"][0]["first"])

    return directory / paths[bisect.bisect_right(paths, epoch, key=get_first_epoch) - 1]


def check_new_base(cluster: StandbyCluster, is_control: bool) -> None:
    cluster.config |= {"retention": "8s", "epoch_interval": "200ms"}
    set_disk_limit(cluster, 1000 * MB)
    configure_archive(cluster)
    cluster.start_cluster()
    client = cluster.start_client()
    indexes = itertools.count()

    def write_until(predicate: Any, timeout_s: float) -> bool:
        return wait_until(lambda: cluster.upload_objects(client, [f"receipt-{next(indexes)}"], 100_000) or predicate(),
                          timeout_s, 0.4)

    def list_layer_ends() -> list[int]:
        return sorted(int(name.split(".")[3]) for name in list_layers(cluster) if name.startswith("objects-0."))

    require_setup(write_until(lambda: len(list_layer_ends()) >= 4, 150), f"too few layers: {list_layers(cluster)}")
    first_end, second_end = max(itertools.pairwise(list_layer_ends()[:4]), key=lambda ends: ends[1] - ends[0])
    epoch = (first_end + second_end) // 2 if is_control else first_end
    path = find_segment(cluster, epoch)
    require_setup(not is_control or path not in (find_segment(cluster, first_end), find_segment(cluster, second_end)),
                  "the layer has no inner segment")
    path.unlink()
    print_progress(f"deleted the segment with epoch {epoch}; layers: {list_layers(cluster)}")
    require_setup(cluster.run_command("verify").exit_code == 1, "verify did not report the damage")
    verified_epoch = get_saved_epoch(cluster)
    require_setup(write_until(lambda: max(list_layer_ends()) > verified_epoch + 40, 150), "the floor did not move")
    write_until(lambda: False, 15)
    print_progress(f"{get_archive_status(cluster)} {list_layers(cluster)}")
    print_progress(f"verify: {run_without_nodes(cluster, 'verify').parse_json()}")
    errors = []
    for cut in (str(max(list_layer_ends()) - 1), "latest"):
        result = run_without_nodes(cluster, "restore", "--cut", cut, "--output", cluster.allocate_output_directory())
        errors += [f"cut {cut}: {result.stderr[-300:]}"] if result.exit_code else []
    if errors:
        raise FaultDetected(f"cuts that were saved after verify at cut {verified_epoch} do not restore: {errors}")


run_check(__doc__, check_new_base, timeout_s=540)

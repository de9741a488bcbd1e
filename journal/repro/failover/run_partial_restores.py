#!/usr/bin/env python3
"""Compares partial restores of cuts under load with the filtered dump of the whole cut. --control compares one."""
import time

from fleet_harness import Cluster, FaultDetected, print_progress, run_check

SELECTIONS = [("", "t1/"), ("db/2", ""), ("db/1,queue/events/0", ""), ("db/0,objects/0", "t2/"), ("", "t1/p-1"),
              ("queue/events/1", ""), ("", "absent")]


def check_selections(cluster: Cluster, is_control: bool) -> None:
    cluster.configure_nodes()
    cluster.start_cluster()
    client = cluster.start_client()
    client.require_success("start-load", "p", "16", "0")
    epochs = []
    for index in range(2):
        time.sleep(4)
        if index == 1:  # The second cut starts from a seeded base.
            for source in ("database-0", "objects-0"):
                cluster.require_report("reseed", "--source", source)
            time.sleep(5)
        epochs.append(cluster.require_saved(client.require_success("pay", f"mark/{index}")))
    client.require_success("stop-load")
    for epoch in epochs:
        cluster.require_report("restore", "--cut", epoch, "--output", whole := cluster.allocate_path())
        records = cluster.dump_records(whole)
        for streams, prefix in SELECTIONS[:1 if is_control else None]:
            options = ["--stream", streams] * bool(streams) + ["--key-prefix", prefix] * bool(prefix)
            cluster.require_report("restore", "--cut", epoch, "--read-back", "--output", part := cluster.allocate_path(), *options)
            expected = [record for record in records if (not streams or record["stream"] in streams.split(","))
                        and (not prefix or record["service"] != "queue" and record["key"].startswith(prefix))]
            actual = cluster.dump_records(part)
            print_progress(epoch, options, len(expected), len(actual))
            if actual != expected:
                raise FaultDetected(f"cut {epoch} with {options} differs: "
                                    f"{[record for record in actual if record not in expected][:3]}")


run_check(check_selections)

#!/usr/bin/env python3
"""Deletes a backed-up topic, and later creates it again. A writer still has a position of the deleted one (KB1010).

Cuts must resume unflagged without an operator. The control instead returns the broker to a disk that precedes the topic,
which must be a divergence.
"""

import os
import shutil
import signal
import sys
import time

sys.path.insert(1, os.environ["CROSSCUT_REPRO"] + "/kafka")
from kafka_harness import Backup, ClientShell, Environment, log, run_script, start_kafka_clusters, wait_until


def find_violations(environment: Environment) -> list[str]:
    client, stale_writer = ClientShell(environment), ClientShell(environment, "stale")
    production, destination = start_kafka_clusters(environment, client, "production", "destination")
    client.call("create_topic", cluster=production, topic="ledger")
    data_directory, old_disk = production.get_data_directory(0), environment.directory / "old-disk"
    if environment.is_control:
        production.stop_broker(0, signal.SIGTERM)
        shutil.copytree(data_directory, old_disk)
        production.start_broker(0)
        production.wait_until_ready(client)
    client.call("create_topic", cluster=production, topic="jobs")
    backup = Backup(environment, production.format_table("bus", ["jobs", "ledger"]))
    backup.start_nodes()
    backup.wait_for_new_epoch()
    time.sleep(10)
    stale_writer.call("open_producer", name="writer", cluster=production)
    stale_writer.call("send", name="writer", topic="jobs", value="old-%d", count=100)
    backup.wait_for_new_epoch()
    if environment.is_control:
        production.stop_broker(0)
        shutil.rmtree(data_directory)
        old_disk.rename(data_directory)
        production.start_broker(0)
        wait_until("the source has diverged", lambda: "controllers have old disks" in environment.read_log("agent-bus"), 60)
        log(backup.run_command("status").stdout)
        return []

    def wait_for_cut(step: str) -> int:
        start_time = time.monotonic()
        epoch = backup.wait_for_new_epoch(60)
        log(f"{step}: a cut after {time.monotonic() - start_time:.1f} s")
        return epoch

    client.call("delete_topic", cluster=production, topic="jobs")
    time.sleep(0.5)
    wait_for_cut("deleted")
    client.call("create_topic", cluster=production, topic="jobs")
    client.call("open_producer", name="writer", cluster=production)
    client.call("send", name="writer", topic="jobs", value="second-%d", count=5)
    wait_for_cut("created")
    client.call("delete_topic", cluster=production, topic="jobs")
    client.call("create_topic", cluster=production, topic="jobs")
    client.call("open_producer", name="third", cluster=production)
    client.call("send", name="third", topic="jobs", value="third-%d", count=2)
    wait_for_cut("replaced")
    stale_writer.call("send", name="writer", topic="ledger", value="entry")
    epoch = wait_for_cut("a write with a deleted position")
    log(backup.run_command("status").stdout)
    log(environment.read_log("agent-bus")[-3000:])
    log(backup.restore_cut(epoch, destination.format_table("bus", [])))
    return [f"{topic} differs" for topic in ("jobs", "ledger")
            if client.call("read_topic", cluster=production, topic=topic) != client.call("read_topic", cluster=destination, topic=topic)]


run_script(find_violations)

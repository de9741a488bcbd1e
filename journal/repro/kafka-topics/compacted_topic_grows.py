#!/usr/bin/env python3
"""Overwrites 1,000 keys of a compacted topic until a second copy has replaced most of its history, under a retention of 5 s (KB1025).

The newest cut must then have under half of that history, with the same last value of each key, and no seeding may occur.
"""

import os
import re
import subprocess
import sys
import time

sys.path.insert(1, os.environ["CROSSCUT_REPRO"] + "/kafka")
from kafka_harness import Backup, ClientShell, Environment, log, run_script, start_kafka_clusters

SETTINGS = {"cleanup.policy": "compact", "segment.ms": "1000", "min.cleanable.dirty.ratio": "0.01", "min.compaction.lag.ms": "10000"}


def find_violations(environment: Environment) -> list[str]:
    client = ClientShell(environment)
    production, destination = start_kafka_clusters(environment, client, "production", "destination", settings={"log.cleaner.backoff.ms": 500})
    for topic, settings in (("balances", SETTINGS), ("crosscut-commit-tokens", {})):
        client.call("create_topic", cluster=production, topic=topic, settings=settings)
    backup = Backup(environment, production.format_table("bus", ["balances"]), 'retention = "5s"')
    backup.start_nodes()
    backup.wait_for_new_epoch()
    client.call("open_producer", name="plain", cluster=production)
    client.call("open_producer", name="transactional", cluster=production, settings={"transactional.id": "payer"})
    client.call("send", name="plain", topic="balances", key="constant-%d", value="%d", count=1000, padding_bytes=10_000)
    written_count, end_time = 0, time.monotonic() + 300

    def get_replaced_offset() -> int:
        offsets = re.findall(r"below offset (\d+)", environment.read_log("agent-bus"))
        return int(offsets[-1]) if len(offsets) > 1 else 0

    while time.monotonic() < end_time and get_replaced_offset() <= 0.7 * written_count:
        written_count = client.call("send", name="plain", topic="balances", key="key-%d", value=f"{written_count}-%d", count=1000, padding_bytes=3000)
        for command in ("commit_transaction", "abort_transaction"):
            client.call("begin_transaction", name="transactional")
            client.call("send", name="transactional", topic="balances", key="key-1%d", value=f"{written_count}-{command}", count=10)
            client.call(command, name="transactional")
        client.call("send", name="plain", topic="balances", key="key-2%d", value=None, count=5)
        time.sleep(0.3)
        log(f"offset {written_count}, age {backup.get_status()['age_ms']} ms, " + subprocess.check_output(["du", "-sm", backup.directory / "data/standby-0"], text=True).split()[0] + " MB")
    epoch = backup.wait_for_new_epoch()
    backup.run_checked("cuts", "hold", epoch)
    log(backup.run_command("status").stdout)
    agent_log = environment.read_log("agent-bus")
    log(agent_log[-3000:])
    log(backup.restore_cut(epoch, destination.format_table("bus", [], '[kafka.restore]\ntopic_settings = { "min.compaction.lag.ms" = "3600000" }')))
    expected, actual = (client.call("read_topic", cluster=cluster, topic="balances")[0]["records"] for cluster in (production, destination))
    log(f"{written_count} offsets; production has {len(expected)} records, and the copy {len(actual)}")
    violations = []
    if {record[1]: record for record in expected} != {record[1]: record for record in actual}:
        violations.append("the last values differ")
    if len(actual) > written_count / 2:
        violations.append("the cut has the whole history")
    return violations


run_script(find_violations)

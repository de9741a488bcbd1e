#!/usr/bin/env python3
"""KB2842: a writer's last record is in no cut when its topic is deleted and created again. 70 s later, it writes to two other topics.

No cut may be flagged. In the control, a cut has that record before the deletion.
"""

import os
import signal
import sys
import time

sys.path.insert(1, os.environ["CROSSCUT_REPRO"] + "/kafka")
from kafka_harness import Backup, ClientShell, Environment, log, run_script, start_kafka_clusters


def find_violations(environment: Environment) -> list[str]:
    client, writer = ClientShell(environment), ClientShell(environment, "writer")
    (production,) = start_kafka_clusters(environment, client, "production")
    topics = ["jobs", "ledger", "audit"]
    for topic in topics:
        client.call("create_topic", cluster=production, topic=topic)
    backup = Backup(environment, production.format_table("bus", topics))
    backup.start_nodes()
    writer.call("open_producer", name="writer", cluster=production)
    writer.call("send", name="writer", topic="jobs", value="old-%d", count=100)
    backup.wait_for_new_epoch()
    # The pause stands for the 100 ms between two markers.
    agent = backup.processes["agent-bus"]
    if not environment.is_control:
        agent.send_signal(signal.SIGSTOP)
    writer.call("send", name="writer", topic="jobs", value="last")
    if environment.is_control:
        backup.wait_for_new_epoch()
    client.call("delete_topic", cluster=production, topic="jobs")
    client.call("create_topic", cluster=production, topic="jobs")
    agent.send_signal(signal.SIGCONT)
    backup.wait_for_new_epoch()
    time.sleep(70)
    for topic in ("ledger", "audit"):
        writer.call("send", name="writer", topic=topic, value="entry")
        backup.wait_for_new_epoch()
    status = backup.run_command("status").stdout
    log(status + environment.read_log("agent-bus")[-2000:])
    return ["cuts are flagged, although nothing was lost"] if "Flagged:" in status else []


run_script(find_violations)

#!/usr/bin/env python3
"""KB2106: a rebuilt source applies a resent write again, although its restored data has that write.

The reply to one publish is lost, the standbys receive the message, and the queue's host fails. The source is rebuilt
within the client's outage timeout. The control restarts it with its own disk instead.
"""
import shutil
import time

from fleet_harness import Cluster, FaultDetected, TcpProxy, require_setup, run_check

SOURCE_NODES = ("queue-0", "agent-queue-0")


def check_resend(cluster: Cluster, is_control: bool) -> None:
    cluster.configure_nodes()
    cluster.start_cluster()
    proxy = TcpProxy(cluster.allocate_address(), cluster.get_table("queue-0")["address"])
    client = cluster.start_client({"queue-0": proxy.address})
    cluster.require_saved(client.require_success("publish", "first"))
    proxy.drops_responses = True
    publish = client.submit_request("publish", "settlement")
    time.sleep(3)
    cluster.kill_nodes(*SOURCE_NODES)
    proxy.reset_connections()
    if not is_control:
        for name in SOURCE_NODES:
            shutil.rmtree(cluster.get_data_directory(name))
        cluster.require_report("restore", "--source", "queue-0", "--timeout", "40s")
    keys = [record["key"] for record in cluster.dump_records(cluster.get_data_directory("queue-0"))]
    require_setup(keys.count("settlement") == 1, f"the stopped queue has the messages {keys}")
    cluster.start_nodes(*SOURCE_NODES)
    response = client.await_response(publish, 70)
    require_setup("no answer" not in response.value.lower() and response.code != "TIMEOUT", f"no resend: {response}")
    if (message_count := cluster.scan_production(client)["queue", "settlement"]) != 1:
        raise FaultDetected(f"one publish returned {response.code}, and the queue has {message_count} copies of its message")


run_check(check_resend)

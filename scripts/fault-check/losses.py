"""Scenario `losses`: random faults, rollbacks of a source's disk, a clone and old tokens."""

import random
import time
from collections.abc import Callable

from cluster import LAUNCHER, Cluster, Options, get_port, kill_processes, log_message, wait_until
from faults import check_writes_without_backup, inject_fault, inject_random_faults
from history import Loss
from recording import Recording, check_condition


def resume_after_loss(recording: Recording, source: str, loss: Loss, closed_epoch: int) -> None:
    """Follows the procedure for a break. Cuts up to closed_epoch must stay unflagged."""
    cluster = recording.cluster
    recording.losses.append(loss)

    def is_flagged() -> bool:
        status = cluster.fetch_status()
        if status.get("state") == "diverged":
            loss.last_containing_epoch = max(loss.last_containing_epoch, status["saved_epoch"])
            log_message(f"diverged at {status['saved_epoch']}")
            cluster.run_command("reseed", "--source", source)
            cluster.wait_for_fresh_cut()
            return False
        return bool(status and status["restorable"]["first_flagged_epoch"])

    wait_until("flag", is_flagged, 90)
    inject_fault(cluster, random.choice(["kill", "pause", "kill_role", "empty_disk"]))
    cluster.wait_for_fresh_cut()
    breaks = cluster.run_command("cuts", "list")["breaks"]
    last_closed_epoch = min(
        item["last_closed_epoch"] for item in breaks if not item.get("last_flagged_epoch")
    )
    # An alert also flags the cuts from an untracked one on (rule 21).
    is_expected = (
        last_closed_epoch >= closed_epoch
        or (cluster.run_command("cuts", "show", last_closed_epoch + 1)["untracked"])
    )
    check_condition("no_earlier_flag", is_expected, (closed_epoch, breaks))
    check_condition("closed_cut_unflagged", not recording.restore_cut(last_closed_epoch).is_flagged)
    recording.restore_cut("latest")
    cluster.run_command("acknowledge", "--timeout", "90s")
    breaks = cluster.run_command("cuts", "list")["breaks"]
    loss.waived_epoch = max(item.get("last_flagged_epoch") or 0 for item in breaks) + 1
    waits = recording.read_history().waits
    recording.repeat_waits([wait for wait in waits if loss.certain_ids & set(wait["operations"])])
    recording.repeat_waits(waits, 6)
    cluster.wait_for_fresh_cut()
    check_condition("flags_end", not recording.restore_cut("latest").is_flagged)


def roll_back_source(recording: Recording, is_agent_down: bool) -> None:
    cluster = recording.cluster
    source = random.choice(cluster.list_nodes("standin"))
    agent = f"agent-{source}"
    names = [source, agent] if random.random() < 0.5 else [source]
    log_message(f"rollback of {names}; agent down: {is_agent_down}")
    if is_agent_down:
        cluster.kill_nodes(agent)
    copy_start_ns = time.monotonic_ns()
    cluster.copy_disks(*names)
    copy_end_ns = time.monotonic_ns()
    recording.wait_for_writes("a", 150)
    closed_epoch = recording.get_saved_epoch()
    cluster.kill_nodes(source, agent)
    kill_ns = time.monotonic_ns()
    cluster.roll_back_disks(*names)
    cluster.delete_control_block(source)
    streams = set(cluster.get_table(source)["streams"])
    candidates = [
        operation
        for operation in recording.read_history().operations.values()
        if operation.streams & streams and operation.end_ns > copy_start_ns
    ]
    certain_ids = {
        item.id for item in candidates if item.start_ns > copy_end_ns and item.end_ns < kill_ns
    }
    cluster.start_nodes(source, agent)
    loss = Loss(certain_ids, {item.id for item in candidates}, 0, 0)
    resume_after_loss(recording, source, loss, closed_epoch)


def write_to_clone(recording: Recording) -> None:
    """Runs a copy of a source and its agent under another host name, with one client."""
    cluster = recording.cluster
    source = random.choice(["objects-0", "queue-0"])
    agent = f"agent-{source}"
    log_message(f"clone of {source}")
    cluster.copy_disks(source, agent)
    text = "control_directory = '/dev/shm/clone'\n" + cluster.config_path.read_text()
    for name in (source, agent):
        old_path, new_path = cluster.get_data_directory(name), cluster.directory / f"copy-{name}"
        text = text.replace(f"'{old_path}'", f"'{new_path}'")
    table, clone_address = cluster.get_table(source), "127.0.0.1:7001"
    config_path = cluster.config_path.with_name("clone.toml")
    config_path.write_text(text.replace(table["address"], clone_address))
    prefix = ["unshare", "--uts", "sh", "-c", 'hostname clone; exec "$@"', "-", LAUNCHER]
    pids = [
        cluster.start_program(
            f"clone-{name}", *prefix, cluster.roles[name], "--config", config_path, "--name", name
        )
        for name in ([source, agent] if random.random() < 0.7 else [source])
    ]
    closed_epoch = cluster.wait_for_fresh_cut()
    ports = dict.fromkeys(table["streams"], get_port(clone_address))
    recording.start_client("clone", portsByStream=recording.map_streams_to_ports() | ports)
    recording.wait_for_writes("clone", 300)
    recording.wait_for_writes("a", 100)
    kill_processes([*pids, recording.client_pids["clone"]])
    lost_ids = {
        operation.id
        for operation in recording.read_history().operations.values()
        if operation.id.startswith("clone-") and operation.streams & ports.keys()
    }
    resume_after_loss(recording, source, Loss(lost_ids, lost_ids, 0, 0), closed_epoch)


def run_scenario(options: Options) -> None:
    directory, duration_s = options.directory, options.duration_s
    cluster = Cluster(directory, "min_source_hosts = 4\nretention_s = 3600\n")
    recording = Recording(cluster)
    for name in ("a", "b"):
        recording.start_client(name)
    recording.wait_for_writes("b", 300)
    check_writes_without_backup(recording)
    steps: list[Callable[[], None]] = [
        lambda: roll_back_source(recording, is_agent_down=False),
        lambda: roll_back_source(recording, is_agent_down=True),
        lambda: write_to_clone(recording),
    ]
    random.shuffle(steps)
    for inject_loss in steps:
        inject_random_faults(cluster, duration_s / len(steps))
        inject_loss()
    lost_standby, *survivors = random.sample(cluster.list_nodes("standby"), 3)
    cluster.kill_nodes(lost_standby, *cluster.list_nodes("standin", "agent", "coordinator"))
    time.sleep(2)
    recording.stop_clients()
    final_cut = recording.restore_cut("latest", "--from", ",".join(survivors))
    recording.check_final_cut(final_cut)
    for epoch in [recording.cuts[0].epoch, *recording.list_stalled_epochs(4)]:
        recording.restore_cut(epoch)
    recording.check_cuts()

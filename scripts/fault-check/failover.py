"""Scenario `failover`: partial restores, a rebuild, a promotion onto many hosts, and a rewind."""

import contextlib
import itertools
import json
import random
import shutil
import time
import tomllib
from pathlib import Path
from typing import Any

from archive import (
    DISK_LIMIT_BYTES,
    OBJECT_BYTES,
    SMALL_STANDBYS,
    check_eviction,
    has_outgrown_standbys,
)
from cluster import (
    LAUNCHER,
    Cluster,
    CommandError,
    Options,
    kill_processes,
    log_message,
    run_program,
)
from faults import inject_random_faults
from history import Content, Loss, Operation
from losses import resume_after_loss
from recording import Recording, check_condition, check_equal_content, dump_directory


def check_partial_restores(recording: Recording) -> None:
    cluster = recording.cluster
    cut = recording.restore_cut("latest")
    tables = recording.config["standin"]
    streams_by_key = {}
    output = cluster.directory / "partial"
    arguments = ["restore", "--cut", cut.epoch, "--output", output]
    cluster.run_command(*arguments)
    for element in map(json.loads, run_program(LAUNCHER, "dump", "--data", output).splitlines()):
        streams_by_key[element["service"], element["key"]] = element["stream"]
    streams = [random.choice(table["streams"]) for table in tables]
    shard = next(stream for stream in streams if stream.startswith("db/"))
    for selected, prefix in (([], "tenant-1/"), (streams[1:], ""), ([shard], "tenant-1")):
        shutil.rmtree(output)
        options = ["--stream", ",".join(selected)] * bool(selected)
        options += ["--key-prefix", prefix] * bool(prefix)
        cluster.interrupt_command(
            lambda: list(output.glob("*/state/*")),
            *(*arguments, *options, "--config", cluster.config_path),
        )
        if not selected and (output / "restore.state").exists():
            try:
                cluster.run_command(*arguments)
                check_equal_content(
                    "resumed_without_selection", dump_directory(output), cut.content
                )
                shutil.rmtree(output)
            except CommandError as error:
                log_message(f"resuming without the selection is refused: {str(error)[-200:]}")
        if (output / "restore.state").exists() or not (output / "crosscut.toml").exists():
            cluster.run_command(*arguments, *options)
        expected = {
            (service, key): value
            for (service, key), value in cut.content.items()
            if (not selected or streams_by_key[service, key] in selected)
            and (not prefix or (key.startswith(prefix) and service != "queue"))
        }
        check_equal_content(f"partial_restore {options}", dump_directory(output), expected)
    shutil.rmtree(output)


def list_unlisted(operations: list[Operation], path: Path) -> list[str]:
    """Returns the operations with a change that the list of writes in path lacks."""
    lines = [json.loads(line) for line in path.read_text().splitlines()]
    listed = {((line["service"], line["key"]), line.get("sha256")) for line in lines}
    return [operation.id for operation in operations if not listed >= operation.hashes.items()]


def outgrow_standbys(recording: Recording) -> None:
    """Evicts the objects' layers, and then gives the standbys room for a new snapshot."""
    cluster = recording.cluster
    recording.start_client("bulk", objectBytes=OBJECT_BYTES, pauseMs=60)
    while not has_outgrown_standbys(recording):
        time.sleep(2)
    kill_processes([recording.client_pids["bulk"]])
    cluster.wait_for_fresh_cut()
    check_eviction(recording)
    cluster.replace_config_text(f"= {DISK_LIMIT_BYTES}\n", "= 5000000000\n")
    cluster.replace_config_text("retention_s = 5.0", "retention_s = 3600")


def rebuild_source(recording: Recording, source: str) -> None:
    cluster = recording.cluster
    agent, data_directory = f"agent-{source}", cluster.get_data_directory(source)
    log_message(f"rebuild of {source}")
    closed_epoch = cluster.wait_for_fresh_cut()
    cluster.kill_nodes(agent)
    agent_end_ns = time.monotonic_ns()
    recording.wait_for_writes("a", 150)
    cluster.kill_nodes(source)
    source_end_ns = time.monotonic_ns()
    shutil.rmtree(data_directory)
    shutil.rmtree(cluster.get_data_directory(agent))
    cluster.delete_control_block(source)
    arguments = ["restore", "--source", source, "--timeout", "60s"]
    cluster.interrupt_command(
        lambda: list(data_directory.glob("state/*")), *arguments, "--config", cluster.config_path
    )
    log_message(f"rebuilt up to cut {cluster.run_command(*arguments)['epoch']}")
    saved_cut = recording.restore_cut("latest")
    history = recording.read_history()
    streams = set(cluster.get_table(source)["streams"])
    # Only writes that the newest saved cut lacks may be lost.
    candidates = [
        operation
        for operation in history.operations.values()
        if operation.streams & streams
        and (
            operation.end_ns > agent_end_ns or not history.is_present(operation, saved_cut.content)
        )
    ]
    lost_ids = {
        item.id
        for item in candidates
        if item.start_ns > agent_end_ns and item.end_ns < source_end_ns and item.streams <= streams
    }
    cluster.start_nodes(source, agent)
    listing_ns = time.monotonic_ns()
    cluster.wait_for_fresh_cut()
    path = cluster.directory / "dependents.jsonl"
    cluster.run_command("dependents", "--source", source, "--output", path)
    history = recording.read_history()
    affected_ids, dependents = set(lost_ids), []
    for operation in sorted(history.operations.values(), key=lambda item: item.start_ns):
        if affected_ids.intersection(operation.predecessors):
            affected_ids.add(operation.id)
            if operation.end_ns < listing_ns and not operation.streams & streams:
                dependents.append(operation)
    unlisted = list_unlisted(dependents, path)
    check_condition(f"{len(dependents)} dependents_listed", dependents and not unlisted, unlisted)
    loss = Loss(lost_ids, {item.id for item in candidates}, 0, 0)
    resume_after_loss(recording, source, loss, closed_epoch)


def promote_with_faults(recording: Recording, region: str, *options: object) -> dict[str, Any]:
    """Kills the first command and one host in a random step, and repeats the command."""
    cluster = recording.cluster
    hosts = [table["name"] for table in cluster.config["host"] if table["region"] == region]
    host, observed_host = random.sample(hosts, 2)
    # Without --planned the host is lost first, so the others must take its sources.
    is_host_lost = not options or random.random() < 0.5
    if not options:
        cluster.kill_nodes(host)
    pattern = random.choice(["activation", "timeline-*", "timeline-*/logs/*"])
    directory, start_s = cluster.get_data_directory(observed_host), time.time()
    log_message(f"promotion {options[:3]}; kills {host} at {pattern}; lost: {is_host_lost}")

    def has_progressed() -> bool:
        with contextlib.suppress(OSError):
            return any(path.stat().st_mtime > start_s for path in directory.glob(pattern))
        return False

    arguments = ["promote", "--config", cluster.config_path, "--to", region, *options]
    arguments += ["--timeout", "90s"]
    cluster.interrupt_command(has_progressed, *arguments)
    # The standbys' status can show cuts of the next timeline from here on.
    recording.is_observing = False
    cluster.kill_nodes(host)
    if not is_host_lost:
        cluster.start_nodes(host)
    try:
        report = cluster.run_command(*arguments)
    except CommandError as error:
        # A host that is lost after the placement is final must be started again.
        log_message(f"promotion failed: {str(error)[-400:]}")
        cluster.start_nodes(host)
        report = cluster.run_command(*arguments)
    cluster.start_nodes(host)
    log_message(f"promoted: {str(report)[:200]}")
    return dict(report)


def start_timeline(cluster: Cluster, report: dict[str, Any], content: Content) -> Recording:
    recording = Recording(cluster, f"timeline-{report['timeline']}")
    recording.config = tomllib.loads(Path(report["config"]).read_text())
    check_equal_content("promoted_services_have_the_cut", recording.read_services(), content)
    recording.inherited_content = dict(content)
    recording.start_client(f"t{report['timeline']}x")
    recording.wait_for_writes(f"t{report['timeline']}x", 300)
    return recording


def check_dropped_tokens(recording: Recording, content: Content) -> None:
    history = recording.read_history()
    waits = [
        wait
        for wait in history.waits
        if not all(history.is_present(history.operations[i], content) for i in wait["operations"])
    ]
    if results := recording.repeat_waits(waits):
        saved = [result for result in results if result["outcome"] == "SAVED"]
        check_condition(f"{len(results)} dropped_tokens_refused", not saved, saved)


def promote_timeline(recording: Recording, region: str, kind: str) -> Recording:
    """Ends the recording's timeline under load, checks it, and returns the next timeline's."""
    cluster = recording.cluster
    rewind_epoch = cluster.wait_for_fresh_cut()
    recording.wait_for_writes(next(iter(recording.client_pids)), 200)
    lost_standby = random.choice(cluster.list_nodes("standby"))
    original_nodes = cluster.list_nodes("standin", "agent", "coordinator")
    cluster.kill_nodes(lost_standby, *(original_nodes if random.random() < 0.5 else []))
    dropped_path = recording.directory / "dropped"
    options: dict[str, list[object]] = {
        "unplanned": [],
        "planned": ["--planned"],
        "rewind": ["--planned", "--cut", rewind_epoch, "--dropped-writes", dropped_path],
    }
    report = promote_with_faults(recording, region, *options[kind])
    cluster.kill_nodes(*original_nodes)
    for name in original_nodes:
        del cluster.roles[name]
    cluster.start_nodes(lost_standby)
    cluster.config_path = Path(report["config"])
    final_cut = recording.restore_cut(report["final_epoch"])
    recording.stop_clients()
    recording.check_final_cut(final_cut)
    history = recording.read_history()

    def list_missing(content: Content) -> list[Operation]:
        return [
            item for item in history.list_acknowledged() if not history.is_present(item, content)
        ]

    if kind != "unplanned":
        missing = list_missing(final_cut.content)
        check_condition("sealed_cut_has_every_write", not missing, missing)
    content = final_cut.content
    if kind == "rewind":
        content = recording.restore_cut(rewind_epoch).content
        dropped = list_missing(content)
        unlisted = list_unlisted(dropped, dropped_path)
        check_condition(f"{len(dropped)} dropped_writes_listed", dropped and not unlisted, unlisted)
    successor = start_timeline(cluster, report, content)
    cluster.wait_for_fresh_cut()
    check_dropped_tokens(recording, content)
    recording.check_cuts()
    return successor


def run_scenario(options: Options) -> None:
    directory, duration_s = options.directory, options.duration_s
    topology = SMALL_STANDBYS if options.evicts_layers else "retention_s = 3600\n"
    archive_options = ["--archive", directory / "archive"] * options.evicts_layers
    cluster = Cluster(
        directory, "min_source_hosts = 4\n" + topology, "--failover-hosts", 3, *archive_options
    )
    hosts = [table["name"] for table in cluster.config["host"] if table["region"] == "standby"]
    recording = Recording(cluster)
    recording.start_client("a")
    recording.wait_for_writes("a", 300)
    stopped_host = random.choice(hosts)
    if options.evicts_layers:
        # The lease of a killed follower keeps the standbys full for 60 s, which can cause KB501.
        if random.random() < 0.5:
            log_message(f"kills {stopped_host} before the eviction")
            cluster.kill_nodes(stopped_host)
        outgrow_standbys(recording)
    cluster.kill_nodes(stopped_host)
    inject_random_faults(cluster, duration_s / 3)
    cluster.start_nodes(*hosts)
    check_partial_restores(recording)
    rebuild_source(
        recording,
        "objects-0" if options.evicts_layers else random.choice(cluster.list_nodes("standin")),
    )

    kinds = [
        "unplanned",
        "rewind",
        *random.choices(["unplanned", "planned", "rewind"], k=duration_s // 30),
    ]
    for kind, region in zip(kinds, itertools.cycle(["standby", "primary"])):
        recording = promote_timeline(recording, region, kind)
    recording.restore_cut(cluster.wait_for_fresh_cut())
    recording.stop_clients()
    recording.check_cuts()

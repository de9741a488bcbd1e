# Replicated services in the benchmark

**Problem.** `machine-faults.toml` needs services that survive the loss of a machine, on one machine, and a measure that does not blame the backup for the service's own outage.

## Servers

| Question | Options | Choice |
|---|---|---|
| Who promotes PostgreSQL | The fault itself; Patroni with etcd; a supervisor in the runner | The supervisor. A fault that promotes would hide the detection time, and Patroni adds two dependencies and takes 10 s or more by default |
| Fencing | Kill the old primary; disconnect the replicas first | Disconnect them, then compare their positions. A paused primary cannot be told from a dead one, and acknowledges nothing without a replica |
| A returning server | `pg_rewind`; always a new base backup; try its disk first | Try its disk. The agent then meets old and diverged replicas, as in production. A diverged one reconnects every 50 ms and looks as if it streamed, so only a confirmed position counts |
| S3 | MinIO with three nodes; with four; SeaweedFS | Four. With three, an object written during one fault has no parity for the next. SeaweedFS was not needed |
| MinIO on loopback | Network namespaces; `_MINIO_SERVER_LOCAL` | The variable, which MinIO added for containers whose names do not resolve to a local address. Namespaces need root |
| Power loss | SIGKILL; SIGSTOP until the power returns | SIGSTOP. A killed process resets its connections, which is the easy case |

## Freshness

Subtracting the length of a fault would excuse too much: Kafka stops for its session timeout, and MinIO hardly at all. So an outage comes from the clients' record, and the loss window is evaluated again on a clock that stops during outages.
A service that never returns would then pass; the check of completed writes fails that run.

## What it found in the product

- A paused primary held the agent for `timeout_ms`, and each search waited a round for it. A watcher for each server now aborts the call when a successor appears.
- The agent's backoff doubled up to 1 s, which alone can exceed the 500 ms that a failover may add. For external sources it now grows by 2% with each attempt.
- Each new closure surveyed the replicas again until a marker had passed the fork. A replica that restarted meanwhile would have turned a proven failover into a flag, so the agent keeps the proof.
- The agent verified the marker of every epoch with the server, three round trips for Kafka, although the epochs of one closure share it. A closure of 100 epochs then blocked the source thread, and made the next one longer. It now verifies each closure once.
- On saturated CPUs, agents replaced each other continually, and no cut was saved for 25 s.

## Runs

The later runs are in [real-services-faults.md](real-services-faults.md).

All on a 32-core machine that other builds kept at load averages of 50 to 220, with up to 34% of its CPU time stolen. **None passed, and none measures the product's speed.**
All precede the changes to the backoff and the verification, and the damping of takeovers, whose gains are not measured.

| Load | Agents for each source | Result |
|---|---|---|
| `--scale 0.05` | 1 | The servers reached a sixth of the load, and the backup fell behind before the first fault. Clients that timed out used up `max_connections`, which is now 300. No closure violation in 377 cuts; 32 ages were understated, in the examples by 10 to 25 ms |
| `--scale 0.01` | 1 | The backup fell behind before the first fault; stopped at 45 s |
| 20 payments a second | 3 | No cut from the start of load, while the agents replaced each other; stopped at 80 s |
| 3 payments a second, with 11 writes each | 3 | Every fault applied, every write completed, no violation in 994 cuts and two restores, and no flag. The window reached 11.7 s without the outages and 31.9 s with them; the two PostgreSQL failovers before 30 s cost 1.6 and 3.1 s |

Two later runs at `--scale 0.005` had [the changes for latency](real-services-latency.md), at load averages of 130 and 270. Both missed the freshness limits.

| Load average | Result |
|---|---|
| 130 | Every fault applied, with no lost write, dangling reference or flag in 699 cuts and four restores. The window reached 28 s without the outages. It found the [checker's error at a fork](real-services-checker.md), and [closures that restarted](takeover.md#busy-writers) |
| 270 | No cut from second 15 on. The first primary returned without its older WAL, and was promoted while the backup was 20 s behind, so the database was seeded again. A slot keeps only the WAL that its server has |

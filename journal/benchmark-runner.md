# The benchmark runner

## Finding a cluster's processes

`local down` must never hit a stranger. Pid files need a start time and a boot id to be safe, and miss a node that an operator
restarted by hand. Instead nothing is stored: a node is a process whose command line runs the CLI with this configuration file,
compared by real path.

`bench` must leave nothing behind even after SIGKILL, where no shutdown hook runs. Its children get a parent-death signal. The
kernel sends that when the spawning *thread* ends, so one long-lived thread spawns them all.

Binding port 0 and closing the socket gives ephemeral ports, which an outgoing connection can take while a killed node is down.
Ports come instead in blocks of 32 below the ephemeral range, and the starter listens on a block's first port as its lock.

## Measuring `write_stall`

This is the comparative part. [write-stall.md](write-stall.md) has the direct measurement that was added to it.

The promise is that no write waits on backup for more than 5 ms, and the judge may use only the clients' record.

| Option | Problem |
|---|---|
| Count writes slower than 5 ms | The median write takes 8 to 15 ms under load, from group commit and batching |
| Time the control-block accesses in the stand-in | It trusts the product, counts preemption, and misses a wait that is added anywhere else |
| Compare writes while the backup is behind with the others | In a burst both are caused by the load, so it would blame the backup for it |
| **Compare writes during injected backup faults with the others** | Chosen. The fault is independent of the load, so a difference points to the backup |

For each stream and fault, the writes count if most of them exceed that stream's normal p99 by 5 ms. Comparing a median with a
p99 keeps noise out. The price is sensitivity: a wait that hits a minority of writes passes, and a run without such a fault
checks nothing and says so under `skipped`. `WriteStallCheckTest` shows that it catches both a block and a 6 ms wait.

The first version counted 688 writes in a fault run on two saturated cores. It had two flaws, and that run does not tell how many
writes each accounts for. A killed stand-in's fault ended when its process was started, though writes stayed unanswered for up to
16 s, through later backup faults; now it ends when that backlog is answered. And a fault is not independent of the load when no
core is idle, because a replacement JVM competes with the services; such faults were then listed under `skipped`.

### Review of that change (6a058fd), by someone who did not write it

Verdict: the first check was wrong in both ways, but its replacement was weaker, so it was replaced again.

| Part of the change | Verdict | Now |
|---|---|---|
| A service's fault lasts until its backlog is answered | Right: those writes waited for the service. It would excuse a service whose start waits for the backup, which only a run with both faults at once could show | Kept, with a test that later writes are still compared |
| No check on saturated CPUs | Weaker. A write that blocked for the whole fault passed; a service that spins while it waits would have turned the check off itself; and the dropped fault's writes joined the normal ones, where they raised the p99 for the other faults | The fault is compared with a limit of 250 ms, and `skipped` names that limit |
| The system test ignores every `write_stall` entry of `skipped` | Weaker: on two cores its count of 0 could not fail | That test accepts them only on saturated CPUs, where its killed service outlasts the other faults. Two new tests need the check everywhere: one must compare writes and count none; the other stops the stand-ins while the link is down and must count stalls |
| The test's pause of a host grew from 2 s to 2.8 s, with the same lower bounds | Weaker, and the commit gave no reason | 2 s again. On overloaded cores that gave a window of 440 ms, probably because a fault that was applied late still ended at `at_s + for_s`. `for_s` now counts from the application |

A wait of 5 to 250 ms on saturated CPUs is still not attributed. A machine with idle cores checks it. The check also misses
what is shorter than the normal p99: on two cores of a machine at load 60, an injected stall of 4 s was not counted, so the test
stalls for 10 s under less load.

## Clients as fault targets

A process for each targeted client would need every operation and its record proxied to the runner, whose history is the judge.
A server can observe only three things of a client: silence, closed connections, and a new session with an empty token. All three are
produced inside the runner instead. What this cannot show is a paused client's full socket buffers.

## Checking across a break

A rolled-back service reuses positions and offsets, and cuts after the break rightly lack acknowledged writes. Skipping those cuts
would leave reseeding unchecked. The checker instead moves later positions above the earlier ones and hides the acknowledgements of
the lost time, so that everything else is still required. Three false alarms had to be removed, all found by one run of every
operation with three breaks: a reused offset made an old cut seem to reach a later message (446 holes), an unacknowledged write can
be lost too (one shrinking cut), and a read that missed a lost row was blamed on a later delete.

## Requirements do not decide the default exit code

The interface promises exit code 1 for a violation or a missed `brief` window. A recovery time of 1 s is a property of the machine
as well, and at a load average of 100 it was missed by runs without any defect. So requirements are always reported, and `--strict`
makes them binding. Those that are safety properties (no cut with two standbys down, one content for each epoch) are violations.

## No separate warm-up

A warm-up load would put foreign records into every cut and shift the consumers' offsets and the link's byte counts. At the peak,
the worst window of each second was 234, 249, 208, 205 and 196 ms in the first five seconds, and 179 to 212 ms afterwards, so
leaving out 5 s is enough.

## Restores during load

The checker needs the final history, but a restore at the peak is several gigabytes. Each restore is read back at once into the
ids of its writes and then deleted, and those ids are checked after the load.

## Agents and their spares

An agent's spare kills it when it is paused, which looks like a crash. The runner acts as the supervisor for exactly that case,
an agent process that died from a SIGKILL which the runner did not send. Any other exit fails the run.

## Failovers on a fixed schedule

The failover workloads first had fixed times, 2 s after each restart. On a busy machine a coordinator needed up to 8 s to start, so the
next faults hit the others before it had rejoined: 105 faults gave 6 changes of leader and windows of up to 57 s. That measured double
failures, not failovers. Making every leader fault wait would have softened other people's schedules, so waiting is a key of the fault,
`after_rejoin`. With it, 32 of one file's 35 faults fitted into the run, with a worst window of 715 ms (a tenth of the peak, load
average above 60).

## One session for the whole run

After the load generator had become cheaper, it still fell behind the peak on a busy machine: 154 of 176 MB/s, with a median write
latency of 372 ms, while none of its threads used over a quarter of a core. The first guess was the disk. With the stand-ins on tmpfs,
twice the peak reached the same 157 MB/s as on disk, which ruled that out.

The cause was `setsid`. Linux's autogroup scheduling divides the CPU equally among sessions, so the runner's 16 busy threads, the
observer among them, together had the weight of one idle spare. The nodes now stay in the runner's session and ignore SIGINT and SIGHUP
instead. The next run reached 176 MB/s at a median of 16.5 ms. One run each, at load averages of 70 and 90.

Lowering the priority of the generator or the stand-ins would shorten the loss window after a fault, by slowing the surge that the
backup has to follow. It was not done, because the figure would then describe the runner.

## Twice the peak

`--scale 2` does not fit the test machine's disk. The peak writes 700 to 760 MB/s (logs, flushes and three standbys), and the device
delivers about 1,350. A 20 s run beside other jobs wrote 1,100 MB/s at 97% utilization and reached 299 of 352 MB/s of payload, with a
loss window that grew to 4.8 s. Storing objects only once would save 160 MB/s, which is not enough.

## What unusual workloads exposed

`mixed-traffic.toml` and `overlapping-faults.toml` were written after a reading of the format against the code. The reading found these:

| Case | Was | Is |
|---|---|---|
| Two overlapping `set_link` faults | The second undo restored the first fault's values for good | The settings follow from the active faults |
| `previous` during `pause_repeatedly` | The latest random draw | The preceding fault's target |
| A restore while standbys restart | Skipped, or a false `durability` violation | Waits for them |
| Two standbys destroyed | A false `ordering` violation for the cuts of the last second | Those cuts need not be listed |
| `rolling_restart` of 40 shards | Went on for minutes after the load | Ends with it |
| `hottest` after `reshuffle_at_s` | The busiest since the start | The busiest of the last 2 s |
| A full disk, or a large object replaced during its download | The retried refusal failed the run | Only retried |
| Freshness while idle | From the announcement less 40 ms, however late that was | From the observed end of the epoch |
| `[initial]` on a narrow link | Could exceed the 3 minutes of the start | The cap applies from time zero |
| A rollback to just after a wipe | Left empty directories, which the node refused | Leaves no directory |

# Figures that the manual had

Current figures are in docs/design/performance.md. These are of earlier builds.

## Restore and follow

**Restore does not reach 80% of the speed of a copy.** It restores 20 GB of rows at 1.6 GB/s, which is half of it. Small cuts
take longer for each byte, because the JVM starts cold.

The figures were measured for release 1.0.0, on a 32-vCPU AMD EPYC VM with one disk, two standbys on loopback, TLS and a cold page cache. They
include the JVM's start and a final sync. Each restore alternates with two copies of one standby's directory, in which rows
are compressed to half: `cp -r`, and eight `dd` processes with direct I/O.

```sh
scripts/benchmark-restore rows 20 /tmp/restore-benchmark    # or: objects, payments; any number of gigabytes
```

| Data | Runs | Restore | `cp -r` | `dd` | Speed relative to `cp` | Peak memory |
|---|---|---|---|---|---|---|
| 2 GB of 300-byte rows | 3 | 3.1 to 3.3 s | 0.6 to 0.7 s | 0.5 to 0.8 s | 17 to 23% | 2.6 GB |
| 20 GB of rows | 3 | 11.9 to 12.4 s | 5.8 to 6.2 s | 7.8 to 8.4 s | 48 to 50% | 3.0 GB |
| 2 GB of objects of 2 to 128 MB | 3 | 2.6 to 3.0 s | 1.1 to 1.2 s | 1.1 to 1.3 s | 38 to 43% | 0.9 GB |
| 20 GB of objects, while the disk ran at half speed or less | 1 | 24.9 s | 57.0 s | 23.8 s | Not meaningful; 96% of `dd` | 1.0 GB |

At most eight sources are restored at a time, so memory depends on the cores and sources, not on the data.

A restored store has up to about 150 sorted runs. Its service accepts writes at once, and compacts them in the background.
A source with more than about 7 GB of records also compacts during the restore, which is slower than the table shows.

With 100,000 cuts of one record for each service, `restore` takes 3.9 s and `dump` 3.1 s (`scripts/benchmark-commands 100000 DIR`;
one run, on tmpfs, on a busy machine and without the start-up cache).

`scripts/benchmark-follow SECONDS DIR` follows the peak of 424,000 writes and 176 MB a second, with the whole cluster
on the same VM. It then kills the primary region and the follower, promotes, and compares the `dump` of every source
with that of a cold restore of the same cut. They were equal in every run.

| Data | Runs | Slowest cut of each second: median; max | Follower's CPU time | Peak memory | `promote`, with starting the services | Cold restore, without the JVM's start |
|---|---|---|---|---|---|---|
| 2 GB (13 s) | 2 | 61 and 77 ms; 443 ms | 37 and 43 s | 1.2 GB | 2.9 and 2.6 s | 2.8 and 2.3 s |
| 20 GB (115 s) | 1 | 296 ms; 895 ms | 273 s | 1.9 GB | 3.4 s | 17.7 s |

This release's `promote` takes longer, because it also verifies the copy, which reads all data once. This workload has no transfers. A promotion scans the deletion markers of finished transactions that RocksDB has not
yet compacted, so many transfers make it slower.

## Failover onto hosts

`scripts/benchmark-failover 10 SCALE DIR` installs nine hosts in network namespaces, and loses the primary region and one standby after 10 s of load. These are single runs,
on a 32-core machine that other work kept at a load average of 230 to 270. The journal has the phases.

| `SCALE` | Warm copies | Until `promote` returns | The first saved cut, further |
|---|---|---|---|
| 0.1 | 112 MB | 4.7 s | 4.1 s |
| 1, the peak | 975 MB | 4.4 s | 9.3 s, which grows with the data |

## The archive

These are seconds with the metadata of 35 days at the peak, 30 million cuts and 360 TB, in a directory, and 20,000 cuts on the standbys. They are from `scripts/benchmark-commands 20000 DIR archive`:
four runs with raised priority on a busy 32-core machine. The commands had a heap of 256 MB.

| Command | Seconds |
|---|---|
| Restart of three standbys, until they answer | 1.8 to 2.2 |
| `status`; `cuts list` | 0.8 to 1.0 |
| `cuts list` of archived cuts | 1.4 to 2.5 |
| `restore --dry-run` of an archived cut, with `--cut`; with `--time` | 1.8 to 2.2; 2.2 to 2.7 |

That index has 16 MB, and each round writes it twice. Its limit is 256 MB, which a state that grows at the peak would reach in under two years.

The peak needs about 120 MB/s. On the same machine and without load, the archiver copied 966 MB of it to a directory at 63 MB/s in a cold JVM and then 281 MB/s, and to a local MinIO at 167 and 180 MB/s.
It runs three uploads at a time, and has not been measured with a distant store.

## The stand-ins

Measured before release 1.0.0, on a 32-core virtual machine that other jobs kept busy, so CPU and latency are upper bounds. Seven servers
(2 database, 3 queue, 2 objects) served eight clients in one JVM. The first four rows are from 20 s of
`./crosscut bench --workload workloads/peak.toml`, and the others from the command below.

| Measure | Result |
|---|---|
| Throughput | As offered: 120,000 rows, 300,000 messages and 4,000 objects a second |
| Write latency | p50 17 ms, p99 70 ms, maximum 215 ms |
| CPU | Servers 3.8 cores; clients with payload generation and recording 3.2 |
| Memory | At most 387 MB a server |
| Disk writes | 2.0 times the log's bytes; RocksDB's share uses direct I/O |
| Upload of 5 GB, then its verified download | 16.0 s and 5.1 s; server 400 MB, client 248 MB with a 192 MB heap |
| Snapshot of one server after 25 s | Opens in about 10 ms, or 0.3 s the first time. Rows read at 400 MB/s, messages at 280, objects at 155 |
| Idle server | 110 MB, under 1% of a core |

```sh
mvn -q -pl connectors/standin -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
java --enable-native-access=ALL-UNNAMED -Xms1g -Xmx1g -XX:+AlwaysPreTouch -XX:+UseParallelGC \
  -cp "connectors/standin/target/classes:connectors/standin/target/test-classes:$(cat connectors/standin/target/classpath)" \
  io.crosscut.standin.StandinBenchmark /tmp/standin-benchmark peak 36    # or: snapshot 25, or: upload 5000000000
```

## Monitoring

Cores used by the monitoring threads of one process in a build before 1.0.0, read from `/proc/PID/task/*/schedstat`. The cluster was started
by `local up` with 1,120 streams and 30 standbys, without load and with `-XX:TieredStopAtLevel=1`, on one shared
32-core virtual machine.

| Process | Not scraped | Scraped every 15 s | Scraped every 3 s, with its dashboard open |
|---|---|---|---|
| Standby of group 1 | 0.003 | 0.021 | 0.041 |
| Any other | 0.001 | 0.001 | Not measured |

The first scrape of a process takes about 0.2 s of CPU. A standby that is asked for the cluster's status connects to
every standby, and disconnects after two to three minutes without a request.

## Memory of the demo and the benchmark

`bench`, `demo` and `load` aim at a heap of 256 MB for each core, up to 2 GB, and can grow it to half of the machine's
memory. The cluster comes on top of that, and so does the record of every write, which grows with
`--scale` and the duration. These are the greatest sums of the resident memory of all processes, from one run each of a build before 1.0.0:

| Command | Cores | Memory |
|---|---|---|
| `demo` | 2 | 2.2 GB |
| `bench --workload workloads/peak.toml --scale 0.05` | 6 | 7.1 GB |

On more than two cores, each standby takes its heap of 640 MB at the start, so a further replica group needs over 2 GB.

## Preserving Kafka's offsets

Preserving offsets takes time for each offset without a record. One partition on one broker, on a busy 32-core machine, timed around the loader's calls:

| Unused offsets | Filled with | Rate |
|---|---|---|
| Before the log's start | Empty records, which are then deleted | 16 to 18 million a second |
| Of compacted and aborted records, and of control records | Abort records of 78 bytes, which no consumer receives | 79,000 to 143,000 a second, in at most 840 to 1,650 separate runs |

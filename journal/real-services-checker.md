# Checking every cut of real servers

## Problem

The benchmark checks each announced cut, and derives the loss window, by comparing each write's position with the cut's markers. A stand-in returns
that position with its reply. Only Kafka does so too. PostgreSQL does not tell a client where its commit record is, and a bucket has no log.
Restores alone cannot replace this check: one takes 13 to 18 s on a busy machine, and a run has ten cuts a second.

## Options

None of the rejected options was built, so they have no numbers.

| Option | Verdict |
|---|---|
| Treat the position after the commit as exact | Wrong. Another client can read the row, and report a lower position, before the writer has read its own. A closed cut would look open |
| Find each commit with `pg_walinspect` after the run | The loss of the region destroys the WAL, and a failover splits it |
| Parse the shipped WAL | The checker would share the connector's parser |
| **Two bounds for each row** | Chosen. The lower one is read while the row is locked, so it also orders the writes of a key. A predecessor is judged by its lower bound and a dependent by its upper one, so no closed cut is reported. It misses an open cut whose marker is within one commit's latency, and overstates the loss window by as much |
| An object's position is its journal offset | Wrong. Most objects enter a cut through a dependency, before their journal entry |
| **An object's position is its node in the marker topic** | Chosen. The runner copies the topic while it runs. This trusts the connector's statement, as the markers of stand-ins do, so each restore is compared with it, and the order of a key's versions with the clients' clock |

Group offsets became streams of their own, because Kafka stores them outside their partition.

## Retries

A commit whose reply is lost must not be applied twice, or another client's later value would be overwritten. `pg_xact_status` cannot decide that after a failover,
which reuses transaction ids. Each writing thread therefore updates one row with its sequence number, in the same transaction. The run without backup pays for it too.

## Class path

The broker's jars are in `lib/kafka-broker`, which is on no node's class path; those that the product also has are hard links. The drivers and launchers are a module of their own,
so `testing/bench` and its dependents still build without them.

## What it found

With the leader's extension rounds removed, a run of 12 s at 100 payments a second had 1,225 closure violations, in announced cuts and in restored content.

The same load on the unchanged code had no closure violation. But on a machine whose agents got a tenth of a core, 45 polled ages were below the loss window; the three examples by 70 to 371 ms. The run did not record which writes
caused that. Two kinds are late by design: an object until its journal entry is acknowledged, and an offset commit by one closure. The age check now leaves those out, and the report says so.

With replicas, two further causes of understated ages appeared, both in the check:

- The run of `machine-faults.toml` with 32 of them, by 10 to 25 ms, preceded that exclusion, so it still counted objects. Its record is gone, so this is an inference.
- A later run had two, by 489 and 1,338 ms, in a cut just after a PostgreSQL failover. The position that a client reads after its commit can include WAL that the failover then discards, so the row counted as missing until the new
  timeline had grown that far. An upper bound is now limited to the fork, which the server's history file states. If the failover has lost the row, the restores contradict that bound.

## The resulting operations

Each client process has its own `DependencyContext`, and all share the drivers: 32 database connections, one producer, and 32 S3 requests at a time.
A killed client loses its token and its replies. An operation is repeated until a server answers. With `--no-backup`, the drivers run without their wrappers.

| Workload | On the servers |
|---|---|
| A shard | A value of the column `shard` in the table `record`. All shards are on one server |
| `db.put`, `db.delete`, `db.transfer` | One transaction each, which also updates a row of the table `writer`, so that a retry applies nothing twice |
| An object partition | A key prefix in the bucket `objects` |
| An object that is paced, abandoned or above the stand-ins' value limit | A multipart upload |
| `consume`, `queue.commit_offset` | A consumer for each assigned partition, and commits outside transactions |

### Checks

A restore loads a second broker and MinIO, starts PostgreSQL on the restored directory, and reads everything back through clients without wrappers. It is judged from that content.
Every announced cut is also checked from its markers, which the restores must match:

| Write | It is in a cut |
|---|---|
| A message; an offset commit | If the marker's end offset is above the message's; if its group offset is at least the committed one |
| A row | If the marker has reached the WAL position read after the commit, and not if it is below the one read before. A marker between the two causes no violation, and the row counts as missing for the loss window. A failover limits the later position to its fork |
| An object | If the cut's path in the marker topic has its version, or a newer one of its key |

The loss window counts every write. `age_understated` omits objects, because the age promises less for them.
`skipped` lists that, the direct `write_stall` check, `min_source_hosts` above 3, `queue_retention_s` and `backlog_limit_bytes`. `cpu_cores` and `peak_rss_bytes` have an entry for each source's servers.

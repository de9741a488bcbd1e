# The time of a failover

**Problem.** The target is 3 s from `promote` until every service takes writes, with a standby lost too, and 5 s more until the first cut, at any data size.
One earlier run of `scripts/benchmark-failover 10 0.1 DIR` on a loaded machine took 9.7 and 8.3 s.

## Method

That script, on one 32-core machine that other work kept at the load averages below, with a steal under 0.3%. The command and the hosts had a high CPU priority. The promoted nodes did not,
because each starts a session of its own. The lost hosts are now disconnected before they are killed, so they send no reset. The phases are from temporary log lines. Each column is one run.

| Phase, in seconds | Before | Prestarted | Prestarted | Both changes |
|---|---|---|---|---|
| Warm copies | 112 MB | 112 MB | 973 MB | 974 MB |
| Load average | 70 | 77 | 84 | 170 |
| The command's JVM and its exit | 0.6 | 0.6 | 0.6 | 0.7 |
| Configuration, TLS, first read of the catalog | 0.45 | 0.37 | 0.43 | 0.40 |
| Checks of the history | 0.58 | 0.28 | 0.57 | 0.13 |
| The hosts check the placement, and apply the newest cut | 0.62 | 0.54 | 0.64 | 0.59 |
| Fence and commit | 0.19 | 0.19 | 0.23 | 0.10 |
| Final cut, decisions, final placement | 0.26 | 0.31 | 0.31 | 0.24 |
| Resolution, flush, rename, activation | 0.27 | 0.34 | 0.33 | 0.26 |
| Start of the services, on the last host | 1.20 | 0.53 | 0.65 | 1.59 |
| **`promote`** | **4.2** | **3.1** | **3.8** | **4.0** |
| **The first cut, further** | **4.0** | **2.2** | **4.9** | **7.2** |

The protocol needs about ten round trips and as many syncs inside one region, so its limit is under 0.1 s. Nearly all the rest is cold Java code, and waiting for a CPU.

## Changes

| Change | Gain alone |
|---|---|
| Each host keeps an idle JVM for each of its nodes, which has read a configuration and loaded its native library | 0.7 s until the first write, and 1.8 s more until the first cut |
| A reader no longer waits 50 ms in each read for a standby without a connection, and asks that one last, which saves its timeout of 300 ms | 0.3 to 0.6 s in the checks, the fence and the commit |

| Option for the JVMs | Verdict |
|---|---|
| Start them when `promote` prepares the hosts | Only about a second precedes their use, and they would compete with the last cut for the CPU |
| Run the services in the host's process | A crash of one would end all, and the host could not be restarted under them |
| **Idle processes with their final command line, which wait for a byte on a pipe** | Chosen. They end with the host's process, and after their release a restarted host finds them like any node |

Releasing the agents and coordinators together with the services was a mistake: in the last column, they compete for the CPU. They now follow once the services answer.
Its gain is not measured: the two runs with it had load averages of 233 and 272, and took 4.7 and 4.4 s, with the first cut 4.1 and 9.3 s later. In the second, the services
still needed 1.7 s to open. No run had an idle machine, and none met both targets.

## What is in the way

- **The first cut grows with the data,** because each promoted source is seeded again. To avoid that, a generation must name the promoted cut as its base, followed by the records that resolved its transactions.
  Rule 9's held cuts, expiry, compaction, repair, the archive and restore plans all assume that a generation starts with its own snapshot, so each would have to follow that reference across timelines.
  The same reference would let a failback send only the changes. It is not built.
- A second of each promotion is the command's own JVM and its first TLS handshakes.

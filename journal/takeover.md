# Takeover between the agents of an external source

## Problem

The election assumed that the journal and the log share a disk, so an agent on another host looked like a clone, and one without a journal reseeded. A lost agent host stopped every cut.
Rule 29 allows it 500 ms, at a round trip of 80 ms.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Configuration | One name on several hosts; a list of names in the topology; a suffix | `BASE.SUFFIX`. One name gives status and the tools nothing to address. A list needs `topology apply`, or a current file on every standby. With a suffix, the certificate says it all |
| Who elects | The leader, who is near; the standbys | The standbys. Only they notice a writer that is cut off from them, and their votes name every marker that may have been shipped. Choosing the proposer locally would save about 60 ms, and would void the records that a writer ships before its marker |
| Where a successor gets markers | From a standby's manifest; from the coordinators | The coordinators. Every agent journals every marker, so a takeover fetches nothing. A manifest alone is no start either: the markers after it exist only in the Raft state |
| A journal at all | In memory; on disk | On disk, as a cache. A day without the link is 2.6 GB of Kafka markers at 3 KB each, and the Raft state keeps 8 MiB |
| The election | A policy under `WriterVoting`; a class of its own | `TakeoverElection`. The old cycle compares every competitor's tail on the source thread whenever a vote changes, which is a server call here. With terms, a witness simply votes for the highest rank, so nobody has to release a split vote |
| A silent writer | A shorter timeout at the standbys; time in which only a competitor is heard | The second. A pause of the link or of the standby then expires nothing |
| A slow writer | Its own health; the leader's wait and the standbys' lag, as a candidate sees them | Both. At 10% of a CPU each round still ends within the timeout, so the writer reports its late timers |

A stall can also be the server's or the link's. A takeover then helps nothing and discards a partly sent delta, so each one doubles the timeouts. A candidate also challenges only if it has itself read the source since the stall began.

## What could go wrong, and what prevents it

- **Two markers for one epoch.** After the loss of the Raft log, a writer that is behind its predecessor would close shipped epochs again. Its request names the newest marker in its votes.
- **A candidate that is ahead.** It may be the only one with the last markers of the lost log, which the others then close differently. Each marker therefore names its predecessor's closure, and a new
  writer ships only after a commit of its own, as a Raft leader does. That commit runs while the resume point crosses the link, so it costs nothing.
- **A takeover during a seeding** repeats it, because the snapshot is local. Candidates wait 5 s then, and never challenge a seeding that has no error.

## Measurements

`ExternalSimulationTest` applies each fault for 3 s at a round trip of 80 ms, and prints the greatest loss window, which is 190 to 240 ms without a fault. The times are simulated, and omit
cold connections and a cold JVM. These are the added milliseconds, of three seeds before the damping described below and one after it:

| Fault | Before | After |
|---|---|---|
| Kill | 54 to 152 | 129 |
| Power loss, with an intact, empty or old disk | 155 to 277 | 276 to 301 |
| Pause | 203 to 277 | 322 |
| Cut off from the standbys | 179 to 252 | 328 |
| Cut off from the coordinators, or from the server | 303 to 402 | 301 and 354 |
| 500 ms of delay; 10 KB/s | 203 to 378 | 277 and 331 |
| 10% of a CPU | 378 to 478 | 456 |

The takeover time on real servers is not measured. On a host with four times more runnable threads than cores, `ThreeServiceTest` still had about one takeover for each source in 20 s, without a seeding or a gap.

## What failed

- A new cluster never started. Standbys get a topology only from a writer, and the first version became the writer only after their acknowledgements, which need the topology.
- The leader started a source's wait again when it saw the reply, before the closure had read it. A healthy source then looked slow, was replaced, and in the end counted as absent for ever.
- On real processes at a load average of 200, three agents went through 13 terms in 25 s without a fault. Each was starved in turn, two challenged at once, and each new writer was judged while its
  connections were cold. The timeout now also follows the delays that a candidate has seen end by themselves, a new writer gets four timeouts, and only the best candidate challenges.
- That damping first raised three faults to 660 to 1,200 ms. It took the wait for the initial seeding for a normal delay, and a starved writer's own slow rounds for noise of the candidate's host.
- Claims were sent on every fourth timer. A starved process runs one timer in each period, so it reported its starvation 400 ms late.

## Busy writers

KB366: with replicas at 200 payments a second, there were 15 to 18 takeovers in 45 s without a fault, and no cut for up to 22 s. A delay was blamed on the writer's host whatever its cause.
The successor had cold code and caches, and the whole backlog, so it was replaced in turn.

| Option | Verdict |
|---|---|
| Longer timeouts | They cost every real fault as much, and a backlog has no bound |
| Connectors report each reply of their server | Exact for a silent partition, but new API in three connectors, and a cold JVM has no replies either |
| A flag in the writer's claims | It is up to 180 ms old, and the timeout is 150 ms |
| **The writer tells the leader that its source thread is busy** | Chosen. The report takes the path of the closure, so a writer that is cut off from the leader is replaced as before |

A candidate also excuses the time in which its own reads of the server fail or are slow, and as long again afterwards. Before, it challenged at the instant at which a service recovered.
The same load then had 3 takeovers; at load averages of 130 and more, runs with faults still had 15 or more. The price: a call that hangs, as to a server that is silent for the writer alone, counts as work for one second plus the age of the backlog.

On a host with slow standbys, the writer's votes lapsed whenever two acknowledgements were 200 ms apart. Each return sent a new join, which restarted the closure: 15 times in 7 s. It now joins again only if the leader lacks something.

## Delays that a successor would meet too

| Delay | What happened | Now |
|---|---|---|
| A backlog on the link | After a service's outage, candidates of all three sources replaced their writers, twice each, and discarded the partly sent deltas. A PostgreSQL failover cost 4.4 s beyond its outage | A marker that covers `n` more epochs excuses the lag for `n` epochs, and at most 10 s |
| Slow standbys (KB366) | With syncs of 400 ms, the simulation had 5 or 6 takeovers in 6 s; with 250 ms, 3 | The lag does not count while two standbys report over 75 ms for forwarding and writing. No takeover in 4 s, for six seeds with 100 to 1,500 ms |
| A slow server | With a broker at 10% of a CPU, its host's writer kept the window at 880 to 1,090 ms, and a takeover raised it to 2,130 | The timeout is at least 12 times the candidate's own read of the source. A starved writer is then replaced only after 5 s |

The last rule has a price: a starved S3 writer beside a slow MinIO node kept the window at 1,250 ms for 4 s, against 560 with a healthy writer. A takeover was estimated at 1,100.

A candidate also counted its source as unreachable until one second after its last error. When a primary and its writer failed together, nobody took over in that second. One successful read now suffices.

KB410: two agents can both start as the writer. The loser kept retrying its PostgreSQL snapshot, and on a shared host each deleted the other's spool, so the first seeding never ended. A replaced writer now ends those retries.

## The resulting timeouts

| The writer | A candidate takes over after |
|---|---|
| Is killed | Its connections have closed |
| Is paused, has lost power, or is cut off from the standbys | 150 ms in which two standbys hear only the candidate |
| Is cut off from the coordinators, or its calls fail | 150 ms in which the leader gets no reply |
| Hangs in a call, as to a server that is silent only for it | A further second, plus the age of its backlog |
| Ships too slowly | Its backlog has grown by 300 ms and a round trip |
| Is short of CPU time | It has been unable to run for half of the last 200 ms or so |

A delay does not count while the writer is busy reading its server, or while that server is slow for the candidate too, and as long again afterwards, up to 10 s.
The cause may still be the server or the link, so each takeover doubles these timeouts, and 5 s of normal progress halve them. On busy hosts they are also twice the longest recent delay.
A writer that sends nothing loses its votes after 2 s in any case.
A former writer that returns is a candidate. While the link is down, a candidate replaces a lost writer after 2.5 s, so that markers continue.

An agent's directory is only a cache: it can be empty or old, also on all hosts at once. The source is seeded again in these cases only:

- The writer is lost during a seeding, before the generation's first marker. The others wait 5 s for it.
- No agent has a marker that the standbys still need. The coordinators keep 8 MiB of those, so this takes a long outage of the link or the loss of all their disks.
- The server has discarded log that the standbys lack, as after the loss of a replication slot or past a topic's retention.

# KB211: the cost of dependencies grows with the sources that each client uses

**Found** by `ScaleTest`, after the [fix of KB11](kb11-write-dependencies.md) caused it. Its clients use every source, and three times the sources give a standby twice the bytes.
It was filed as a cost. The first run on separate machines since 1.0.0 showed that it stopped the backup: [45 sources and 27 standbys](where-the-time-goes.md) stored
every delta on time, and saved one cut in 5 s.

## Causes

| Where | Cause | Size with 80 clients and 45 sources |
|---|---|---|
| Standby | Each request read and decoded several manifests, with all their dependencies, on one thread | 1,350 requests a second for each node |
| Service | It skipped a proof that it had logged, but compared the MAC too. Since [KB340](connection-id-mac.md) that differs for each connection, so it skipped none | A manifest had up to 3,600 entries |
| Service | Each proof took three SHA-256 digests, one of them for the source's name | About 700,000 proofs a second for each service, computed |
| Client | Each write listed, sorted and hashed all proofs of the process | Up to 180 proofs |
| Client | An imported proof was implied only by the current reply proof, so each client passed on those of the three others on its host | Four times the proofs; tokens exceeded 128 and made writes untracked |

The profile of the first run was lost, so these come from reading. Later profiles confirmed the decoding of manifests and the service's sets.

## Changes

1. `DeltaSummaries` keeps decoded commit indexes, by log position.
2. A service keeps each source's authenticator, and the connection's MAC fits one block.
3. A client lists only the proofs after a version. `KnownProof` remembers the last 32 states of a connection, which imply an import with the same position and fingerprint.
4. Proofs of one state count as equal whatever their MAC. In a delta, a connection that reaches a listed state needs no entry (`DeltaDependencies`).

Connections are still never merged by position alone, because a snapshot with memory forks within a run. Only equal fingerprints join them.

| Build | Load offered | Loss window p50 / p99, s | From the last delta stored until saved, median | Standbys' cores |
|---|---|---|---|---|
| 192a2cdb | Ten times the peak | 31.9 / 60.7 | No cut of the measured time was saved | 53.7 |
| 192a2cdb | Three times | 28.3 / 53.5 | 39.6 s | 50.0 |
| With 1 to 3 | Ten times | 10.7 / 20.7 | 0.54 s | 40.1 |
| With 1 to 3 | Five times | 3.7 / 6.5 | 1.38 s | 37.5 |
| 2bd5c286, with all | Ten times | 5.3 / 7.7 | 0.33 s | 28.5 |
| 2bd5c286, with all | Five times | 0.45 / 1.9 | 0.07 s | 25.5 |

Each row is one run, and each pair had other machines. The later builds also have other changes (compression, wake-ups, the send path), so **no gain is isolated**; the
fourth column is the one that these changes explain.

## What remains

Every change of a client's proofs still goes to every source that it writes to: clients times sources squared. At five times the peak, a queue host received 41 MB/s for about 15 of payload, and
dependencies were about half of its commit thread's samples. The services then complete only 71% of the offered writes.

Not built:

- **Replacing proofs by that of an acknowledged write which has carried them.** A busy process writes to each source more often than a commit takes, so it saves nothing.
- **A proof that names its predecessor.** A service could then link the proofs of all connections and keep one for each source. It changes the token.
- **A compact frame:** about 18 bytes for a proof instead of 60, with an index for the source and differences for the rest.
- **One request for each pair of nodes and cut,** answered when the cut is stored. Today there is one for each source, and the oldest is repeated from every 10 ms.
- **Decoding a manifest once.** A standby decodes it up to six times, which is 16% of its samples.

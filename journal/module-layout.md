# The module layout

## The problem

There were 22 flat modules. A reader could not tell the product from its test rig (`testkit`, `workload`, `link`), `core` had 14,000
lines and four jobs, `catalog` was the admin client and not the catalog, and the wait endpoint, which runs in a standby, was in `audit`.
A connector had to depend on `core`, and with it on Netty, BoringSSL and Bouncy Castle.

## Where to split `core`

An import graph of its 17 packages showed two cycles that decide the split. `Connection.send` takes the sealed `Message`, whose variants
need the topology and frames. `DataDirectory` and `PeerIdentity` need `Role` from the configuration, which reads files through `Disk`.

| Option | Why not, or why |
|---|---|
| The API at the bottom, with no dependency | A source yields mutations that are already encoded, so `ByteReader`, `ByteWriter`, `Hashes` and `CorruptDataException` would be in it, and every log and file would depend on the connector API |
| `protocol` at the bottom, `platform` above it with Netty | The API needs `Disk` for the simulation, so it would get Netty again |
| A generic `Connection<M>` | It touches every handler, and there is only one protocol |
| **`platform` at the bottom, without Netty; the API above it; `protocol` with the transport above both** | Chosen. `Message` becomes a plain interface in `platform`, and `ProtocolMessage` is its sealed subtype. The cost is a cast where a message is encoded |

`connectors/standin-client` is not in the design's tree. It stays a module because it is a published artifact for Java 17.
`supervisor` joined the admin client, since `promote`, `drill` and `local` all use it.

## How it was moved

One script mapped each class to its new package and module, rewrote qualified names, added the imports that classes of a split package
now needed, and rewrote the paths in the 47 mutants. Six declarations had to become public. Stored tags and CBOR names used simple class
names, so no byte changed, and `StoredBackupTest` passed unchanged. A second script then renamed 122 identifiers, none of them stored.
Doing both before any other edit cost 15 minutes of waiting, and saved every other change a rebase across 1,162 files.

## Cost of the whole restructuring

This covers the layout, [schemas](schemas.md), the [connector API](connector-api.md), the runner and the correctness fixes of the same day together; none was
timed alone. Each row is three alternating runs of `./crosscut bench --workload workloads/peak.toml` on a 32-core VM, with 127b7089 as "before".
Cores are those of agents, coordinators and standbys.

| Load, after | p99 window before, ms | After | Cores before | After |
|---|---|---|---|---|
| `--scale 0.5`, 7a05471e | 153.1, 153.3, 152.6 | 152.7, 152.7, 152.1 | 2.91, 2.97, 2.89 | 2.96, 2.95, 2.86 |
| Peak on tmpfs, be1ad696 | 333.2, 155.7, 150.2 | 152.8, 151.9, 150.3 | 6.96, 5.01, 4.60 | 5.25, 5.29, 4.84 |
| Peak on the disk, 623c12cc | 160, 843, 4,083 | 3,476, 3,064, 3,443 | 4.79, 4.72, 4.24 | 5.28, 5.57, 5.43 |

The third row is no comparison of windows. Five of its six runs failed, on both commits, with a p99 *write* latency of 193 to 386 ms, as when
[the disk slows](burst-page-cache.md); the disk itself was not measured. The new code was in all three slow runs of its own, so repeat it on a steady disk.

At the full peak the backup takes about 5% more CPU in the two quiet pairs on tmpfs, and the stand-ins 10 to 12% more. The load generator rose by 7 to 9% too.
That is not profiled. Candidates are the checksum in each reply, the rig's class loader, and a changed sampling interval.

Main Java grew from 86,642 to about 96,400 lines, where fewer was the aim. The rig took 4,800 of them (the runner on separate hosts, which replaced 1,200 lines
of Python, and the verdict), and the product 5,000. A scan of the bytecode found three dead methods and no dead class, and a clone search almost nothing, so
the next reduction has to come from replacing mechanisms, starting with the send path.

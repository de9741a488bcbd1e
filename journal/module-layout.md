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

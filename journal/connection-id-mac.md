# The MAC covers the connection id (KB340)

## Problem

Of two proofs with one connection id, a context and a service keep the later. The MAC omitted that id. A snapshot with memory keeps its run id, so the holder of a token from after it
could copy the id of a lost write's proof into it. The importer then dropped the lost write's proof, its next write counted as checked, and a wait confirmed its token.

## Options

| Option | Verdict |
|---|---|
| An import never replaces an import | Not built. A relay without a service client, or a scope that imports a batch of messages, would exceed the token's size and become incomplete. The service's `DependencySet` merges by the same id |
| Replace only within one epoch | Not built. A restored service starts in the snapshot's epoch |
| The exporter signs each proof, and the id is the hash of its public key | Not built. 96 more bytes for each proof |
| XOR the MAC with a pad for each connection | Not built. One proof on two connections reveals the difference of their pads |
| **The client names its id in the handshake, and the service hashes it into the MAC** | Chosen. One more SHA-256 of 64 bytes for each connection and group commit; no stored format changes |

The client still chooses the id, because a restored server would repeat its own.

## The MAC alone was not enough

The client cannot verify it, so the edited proof still replaces the other. Three places had to refuse it:

- A write that carries it is untracked. That held already.
- The client's periodic check would have replaced it by a valid proof, because the log contains its position. The service now confirms no proof with a wrong MAC.
- A wait compared only fingerprints. The verdict `UNAUTHENTIC` keeps it pending, since the key can still reach a standby. After the timeline's end it is `UNPROVEN`.

Only agents sent the key to the standbys, and none does for an ended timeline. Seed 3000030 replaced their disks in turn, and a valid token was refused. Peers now pass the keys on.
A standby without any key treats a proof as unsigned, and confirms it by its fingerprint alone.

A service without a key issues unsigned proofs, which waits must confirm. So an unsigned import replaces no signed one.

## Tests

The expected failure demanded that the context keep both proofs, which the first option shows to be impossible within a bound. It is replaced by
`writeIsUntrackedAfterAnImportWithAChangedConnectionId`, `proofWithAChangedConnectionIdIsNeitherTrackedNorConfirmed` and `unsignedImportDoesNotReplaceASignedOneWithItsConnectionId`.

## Sending the key earlier

At first an agent sent the key once a second, so a promotion in a timeline's first second preceded it. The next timeline's key then turned the valid tokens of the ended one into `UNPROVEN`, in 4 of about 8,000 seeds.
An agent now sends the key before the service gets it, and first on each connection. `EpochKeyScenarioTest` checks that. The extra message changed every simulated schedule.

The other option stored each key with its timeline, and treated the proofs of a timeline without a key as unsigned. It changed no schedule before a promotion, and passed the four seeds and all scenarios.
It was rejected, because it replaces a safe refusal by the acceptance of unverified MACs in the first second of every timeline (rule 19).

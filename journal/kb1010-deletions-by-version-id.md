# KB1010, KB1806: a deletion by version id looks like a loss (open)

**Found by** reading the project's records. `ExpiredDeleteMarkerTest.deletionOfAReplacedVersionByItsIdIsNoLoss` is the expected failure.

**Without the wrapper, no complete fix exists.** Take a bucket whose newest version is V. In one history a client writes W to that key, and deletes V by its id. In another the server returns with a disk from before V, and a client writes W.
Every request has the same answer in both, and the second must flag the cuts (rule 12). The same holds for a current version, and for an expired delete marker that the journal names (KB1806): an item id does not tell it from an object.

**With the wrapper, a fix is possible.** It was designed, and not built. The wrapper would journal the version before it deletes it, in a new kind of entry. Five checks would then need that list, in every process:

| Check | What it would need |
|---|---|
| A journal entry or token names the version | To read the journal ahead for its removal |
| A closed marker's record is still unread | A reseed, or a new mutation that omits the record |
| The cut's newest version | Another witness, although the position has only that one |
| The listing's recent versions | To remove it from the index, and after a takeover to replay the journal |
| The listing's digest | To know whether the previous listing had seen it. For removals during that listing, each combination is possible |

The deletion of a current version also changes the key's state without a new version, so a reader of the older one has nothing to depend on. Excusing only the replaced versions in the fourth check would leave the commonest case, an old object that is overwritten and purged, because that changes the digest.

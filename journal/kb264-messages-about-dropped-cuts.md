# KB264: false messages about dropped cuts

**Found by** an independent test of `--accept-loss-after`. `follow` blamed another backup, and `restore` said that a dropped cut was never saved.

**Cause.** Both messages predate promotions that drop announced cuts.

**Fix.** Each names both possible causes, because the catalog does not record which epochs of a gap were dropped.

**Test.** `DamageTest.promotesTheNewestIntactCutIfTheLossIsAccepted` checks the message of `follow`. **Cost:** none.

# KB251: a connector's direct buffers crashed a resumed restore

**Found by** an independent test of connectors. A resumed restore and `--read-back` ended with `UnsupportedOperationException`.

**Cause.** `MutationHasher` read each buffer's array. The connector API does not require one.

**Fix.** It copies a direct or read-only buffer first. No other reader of a connector's buffers uses their arrays.

**Test.** `StreamDigestTest`.

**Cost.** One copy of each such key and value.

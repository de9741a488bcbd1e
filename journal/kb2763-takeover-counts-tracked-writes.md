# KB2763: after a takeover, tracked S3 writes counted as untracked

**Found by** an independent tester, on processes. The bucket's agents were killed for 1 s under puts, multipart uploads, deletions and listings. The first cut then counted 513 to 1,996 untracked writes, and took 15 s.

**Cause.** A new agent fills its index from the marker topic on the lister's thread, which started only after the journal's backlog. So each version that a listing's entry named was added again. A multipart object or a delete marker has no token of
its own, and its journal entry was before the marker, so it was counted.

**Fix.** The loading starts with the first draft. It goes from the newest node to the oldest, so the index knows down to which second it is complete. A draft waits for a version's second before it counts that version, and before it
requests over 64 uncertain ones. Waiting for the whole index would delay every takeover by the reading of 15 minutes of nodes.

**Test.** `RequestCountTest.readOfVersionsThatTheCutHasAddsNoUntrackedWriteAfterATakeover` failed before, with one version and with many.

**A second cause.** The tester's script still counted 15 writes after that fix. A draft looked for the entries of its unjournaled versions only after the end of the whole backlog, and so missed those in the backlog's later drafts. It now starts at its own end.
`readThatPrecedesTheEntryOfItsWriteInABacklogAddsNoUntrackedWrite` failed before.

**Cost.** Such a draft waits up to 5 s from the start of the loading. After that it counts as before, so that no takeover lasts long enough to cause the next. A version of the last seeding is in no node, and is still added again until it is older than `max_upload_s`.

**Rerun.** At 1fdcd86d, `repro/overload/cases.sh KB2763` passed in one run, with only the untracked write of the seeding. The age still reached 11.7 s after the restart, on a contended machine.

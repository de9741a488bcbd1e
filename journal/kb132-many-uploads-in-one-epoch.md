# KB132. Many uploads in one epoch stopped all cuts

**Found by** an independent reading of the code.

**How it showed.** 50,000 uploads during an outage of the agent were unsaved 90 s after its return. By reading, about 700,000 gave a
manifest that no standby accepts.

**Cause.** `ShippingSession` passed over all sent blobs for each further one. An epoch lasts as long as the outage, and its manifest lists
every blob in one frame of at most 16 MiB.

**Fix.** Each poll checks at most 1,024 sent blobs, in rotation. An epoch with over 300,000 uploads is not shipped as a delta: the source is
reseeded, and a base has parts of bounded size. A larger frame would only move the limit, because a standby also keeps each blob of an
incomplete delta in memory. An earlier marker would leave the cut unclosed.

**Tests.** `ManyUploadsTest` hit its timeout of 3 minutes without the first change, and requested no reseed without the second. The case
saved its 50,000 uploads after 18 s, at a load average of about 80.

**Cost.** Beyond 300,000 uploads in one epoch, an outage costs a reseed with a listed gap. A chunk that a standby discarded is noticed after
up to 6 s in the largest delta, so the resend of the whole delta after 3 s can come first.

**An independent test of the fix** found it incomplete. On a tmpfs, at a load average of 20 to 30, neither 298,000 nor 303,000 uploads were
saved 120 s after the agent's return (one run each). Stack samples show that a standby passes over all open frame sets for each commit and
acknowledgement (`DeltaAssembler.createSnapshot`, `PartialSetTable`), and that `SendWindow.assignEpoch` scans the window for each blob. By
reading, the reseed starts only after the first 300,000 blobs were shipped.

**The second fix** has three parts, each found once the previous one was in place.
- A standby's snapshots share their unchanged chunks of sets (`PartialSetList`), and an acknowledgement compares only the others. Test: `OpenSetCostTest`.
- The agent read each blob in a task of its own. It now reads up to 33 small ones at once. Test: `ManyUploadsTest.readsABacklogOfSmallBlobsInFewTasks`.
- The cut was then saved, but no wait was confirmed, because each proof check decoded the delta for longer than its timeout. `StoreReader` keeps the marker
  and the index of such a delta. Test: `UnusualManifestTest.repeatedProofCheckDoesNotDecodeALargeDeltaAgain`.

A wait for 298,000 uploads then ended 57 s after the agent's return (one run, on a tmpfs, at a load average of about 90). The uploads had taken about 100 s.
With 303,000 it ended after 132 s (one run), of which 80 s passed before the reseed started.

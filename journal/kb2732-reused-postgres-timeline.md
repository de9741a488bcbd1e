# KB2732, KB2733: a promoted PostgreSQL copy reused a timeline, and a resumed restore named another port

**Found by** an independent tester.

**KB2732.** Production failed over to timeline 2, and `promote --cut` went back to before that. The copy took timeline 2 too, so a position of a dropped commit looked like one of an unknown run. Its dependent write was only untracked, and the cut unflagged.

A restore does not know the timelines of later cuts, and the copy's own runs before its first base backup are unknown too. So the copy skips 16 timelines for each promotion of the backup, by empty history files. At first `restore_command` only pretended to have those, so an existing replica could not follow the copy (KB2804, from a second tester).
The dropped position is then on no ancestor, and missing. Numbers can still coincide after more than 16 dropped failovers, or by chance after several rewinds. The count starts again after 32 promotions, because each skipped timeline costs the recovery a shell.

A replica's position has only a lower bound on its timeline, so a read of a dropped commit there was untracked too. The first marker of a restored server now has its fork as the end of a run, beyond which every position is lost.

**KB2733.** A resumed restore allocates new ports, but skipped a completed data directory. It now updates the address of one that has never started.

**Test.** `RestoreTest.resumedPromotionHasItsNewPortAndNoTimelineOfTheDroppedHistory`, and `FailoverTest.restoredCopyOfAReplicatedSourceIsADivergence`.

**Cost: KB2806 is open.** A second tester let an existing replica follow the copy. It reports the earlier timeline until it flushes a page, so its reads are false losses until a checkpoint, as after an unproven failover.
The position equals that of a replica that has the dropped commits, so exempting it would unflag unclosed cuts again. The earlier bug was worse.

**Expected failure.** `FailoverTest.readOnAnExistingReplicaThatFollowsARestoredCopyIsNoLoss`, for KB2806.

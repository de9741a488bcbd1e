# KB2703, KB2704: a restored unlogged sequence was unreadable, or missing from a cut

**Found by** an independent tester.

**KB2703.** A sequence that was created after the base backup, and whose value the cut lacked, failed with `bad magic number`. PostgreSQL 15.18 copies the replayed initial fork before it has flushed it; a promoted replica has the same defect.
The checkpoint at the end of the recovery flushes it, and precedes `recovery_end_command`. So `install.sh` now repeats that copy for every sequence, before it writes the cut's values.
`RestoreTest.replayedUnloggedSequenceWithoutAValueIsReadable` shows it.

**KB2704.** Renaming or moving a database dropped its sequences from some cuts: a refused connection counted as a dropped database, and a read after the move had only the new path.
[The estimates](kb2565-estimated-sequences.md) cover both, because a failed read and a vanished file keep the fallback. `SequenceReaderTest` shows it.

**KB2805,** from a second tester: the cuts after a move had an estimate only under the old path, until the next read. `install.sh` now looks for an estimate's file in every tablespace.
`RestoreTest.estimatedSequenceFollowsItsDatabaseToAnotherTablespace` shows it.

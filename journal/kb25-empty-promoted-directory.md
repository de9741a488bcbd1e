# KB25: an empty promoted service was taken for a new source

**Found by** the project's [own record](empty-source-disk.md). An independent test of the operator's commands showed it with a symbolic link to the promoted `crosscut.toml`,
beside which the relative `data_directory` resolves.

**Symptom.** The service answered "not found" for promoted rows, and the empty state was backed up as `healthy`.

**Cause.** Before a timeline's first marker, the standbys have nothing with which to compare a source.

**Fix.** The agent derives from the topology that a promotion has created the source (`ActiveAgent.requiresPromotedData`), and a directory that no restore has written then
diverges (`DirectoryOrigin`). An empty one serves nothing until it gets its data back or is reseeded. From timeline 2 on, a service without an `[[agent]]` refuses an empty
directory. Paths still resolve beside a link, because changing that would move the directories of existing installations.

**Tests.** `TimelineGuardTest` (6 of 7 cases fail without the checks), and on real processes `SourceIdentityTest`, which also returns the data and reseeds.

**Rerun.** The case and its control pass. With a separate backup on empty standbys the source diverged too, and served after `reseed`, with flagged cuts.

**Cost.** A new source counts as promoted, and needs a `reseed`, if it is in the first topology of a separate backup, or in a timeline's first topology under the name of a source that the final
cut lacked. On timeline 1, a service without an agent still has no evidence of a lost disk; the backup reports the loss when the agent returns.

**An independent test of the fix.** It found [KB192](kb192-false-divergence-after-separate-backup.md) and [KB199](kb199-empty-promoted-connector.md).

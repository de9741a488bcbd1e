# KB113 and the promotion in KB101: checks after the fence

**Found by** an independent test of failover.

**Symptom.** `promote --planned` into an already promoted directory sealed and fenced production, and then refused the directory. In KB101
it fenced, and then refused the configuration that it was about to write.

**Cause.** Both checks were part of finishing the directory. The earlier check read only `DIR/crosscut.toml`, which can have been moved.

**Fix.** Each step after the fence was examined.

| Step after the fence | Now before the seal and the fence |
|---|---|
| The directory has another promotion's cut | The same check, under the directory's lock. A `crosscut.toml` that no promotion wrote is refused too, because it made the last step do nothing |
| Two standbys of each group store the final cut | [The same check](kb166-full-standby-before-the-fence.md) for the newest cut |
| The owner id and location are written and read (after the seal) | Done first |
| The final cut is applied and synced | The newest cut is applied and synced, and a planned switchover repeats that with the sealed cut, when it can still cancel |
| The stored data is read | It is [verified](kb115-damaged-warm-copy.md) |
| The configuration is built, validated by the connectors, written and read | All of that, with a temporary file |
| The services create their log and control directories | Both must be writable, unless `--no-start` is given |

What remains cannot be known earlier: a standby, the output disk or a service fails after these checks, or an unplanned failover of a running
primary gets a later final cut. The command can then be repeated.

A repeated `promote` whose `crosscut.toml` had been moved away also resolved transactions again, in stores that production had used since.
The stand-ins now skip that once any source has an identity. This was found by reading the code.

**Tests.** `PromotionSafetyTest.directoryOfAnEarlierPromotionIsRefusedBeforeTheFence` (state `promoted` without the fix) and
`servicesThatCouldNotStartAreRefusedBeforeTheFence` (exit code 0 with an invalid configuration). The cases of KB113 and of KB101's promotion pass, as do their controls.

**Cost.** One more catalog read and sync in each promotion. A planned switchover also takes a lease, syncs and checks once more while it is sealed.

**An independent test of the fix** ran the runbook's rehearsal under load, through a failover and a failback, with `promote` starting the services.
Every step exited with 0, and a restore from timeline 3 equalled the sealed services. Eight promotions were killed at the new steps (the temporary
configuration, the owner id, a source's deletion, each completion file, the first identity and the configuration). Each repetition equalled a cold restore.

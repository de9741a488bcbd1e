# KB108: a directory of an ended timeline was served as a later one

**Found by** an independent test of failover.

**Symptom.** After a failback, a service of timeline 3 was started with its directory of timeline 1. Status was `healthy`, and an unflagged cut lacked a confirmed row.

**Cause.** `DataDirectory.Identity` had no timeline.

**Fix.** The identities of stand-ins and agents have one. Each refuses a directory of another timeline, and an agent also refuses a running service of one.

An ended timeline's directories are usually never opened by the new build before the mistake, so the migration cannot take the timeline from the configuration. An agent takes it from
its stored topology. A service takes it from its agent's last marker, or else waits for the agent's confirmation (`TimelineGuard`), which the agent refuses for a directory that was
not restored or whose markers precede the timeline.

The identity has no backup id. Moving a timeline's services to a separate backup is documented use, and within a timeline the markers' fingerprints identify the data. Two gaps remain, both
before a timeline's first marker: the outputs of two backups that were each promoted to the same timeline number are interchangeable, and so is a directory that an earlier build promoted, if it
has no markers or the backup is a separate one.

**Tests.** `TimelineGuardTest` and `AgentDirectoryTest`; 8 of their 10 cases fail without the checks.

**Rerun.** The case and its control pass. With directories written by dffd5f36, the promoted one served at once without a running agent, and that of timeline 1 served nothing and diverged.

**Cost.** A new field in `identity`. From timeline 2 on, a service whose agent has lost its directory waits for the backup at its first start after the upgrade.

**An independent test of the fix.** It upgraded a promoted timeline with the backup down, services first and agents first, and rebooted a host afterwards. It found
[KB191](kb191-promoted-service-waits-after-upgrade.md), and reproduced one of the gaps as [KB195](kb195-output-of-another-promotion.md).

## The resulting rules

A stand-in and an agent exit with 2 if the `identity` of their directory has another timeline than the configuration. Give the stand-in its promoted
directory, and the agent an empty one.

A directory from a build of protocol version 3 or lower, or with both `identity` files damaged, has no timeline. An agent's gets that of its stored
topology. A stand-in's gets it from its agent's last marker or confirmation. From timeline 2 on, a stand-in that has an `[[agent]]` but neither proof
waits for one before it answers any client. A promoted directory with markers does not wait if the `crosscut.toml` beside it has the
configured timeline or its cut is of the preceding one, and the agent's directory does not contradict that. One with neither a marker nor a `restore_id` is refused until you run `crosscut adopt`.

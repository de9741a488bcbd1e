# An oracle for the flags

## Problem

Rules 21 to 23 were reasoned, not checked, and the checker could not have refuted them:

- It accepted any break that was acknowledged after a loss, even if that loss was unknown then.
- A client forgot a rolled-back write as soon as it saw a later one of that source.
- Most flags were checked only at the end of a run, and for each source's first unclosed cut.
- No check rejected a flag that started too early.
- After a loss, most clients stopped sending that source's proofs. So most seeds never tested rule 20.

## Options

| Question | Options | Choice |
|---|---|---|
| What a write depends on | The data that its client has read; the log up to each reply's proof | Both. The first must be in the cut, or flagged. Only the second can justify a flag, because a reply names the whole log. The service records which true write each proof names |
| When a flag is too early | Compare with an exact expected set; require a cause at each start | The second. An acknowledgement in flight, or one that precedes a report, has two right answers, but no start is right without a cause |
| What `acknowledge` waives | Every loss before it; the listed writes | A write that a checked proof in an acknowledged cut has named or implied, or that a reseed has dropped |
| Whether a write is tracked | The watermark; the request | The request and the service's key. The watermark is checked against that in both directions. Otherwise a backup could pass by counting every cut as untracked |

My first version allowed a break only at the first cut that names a lost write. One seed of 250 refuted that: the standbys had passed the proof in a flagged cut, and the
acknowledgement came before the break listed it. Rule 21 requires a new break then, so the oracle was wrong. That an acknowledgement holds is now checked at the end of each run.

## A snapshot with memory

The simulated processes cannot be copied, so a restored host used to start a new run, which its run id exposed. The fault now restarts the service twice from the same disk,
control block and monotonic time. Both starts get one run id, and only fingerprints distinguish their logs. If compaction or a seeding has removed those, the cut must count as untracked.

## Findings

The half that requires flags passed 700 seeds of release 2.0.0's rules, and failed the scenarios of KB255 and KB294 at their first unclosed cut. The half that forbids them
failed 13 of 16 seeds with losses. On the first builds of rules 21 and 23:

| Finding | Result |
|---|---|
| An alert's flag replaced the hold of a break. If it started at the first saved cut, nothing was held, and the last closed cut expired | Fixed |
| So did a break that a promotion had dropped | Fixed |
| So did an alert's flag after rule 23 had stored it in the topology as a break | Fixed. Two of 150 seeds with only losses and promotions showed it; no fixed scenario does |
| A divergence's alert started one cut before the provisional hold, so no unflagged cut was left (KB311) | Fixed. The check for it was added because the mutant of that hold survived |
| A divergence took its last closed cut from two standbys. The third had a later marker, so a closed cut was flagged | Open, and on the safe side. `OperatorSlipScenarioTest` showed it in one schedule, and no seed has |
| Before `acknowledge`, a wait for an old token of a reseeded source raises an alert from that token's saved epoch. Closed cuts are flagged from the next untracked one | Open, and on the safe side. Rule 21 allows it |

The new seeds also found KB310, which 2.0.0 has too. `SnapshotPin.close` deleted the file `persisted` first, but did not sync that. After a power loss, an agent resumed
a seeding from a partly deleted snapshot. The model then took another snapshot, and the base did not match its hash chains. By reading, the real store fails to open, or is checked
by its position, so no wrong base is known. `SnapshotPinPowerLossTest` fails without the sync.

The mutants `rule-20-*` to `rule-23-*` are each caught within three seeds. One more was tried and dropped: a proof that no standby can check is not counted as untracked.
No seed caught it, because running clients expose a loss before its compaction. `UntrackedWriteScenarioTest` has that case.

## What it cannot see

- It checks the stored flags after every sync, but a reader's only at the end. The alert of an uncompared claim can flag untracked cuts for a moment unnoticed.
- For an alert's flag it requires some loss and an untracked cut, but not how far back the alert reaches.
- No seed replaces all three standbys of a group, because P1 does not hold then. `ReplacedStandbysTest` covers that.
- The seeds stop the clients of an ended timeline, and the waits for old tokens, before the last acknowledgement. Each could rightly raise a further alert.

## The ten open seeds of release 2.0.0

Each was replayed on its own commit with only these changes, and passes. Only the first change can alter a schedule.

| Seeds | Cause | Correction |
|---|---|---|
| 93002999, 93003658, 93011360, 93015783, 93016413 | The injector chose a file whose deletion was not yet synced | It chooses among the files that still exist |
| 91000675, 93002017, 93008078 | A range before the checkpoint was erased. The node cannot know that, and claimed later cuts | Such a delta counts as the group's one damaged copy until its repair, as a flipped bit does. A delta after the checkpoint does not |
| 91005575 | The run waited for the replication of such a delta before the verification that finds it | It verifies first, and again afterwards |
| 93004282 | All copies of a frame were damaged, and the standbys deleted the cut before a reader had reported it | The exemption follows from the disks: no standby has a later base |

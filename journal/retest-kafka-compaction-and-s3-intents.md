# Second test of the Kafka and S3 fixes after e6c2e450

Question: do the compacted copies, the topic deletions, or the new S3 intents and listings lose data, flag falsely or stop the cuts?
The build is 6db1ef5a unless a row names another. No regression was found. Nothing ran on e6c2e450 or on its stored data, and nothing on AWS.

## Finds

| Id | Trigger | Result | Runs |
|---|---|---|---|
| KB2841 | A worker polls, puts an object through the wrapper, and commits its offset | An unflagged cut has the offset without the object, against "never ahead of their effects". The put's journal entry is asynchronous, and a commit has no token. By reading, e6c2e450 has it too. [Partly fixed](kb2841-offset-ahead-of-an-object.md) | One of six cuts of `overload/cases.sh faults`, with default settings. `repro/connectors/group_offset_ahead_of_objects.py` delays the journal: it showed twice, its control passed, and it passed at 3530d5a2. A first version sampled the cuts too late, and missed it |
| KB2842 | A topic is deleted and created again while no marker has a writer's last record. Over 65 s later, that context writes to two other topics | All later cuts are flagged, and no wait is confirmed, until `acknowledge`. The docs promise no flag. The second write carries the position without its time, and it exceeds the last marker's end, so `canNameDeletedTopic` rejects it. The deletion was a divergence before. [Its fix](kb2842-deleted-topic-position.md), d6db85a9, was only read | `repro/kafka-topics/deleted_position_flags_cuts.py` showed it twice, and its control passed |

The Java load with a journal delay of 700 ms had KB2841 in 3 of 4 cuts at 768dedb2, and in none of 4 at 3530d5a2. The fix for automatic commits, 1fdcd86d, was only read.
A commit after a put now waits for the tracker's `linger.ms`, also an asynchronous one.

## Verdicts

| Fix | Check | Verdict |
|---|---|---|
| KB1025 | `cases.sh compaction`, once as it is, and once with three brokers, a slow link, and kills of the agents and two brokers | Passed |
| KB1025 | `repro/kafka-topics/run_compaction_faults.py`: a fault during a copy of 80 MB, a retention of 15 s, and four held cuts against the writer's record. One run each of `agent-and-standby`, `delayed-delta`, `standbys`, `standby-swap`, `coordinators`, `wipe`, `delete-records` and `partitions` | Passed, without a seeding. `agent` and `broker` were not run |
| KB1010, Kafka | `repro/kafka-topics/run_topic_deletions.py`: 20 rounds under plain and transactional writes, with one broker and with three | Passed, but see KB2842 |
| KB1006, KB2763, KB1403, KB2762, the spool | `cases.sh faults` at 6db1ef5a and 3530d5a2, and a load of mostly S3 requests with faults | The first had KB2841, and the others passed. These runs do not force the fixed cases |
| KB2763, second cause | Both S3 agents are down for 75 s of a load of 67,000 writes | Passed. The first cut took 37 s at 6db1ef5a, and 41 s at 768dedb2; one run each, on a busy machine |
| KB1001, KB1005, KB1007, KB1017, KB1027, KB1215, KB1302, KB1307, KB1402, KB2564, KB2566, KB2702, KB2761, and their Python parts | Only read | No fault seen |

## Changed tests

- `recreatedTopicAndAnotherClusterHaveDiverged` required the false loss. Its successors still require a divergence for old metadata, a lost record and another cluster.
- `positionThatNoDeletedTopicExplainsIsMissing` is new, and expected the behaviour of KB2842 until d6db85a9.
- `ClosureRequestsTest` now ignores every `ApiVersions` request, so it would miss one in each closure. That is slightly weaker.
- `CompactedSeedingTest`, `BatchCacheTest` and `TokenReaderTest` are as strict as before.
- 28c6a963 reduced two of the new tests: `deniedObjectFlagsOneCutAndStopsNone` lost its case of a listing, and the takeover case of `RequestCountTest` has 100 versions instead of 150.
- Two cases of `JournalTailTest` need only one further read, which the timeout of 200 ms always allows. No new test that was read depends on luck.

## Weaker promises

- Old disks that lack only a topic can now pass for its deletion. The reference states that.
- Since d6db85a9, a missing position of a topic that was ever created again flags no cut, unless an election can have lost it. It counts as untracked.
- A policy that denies a prefix for a moment now flags the cuts and needs a `reseed`, where it only stalled them.

## Leads, from reading

- Since 28c6a963, each draft of 2,000 entries with an unjournaled version reads the rest of the journal. That is quadratic in the backlog.
- The marker of an idle cluster from an earlier release has no metadata offset until the next write. Until then, any absent topic passes for deleted if the other logs are unchanged.
- A deletion is remembered forever, so a wait token without a start time, as after `importToken` without a write, is always `UNPROVEN` for that topic.
- A topic that is created, written, deleted and created again between two markers leaves no deletion, so a wait could confirm its lost record.
- A copy whose standbys and writer fail between a part's marker and its delta needs a seeding. No run hit that window.

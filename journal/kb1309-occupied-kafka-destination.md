# A restore wrote to a Kafka destination that was in use (KB1309, KB1803)

**Found by** an independent tester of 8636c883.

**KB1309.** An abandoned restore was repeated after another had finished. It deleted the live topic with 100 new records, and exited with 0. Its progress named the unfinished topic without an id.
It now records the id, and deletes by it. If it has ended before that record, or an earlier release has written the file, the topic counts as its own only if it has exactly the settings of a load.
It also keeps its own topic once somebody has deleted `crosscut-incomplete-restore-NAME`, because applications may then use it. A repeated command makes all checks before its first write; it used to create that
topic first, and so left it in a live cluster after a refusal.

**KB1803.** A Kafka Streams group with members passed the check, because describing it as a consumer group gives `GroupIdNotFoundException`. The restore now lists the groups of all protocols, on a repeated command too.

**Test.** `OccupiedDestinationTest`.

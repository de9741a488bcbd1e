# False losses of a bucket (KB1401, KB1410)

**Found by** an independent tester of 8636c883.

## A key with a leading slash (KB1401)

One put of `/2027/1.pdf` made the source `diverged`. MinIO stores it as `2027/1.pdf`, but the agent indexed the client's spelling, which no listing showed. The wrapper's own lookups of such a key found nothing,
and the agent matched neither its intents nor its metadata token, so dependencies were dropped too.

AWS keeps the slash, so no side can simply remove it. If a step has such a key, `MarkerDraft` lists the prefix `/`. A server that keeps slashes has an entry there, and otherwise the key is normalized as MinIO
does. That works for every wrapper and language. The wrappers look up both spellings. The cost is one listing for each such step, and these objects are not prefetched. A put with repeated slashes
counts as untracked if it joins a cut before its journal entry. `LeadingSlashTest` shows the fix.

## A position in a former journal (KB1410)

After the journal topic was created again, a running application's next write carried its position in the old topic, and flagged all later cuts.

A producer does not learn its topic's id, so a position cannot name its history. The fix is in the agent:

- A journal entry's own journal positions are ignored. Each precedes the entry, or is of a former journal, whose writes the snapshot has.
- A snapshot records that the journal was replaced, if the marker topic's last node names another one, or is gone. From then on, a position beyond the end is not missing. It can have absorbed a lower
  position of the present journal, so the marker takes the whole journal, once for each proposal. A lost tail of the present journal would look the same, so the write counts as untracked.

`ReseedTest.positionInAReplacedJournalIsNotMissing` shows the fix.

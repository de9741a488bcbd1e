# KB195: the output of another promotion was served and backed up

**Found by** the review of KB108's fix, and reproduced by an independent test of it.

**Symptom.** dffd5f36 promoted timeline 2, and the service ran on a copy of its directory. On timeline 3 the unused original was started. Status was `healthy`, and the cut lacked a confirmed row.

**Cause.** The directory had neither a timeline nor a marker.

**Fix, in part.** A service refuses such a directory if the `crosscut.toml` beside it has another timeline. It does so before it publishes its log. A first version
refused afterwards; the agent then placed markers without the service, and the next start accepted them as evidence.

**Test.** `PromotedDirectoryTimelineTest.directoryWithoutMarkersInTheOutputOfAnotherTimelineIsRefused` fails without the fix. The case passes on real processes.

**Second fix.** `promote` and `restore` write a random `restore_id` into each `[[standin]]` table and its directory's `layout`. A stand-in refuses a restored directory with another
id or none. `RestoredServicesTest.outputOfAnotherPromotionToTheSameTimelineIsRefused` shows it.

**Third fix.** Every release leaves the restore's `SourceProgress` in the store, which names the timeline of the restored cut. A directory without a timeline, markers or a file beside it is refused unless that is the
preceding timeline. `movedOutputOfAnotherPromotionIsRefused` fails without it; its directory now has that record, like a real one.

**Open.** A promotion can skip a timeline that saved no cut, so a file of the configured timeline beside the directory overrides the check. Two promotions of cuts of one timeline are not told apart either.
The expected failure is `directoryThatWasMovedIntoALaterOutputIsRefused`.

**Cost.** A promoted directory of an earlier build that was moved beside an outdated `crosscut.toml`, and never backed up, starts only once that file is removed. An earlier build cannot read a file with `restore_id`.

**Fixed on 2027-01-10.** The file beside the directory and the timeline of its cut are no proof, so both rules are removed. A promoted directory with no timeline, no `restore_id` and no marker is refused until
`crosscut adopt` binds it. Only builds before 2.0.0 wrote such directories. `directoryThatWasMovedIntoALaterOutputIsRefused` passes, and `movedOutputOfThisPromotionStarts` now needs the adoption first.

# KB195: the output of another promotion was served and backed up

**Found by** the review of KB108's fix, and reproduced by an independent test of it.

**Symptom.** dffd5f36 promoted timeline 2, and the service ran on a copy of its directory. On timeline 3 the unused original was started. Status was `healthy`, and the cut lacked a confirmed row.

**Cause.** The directory had neither a timeline nor a marker.

**Fix, in part.** A service refuses such a directory if the `crosscut.toml` beside it has another timeline. It does so before it publishes its log. A first version
refused afterwards; the agent then placed markers without the service, and the next start accepted them as evidence.

**Test.** `PromotedDirectoryTimelineTest.directoryWithoutMarkersInTheOutputOfAnotherTimelineIsRefused` fails without the fix. The case passes on real processes.

**Second fix.** `promote` and `restore` write a random `restore_id` into each `[[standin]]` table and its directory's `layout`. A stand-in refuses a restored directory with another
id or none. `RestoredServicesTest.outputOfAnotherPromotionToTheSameTimelineIsRefused` shows it.

**Open.** If an earlier build made the promotion whose file is in use, neither the file nor a directory names a promotion, so a moved one is accepted.
The earlier build wrote no link between the two, and the right directory may have been moved and written to as well. So a later build that refuses one refuses both.
The expected failure is `movedOutputOfAnotherPromotionIsRefused`.

**Cost.** A promoted directory of an earlier build that was moved beside an outdated `crosscut.toml`, and never backed up, starts only once that file is removed. An earlier build cannot read a file with `restore_id`.

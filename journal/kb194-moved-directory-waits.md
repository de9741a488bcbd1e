# KB194: a moved directory waited for the backup after an upgrade (partly open)

**Found by** reading the fix of [KB191](kb191-promoted-service-waits-after-upgrade.md). Without its agent's markers and the promotion's `crosscut.toml` beside it, the service answered nothing until the backup ran.

**Cause.** The service knew no other local evidence of its timeline.

**Fix.** The store has the `SourceProgress` of its restore. A cut of the preceding timeline now counts like that file.

**Test.** `PromotedDirectoryTimelineTest.movedDirectoryStartsWithoutAnAgentDirectory` fails without the fix. **Cost:** none.

**Open.** A source that was added after the promotion was never restored, so its directory equals one of timeline 1, which must not be served ([KB108](kb108-directory-of-another-timeline.md)).
The expected failure is `laterAddedSourceStartsWithoutAnAgentDirectory`.

# KB191: an upgraded service on a promoted timeline waited for the backup

**Found by** an independent test of the fix for [KB108](kb108-directory-of-another-timeline.md).

**Symptom.** On timeline 2, an agent had lost its directory, and the backup was down. Its service, restarted with the new build, answered no client (P5, F11). With an agent of
dffd5f36 it still answered none after status was `healthy` again.

**Cause.** The only local evidence of a directory's timeline was the agent's journal, and it was read once. An agent of dffd5f36 never stores the confirmation that ended the wait.

**Fix.** A restored directory serves at once if the `crosscut.toml` beside it has the configured timeline, and the agent's stored topology does not contradict that. The file is
editable, so it does not bind the directory, and the agent still checks the markers. A waiting service also reads the agent's journal again.

**Tests.** In `PromotedDirectoryTimelineTest`, `directoryInItsPromotionOutputStartsWithoutAnAgentDirectory` and `journaledMarkerEndsABlockedStart` fail without the fix.
Both cases pass on real processes with directories of dffd5f36, and a directory of timeline 1 is still not served.

The rest is [KB194](kb194-moved-directory-waits.md).

**Cost.** An earlier promotion's directory without a timeline is served if its `crosscut.toml` was overwritten with a later one and its agent's directory was emptied. Its source then diverges.

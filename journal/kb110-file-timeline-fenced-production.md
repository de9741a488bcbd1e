# KB110: one empty standby with `timeline = 2` fenced production

**Found by** independent tests of standbys and of topology changes. No cut was saved again, even after the file was corrected.

**Cause.** An empty store persisted the timeline of its file, and its peers adopted that as a fence.

**Fix.** An empty store has no timeline until another standby supplies one. Only three empty catalog nodes whose files agree take it from those files.

**Test.** `ForeignDirectoryScenarioTest.emptyStandbyJoinsItsPeersTimelineWhateverItsFileSays` and `newBackupStartsOnlyWhenAllFilesHaveTheSameTimeline`. Without the fix, the peers
left timeline 1 in the first, and the group started in the second.

**Rerun.** Both cases and their controls pass unchanged.

**Cost.** A new backup whose catalog nodes have different timelines in their files waits, and status says so.

**An independent test of the fix** read it, and saw no false refusal in an upgrade from dffd5f36 or with wiped standbys in two groups. It did not repeat the trigger.

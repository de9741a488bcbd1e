# KB162: a copy's break named an unclosed cut as closed

2027-01-08. Found by an independent test of source losses.

**Symptom.** A database was moved to a copy that had taken a write while the original was still backed up. The held, unflagged cut had a message without its row.

**Cause.** The break was dated by the original's newest saved cut, which is right only if the reporter's writes began after the original's end.

**Fix.** A reporter at another location applies the rule of `CopyTracker`, and asks two standbys in place of the writer's log (`ForkDetector`). If the backup has its tail, the date is unchanged. Otherwise it is the copy's last marker that the backup has, or else its oldest marker.

**Test.** `UnreportedBreakScenarioTest.copyThatReplacesItsOriginalFlagsTheCutsAfterItsFirstWrite` got cut 54 without the fix, after the copy's first write. `oldImageWithoutWritesThatReplacesItsOriginalKeepsLaterCutsUnflagged` guards against false flags. The reproduction and its control pass unchanged.

**Cost.** An old image that takes writes at another location before its report flags every cut since the image was made, even if the original had stopped by then. So does any such image of a connector without log fingerprints.

**What remains.** A copy with its original's host name, address and directory is still dated like a rollback.

**An independent test of the fix** only read the change and its two new scenarios, and found nothing. No existing test was changed.

**Rerun on 794c9a23.** The case passes in a copy that creates the [takeover file](kb17-clone-becomes-writer.md) and restores with `--accept-flagged`, with today's client library and with that of dffd5f36.

`UnreportedBreakScenarioTest.copyAtTheSameLocationFlagsTheCutsAfterItsFirstWrite` passes since [flags come from content](flags-from-content.md). What remains for untracked writes has no test.

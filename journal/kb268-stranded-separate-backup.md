# KB268: `stranded --cut` took a cut for one of a separate backup

**Found by** an independent test of the operator's tools, on real processes.

**Symptom.** Timeline 2 got empty standbys, saved no cut, and was replaced with `--accept-timeline-loss`. With the printed cut, `stranded` called its list complete, but omitted the timeline's first writes.

**Cause.** That cut belongs to timeline 1. The separate backup counted from 1 again, so the agent's journal had another marker with the same epoch.

**Fix.** If the agent's topology has no earlier timeline, and the store was restored at the given cut, the log is listed from its start. The list is incomplete until a merge has asked the standbys.

**Test.** `ReplacedStandbysTest.strandedDoesNotTakeThePrintedCutForOneOfASeparateBackup` omits the row without the fix.

**Cost.** A separate backup whose final cut happens to have that epoch, or whose store cannot be read, needs `stranded` without `--cut`. Another connector must use `FinalMarkers.mayPrecedeTimeline` itself.

# KB270: an existing break hid earlier cuts with streams under other names

**Found** by a reading of the code. It was not run on real processes.

**Symptom.** A source was `diverged` when its agent found that earlier cuts have streams under other names. Those cuts stayed unflagged.

**Cause.** Only the report of a new break used the last valid epoch, and a generation has one break.

**Fix.** The elected process adds a break that only flags, from that epoch on.

**Test.** `GenerationControllerTest.reportsInvalidCutsThatPrecedeTheBreakOfAnotherProcess` found no report without the fix.

**Cost.** One more held cut.

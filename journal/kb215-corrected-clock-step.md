# KB215, KB216: `restore --time` after a corrected clock step, and beside an unreadable cut

**Found by** an independent test of the fix of [KB64](kb064-stepped-clocks.md), which caused both.

**Symptom.** KB215: after a corrected forward step, a time in a later outage gave the cut from before the step, with exit code 0. So did any later time if the
coordinators' clocks had the same step. KB216: a recent time failed while the group of an old held cut was down.

**Cause.** `CutTimeScan` kept the first crossing unless a later one had no jump, and ended at a jump of all clocks. It also began with the oldest cut.

**Fix.** A crossing that is reversed before the coordinator's clock passes the time is omitted. A jump of all clocks that is later reversed looks like an outage before
a backward step, so the command refuses and names both cuts. If an old cut is unreadable, the scan starts at the newest range that begins before the time.

**Tests.** Three new cases of `SteppedClockSelectionTest`. `timeInAnOutageIsNotFoundInALaterBackwardStep` is that ambiguous history: it expected the first cut, and
now expects a refusal that names it.

**Cost.** An ambiguous time needs `--cut`. For a time in an outage, the scan reads one cut in 1,024 up to the newest.

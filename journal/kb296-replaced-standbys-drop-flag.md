# KB296: replacing all standbys dropped the flag of a promoted cut

**Found by** an independent test of the operator's procedures.

**Symptom.** A flagged cut was promoted and backed up to the old standbys. After all three were replaced, unclosed cuts had no flag, although nobody had run `acknowledge`.

**Cause.** The coordinators had never committed the break, so only the former standbys stored it. A continued backup ignored `inherited_break`.

**Fix.** `ChangeQueue` adds an inherited break to every new timeline whose recovered topology lacks it. In a continued backup it flags only the new timeline's cuts.

**Test.** `InheritedBreakTest`.

**Cost.** The old standbys list such a loss twice, and hold the promoted cut until an operator releases it. One `acknowledge` ends both flags.

**Open.** A flag that is not in the file when the timeline starts is still lost: [KB300](kb300-late-flag-on-empty-standbys.md).

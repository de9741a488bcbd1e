# KB20. Two paused standbys understated the age

**Found by** the project's own records.

**How it showed.** Status reported 7.9 s for a loss window of at least 25.9 s.

**Cause.** Both clocks that the reader used had omitted the pause.

**Fix.** `AgeCalculator` adds the reader's clocks: its wall clock until a cut follows its first reading, and the median of its monotonic offsets to
the standbys. Without a coordinator, status also waits 50 ms for the third standby. The latest origin instead of the median failed seed 7 of
`HOST_SUSPENSION,KILL`. Requiring a round trip to a coordinator was not built, because it removes the age from every outage.

**Test.** `PausedQuorumScenarioTest`. Seeded runs now suspend any number of catalog standbys.

**Cost and limits.** If the reader's wall clock is ahead, its first status waits for a later cut, and a stale age is too high by that skew. If the
reader is paused too, no reachable clock has the missing time; that case remains an expected failure. Readings that coordinators extrapolate across
pauses of two standbys can also mislead the reader.

**Why a paused reader cannot be fixed.** Take a link outage, and the same outage in which the reader and every standby that it reaches stop, with their clocks, for any time. They
have the same state, clock readings and messages in both, so they report the same age. Only "unknown" is right in both, and P4 requires an age in the first.

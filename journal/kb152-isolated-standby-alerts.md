# KB152: an isolated standby raised no alert, and then a false one

**Found by** an independent test of the operator's tools.

**Symptom.** No alert reported a standby that only Prometheus reached, and `CrosscutCutsLost` fired without a loss. No alert covered flagged cuts.

**Cause.** It exported its own view as that of the cluster. The rules take the maximum, so its "working" hid the other two, and the cuts that it lacked counted as lost.

**Fix.** Without a second standby, a node exports no lost ranges and no member as working. `CrosscutCutsFlagged` is new, because flagged cuts now stop every wait.

**Test.** `IsolatedStandbyMetricsTest`, an expected failure before the fix, and a case in `alerts-test.yml`.

**Cost.** With one standby left, `CrosscutGroupWithoutQuorum` fires instead of `CrosscutCutsLost`.

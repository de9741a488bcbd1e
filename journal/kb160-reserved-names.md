# KB160: a source named `promotion` broke `promote`

**Found by** an independent test of topology changes.

**Symptom.** `promote` failed with `Is a directory`.

**Cause.** Data directories are named after their nodes, and share the output with the command's own files. Two of those have valid node
names: `promotion` and `logs`. All others have a dot.

**Fix.** Refusing the names would have left existing backups without a failover. Instead the owner id moves to `promotion.owner` if a source of any
connector needs the name, and a coordinator or agent with either name gets the directory `NAME.data`. A source named `logs` shares its directory with the
log files, whose names none of its own files has.

**Test.** `PromotionSafetyTest.nodesMayHaveTheNamesOfTheOutputsOwnFiles`, which failed with the same message. The case and its control pass.

**Cost.** None for other names.

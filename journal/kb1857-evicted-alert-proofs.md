# KB1857: over 64 lost runs reopened an alert without end

**Found by** an independent tester of 8636c883, who read the code.

**Cause.** A service remembers 256 lost runs, and the agent reports each until an alert lists it. An alert listed 64, so each report evicted proofs that the next one repeated, also after `acknowledge`.

**Fix.** An alert lists up to 512 proofs, which exceeds what the service and the three standbys can report together. A break still waives 64 runs.

**Test.** `SourceLossesTest.oneAlertListsEveryLostRunThatAServiceRemembers`.

**Cost.** Such an alert takes up to 16 KiB of the topology.

# KB272: the provisional hold was newer than the last closed cut

**Found by** an independent test of the core.

**Symptom.** An agent was down for longer than the retention, and its disk was rolled back. The break named cut 72, which had expired; the held cut 74 was flagged.

**Cause.** The hold follows the saved epoch in the source's manifests. A proof has the service's saved epoch, which lagged by 500 ms, and after a reboot by 5 s.

**Fix.** The agent gives the service that epoch with each marker, durably in `placed-epoch`, and a manifest names no later one.

**Test.** `ClosedCutHoldScenarioTest.lastClosedCutOfAProofIsHeldAfterALongAgentOutage`, with and without a reboot.

**Cost and limits.** 12 more bytes in a write that was already synced. A break's last closed cut can be slightly older, or by a backlog that was shipped while no epoch opened. The proof of an old clone
can still name an expired cut.

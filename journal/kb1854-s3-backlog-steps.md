# KB1854: an S3 backlog blocked the agent in one call

**Found by** an independent reading of the code. [The other parts](kb1407-stalled-closures.md) were fixed earlier.

**Symptom.** After an outage, `placeMarkers` resolved the whole journal before it returned. The source thread could neither ship nor start a reseed meanwhile.

**Cause.** A proposal must have the end of the journal, and the API had no way to reach it in steps.

**Fix.** The agent repeats `CutClosure.prepareProposal` as separate tasks before a proposal. Each S3 step commits one draft of about 2,000 versions or journal entries. The steps follow the journal's end while the remainder shrinks,
so an overloaded agent still closes cuts. Within a second of the last proposal the call does nothing.

**Rejected.** An exception after a time limit reports a failing source, and backs off. An incomplete proposal in the rounds does not help, because the first dependency on a journal position requires the whole backlog again.

**Tests.** `RequestCountTest.backlogIsIncludedInBoundedSteps` and `ClosureScenarioTest.preparesAProposalInSteps`.

**Cost.** One default method in the connector API. If the journal grows as fast as it is resolved, the last proposal is still as long as the remainder.

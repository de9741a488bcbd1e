# KB213: a host's second loss flagged nothing

**Found by** two independent tests, of the core and of the clients.

**Symptom.** After an acknowledged break, the same host had lost writes again while the writer could not see it. No cut was flagged, and a wait confirmed a message without its row.

**Cause.** The writer ignored a stored claim of any location that had a break, so that its own restart would not repeat a report.

**Fix.** A break records a hash of the tail that it has reported, and a witness marks each claim that has been compared. Any other foreign tail is reported, also after a promotion.

**Test.** Three cases of `RepeatedLossScenarioTest`.

**Cost.** A field in the break, which earlier releases drop. A witness that missed a comparison can cause one needless report of an older tail.

# KB2103: a diverged source's former agent blocked its rebuild

**Found by** reading the [first fix](kb2101-rebuild-of-one-source.md), and then shown on real processes.

**Symptom.** A host returned with an empty disk, and its agent reported the divergence. The source was rebuilt on another host, whose agent was never elected, so no cut was saved.

**Cause.** Both agents lack part of the history, and so have the same priority. The elected one wins a tie.

**Fix.** A claim says whether its source is rebuilt. An outdated agent that sees such a competitor refuses itself until it restarts, and so returns its votes. An agent that lacks nothing still outranks a rebuild.

**Rejected.** Ranking a rebuild above other outdated agents. The former agent would stay a candidate, and once the reseed had accepted the loss, it could win the new generation and seed it from its own disk.

**Test.** `SourceRebuildTest.rebuildOnAnotherHostReplacesTheAgentOfADivergedSource` fails without the fix.

**Cost.** One optional field in a claim. The standbys and both agents must run this release.

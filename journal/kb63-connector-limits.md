# KB63: no command named a connector that cannot close cuts

**Found by** a review of the documented limits.

**Symptom.** `config check` called a configuration valid, without a remark, although one source had no epoch stamping.

**Cause.** Only the agent looked at a source's optional interfaces.

**Fix.** `config check` and `topology apply` name each missing interface with the guarantee that it costs. The backup cannot supply these interfaces itself, and released connectors may omit them (promises K1 and A24), so they are not refused.

**Test.** `ExternalConnectorTest.configCheckNamesASourceWhoseCutsAreNotClosed`. It was an expected failure before the fix.

**Cost.** Both commands create each source object, which contacts no service.

# KB79: `bench` excused refusals that no fault explained

**Found by** the project's own records.

**How it showed.** After one service's disk loss, `UNAVAILABLE` from every service passed until the end of the run. Likewise any `fill_disk`, even of a standby,
excused every `STORAGE_FAILURE` of production. On several hosts, the checks allowed for a clock error of any size.

**Fix.** A refusal is excused only for the targeted kind of service, and for a request that was pending between the fault and 10 s after its undo.
`clock_error_ms` is a requirement, so it fails a run with `--strict`.

**Tests.** `WorkloadTest.diskLossAffectsOnlyConcurrentRequestsToItsService` and `RunRequirementsTest`.

**What remains.** The excuse follows the schedule, so a fault that is applied over 10 s late can fail a run. `WriteCompletion` still omits the writes around a service's fault.
That was not eased after a failure: the generator drops writes while a service is down, so their completion [cannot be required](bench-verdict.md#completion). Each acknowledged one is still checked against the cuts.

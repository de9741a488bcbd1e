# KB2156: dry runs ignored evicted layers

**Found by** an independent tester of the archive, with `journal/repro/archive/dry_run_ignores_evicted_layers.py`.

**Symptom.** `promote --dry-run` passed on a host without the archive's key, and the promotion failed.

**Cause.** A plan leaves stubs unresolved, so no dry run opened the archive.

**Fix.** The dry runs of `promote --output`, `restore` and `restore --source` resolve the plan's stubs. In that of a promotion to failover
hosts, each host resolves the stubs of its own sources.

Omitting the check for a warm copy was rejected: a follower without the key leaves an empty copy, and a damaged source is restored again.

**Test.** `LayerEvictionTest.dryRunsFailWithoutTheArchiveKey`. It calls a host's check directly, and does not cover `restore --source`.

**Cost.** While the archive is down, the dry run fails although an intact warm copy can be promoted.

# KB247: the example's bank forgot its transfers in a restore

**Found** as a lead in an independent test of the example, and confirmed from the code.

**Symptom.** Against a restored copy, a repeated payment would be transferred again.

**Cause.** The simulated bank kept its idempotency keys under the `cluster_id`, which a restore changes.

**Fix.** It has one directory for all clusters.

**Test.** `PaymentsExampleTest.idempotencyKeysDoNotDependOnTheClusterId`, which fails without the fix. It checks the key's path, and restores nothing.

**Cost.** Two example clusters of one user share their payment ids.

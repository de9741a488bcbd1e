# KB84: procedures lacked a step

**Found by** an independent test of the operator's tools.

**Symptom.** A replaced standby kept its `wait_address`; a rotation revoked the follower's key; a retention edit after a failback had no effect; the Prometheus example notified nobody.

**Cause.** The documents omitted these steps.

**Fix.** They have them, and the example has an Alertmanager. docs/guides/failover.md describes `recover` for two standbys.

**Test.** `DocumentedProceduresTest`, whose two cases were expected failures. They read the documents, and do not run the procedures.

**Cost.** None.

# KB161: the remedy "restore the service, then reseed" could not work

**Found by** an independent test of the operator's tools.

**Symptom.** Production's stand-in refused the restored directory, which has a new `cluster_id`.

**Cause.** The documents named a procedure that the product excludes on purpose: the other services have later writes, so production would not be causally closed.

**Fix.** The documents and the error message name a failover instead.

**Test.** `RestoredServicesTest.productionRefusesOneRestoredServiceAndAFailoverRecoversIt` runs that remedy. It replaces an expected failure which required the restored directory to start.

**Cost.** A damaged state store without a copy needs a failover of all services.

**Rerun on 794c9a23.** The case passes as soon as the document lacks the former remedy, so only the test above runs the new one.

# KB193: a rebuilt layout swapped streams in production

**Found by** an independent test of the fix for KB102.

**Symptom.** A source with misnamed streams was repaired by `reseed`. After damage to its `layout` and a restart, the service had the messages of one topic under another.

**Cause.** The file is rebuilt from the configuration, which after that repair has the topology's order instead of the directory's.

**Fix.** The rebuild applies `stream-mapping`.

**Test.** `StreamEditTest.damagedLayoutIsRebuiltInTheOrderOfTheStreamMapping` fails without the fix. The case passes on real processes.

**Cost.** None. The rebuild still assumes that the configuration has the topology's order.

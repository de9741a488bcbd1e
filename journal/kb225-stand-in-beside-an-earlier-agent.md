# KB225: an empty stand-in took no write beside an agent of protocol 3

**Found by** an independent test of upgrades.

**How it showed.** A put to a new stand-in with an empty disk got no answer until its agent was upgraded, while status was `healthy`.

**Cause.** A stand-in serves a new stream only if the agent's hash of the committed names matches its configuration
([KB102](kb102-streams-under-other-names.md)). The earlier agent publishes no hash.

**Fix.** Beside such an agent, the stand-in computes the hash from the topology in the agent's directory. Trusting the admitted count alone would have brought KB102 back.

**Test.** `AdmissionTest.earlierAgentAdmitsStreamsOnlyUnderTheNamesInItsTopology`.

**Cost.** The stand-in must be able to read that directory. While the names differ, it reads the file every 20 ms.

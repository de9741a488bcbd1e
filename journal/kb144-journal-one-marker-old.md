# KB144. A journal that was one marker old gave `diverged`

**Found by** an independent test of agents.

**How it showed.** The backup stopped although the service had lost nothing.

**Cause.** The service's directory learned of a journaled marker only with the next one.

**Fix.** The agent records each one directly after the append. A first version failed seeds 112 and 177, in which a repeated task had no new marker.

**Test.** `AgentRecoveryScenarioTest.journalThatIsOneMarkerOldIsNoBreak`.

**Cost and limits.** One more call of `placeMarkers` in each epoch. The stand-in does not sync that write, so the false break remains possible
together with a power loss.

# KB144. A journal that was one marker old gave `diverged`

**Found by** an independent test of agents.

**How it showed.** The backup stopped although the service had lost nothing.

**Cause.** The service's directory learned of a journaled marker only with the next one.

**Fix.** The agent records each one directly after the append. A first version failed seeds 112 and 177, in which a repeated task had no new marker.

That write was not synced at first, so a power loss could still cause the false break. It now is.

**Test.** `journalThatIsOneMarkerOldIsNoBreak` and `journalThatIsOneMarkerOldAfterAPowerLossIsNoBreak` in `AgentRecoveryScenarioTest`.

**Cost.** One more fsync on the source's disk in each epoch, before the marker is shipped.

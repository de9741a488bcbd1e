# KB49: coordinators adopted a topology that one agent had made up

**Found by** reading the code. **Symptom:** an agent reported a newer topology with a source that does not exist. The leader took it for a
change that its log had lost, and waited for that source's agent for ever. Another source's breaks or generations could be changed likewise.

**Cause.** The recovery of a lost log took the newest topology of any one writer.

**Options.** A signature needs a key that outlives all coordinator disks and that no agent has, and agents of protocol 3 would drop it.
Corroboration (chosen) needs no new key or format.

**Fix.** A reported topology counts as a whole only if the log, a standby or a second agent has it. Otherwise `TopologyRecovery` decides for each
source: an entry counts if two agents report it, or if it comes from the source's own agent and only appends. A new source needs two agents, or must
equal the coordinators' configuration. One agent's entry counts only if something else shows that the log may be old, such as a restart. The result
gets a newer version than every report that differs. `CounterLimits` ignores an epoch or incarnation that would exhaust the range, and a skip of over
a million epochs that one node alone reports reseeds the sources: agents used to journal a marker for each.

**Tests:** `ForgedTopologyTest`; `ReplicatedTopologyTest` and `CoordinatorLogLossScenarioTest` for the recovery.

**Cost.** If all coordinator disks are lost while only one agent has another source's change, that change is dropped. It has had no effect; an agent
repeats its request, and an operator the `topology apply`.

**Filling the topology.** An agent could add generations or breaks until the topology was full, and no source could then be seeded, even after its key was revoked.
A source's generations and breaks may now take only about as much space as they leave free, and the seeding that an operator requests is exempt (`TopologyQuotaTest`).
So a source needs an operator for each seeding after about 35,000 on one timeline.

**The first topology.** Before a second node had a timeline's first topology, one agent's copy defined all configured sources. It could add breaks to another source, or omit it
from the first cuts. Now an agent's word counts only for its own source there too, and the others are rebuilt from the configuration, from the timeline's first epoch. No standby
has that timeline yet, so no cut contradicts them. A source that two agents omit is a later edit of the file, and is left out. If only one agent has a topology, such an edit is applied, as in a new backup.
The tests are `agentCannotChangeAnotherSourceInTheFirstTopology`, which was the expected failure, and `agentCannotOmitAnotherSourceFromTheFirstCuts`.

**What remains trusted.** While coordinators restart, an agent can append streams, generations or a move to its own source. No protocol can save a cut while an agent withholds its source.

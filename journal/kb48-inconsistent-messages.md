# KB48: an inconsistent message stopped its receiver

**Found by** reading the code, and then by `PeerFuzzTest`, in which one node of a simulated backup changes its messages and adds generated ones.

| Sender | Message | Effect |
|---|---|---|
| Agent, standby | An undecodable manifest with a valid checksum | The standby stopped |
| Standby | A repair request with a repeated set, or a reply with an invalid stripe | The standby stopped |
| Standby | A repair request through the greatest epoch | A reader thread looped for ever |
| Standby, coordinator | The greatest epoch in a beacon or topology | The leader's next epoch overflowed |
| Standby | A distant epoch in a beacon | Every agent journaled a marker for each skipped epoch |
| Operator, standby | A promotion to a huge timeline, or with a break without a report epoch | Standbys stopped or ran out of memory |

**Cause.** Decoders checked each value alone, and handlers assumed the rest.

**Fix.** `MessageValidator` checks each message before any handler, in `Acceptor` and `Dialer`, and a failure closes the connection. `AgentService`
does the same for an agent's manifests, their epochs, and bases that only compaction may build. The store drops an invalid manifest from any sender.
The details of one source's breaks may take 128 Ki characters, so that one report cannot fill the topology.
Nothing catches a handler's exceptions, so a violated invariant still stops the node.

**Tests:** `PeerFuzzTest` (`-DpeerFuzz.firstSeed`, `-DpeerFuzz.seedCount`), `UnusualManifestTest`, `ForgedTopologyTest`.

**Cost.** The standby that receives a manifest from its agent decodes it once more, on the event loop. That was not measured.

**Not covered.** Raft's own messages are not fuzzed, and a consistent lie within a role is believed. An agent that starts a generation in every epoch can still fill the topology.

# Promotion and the planned switchover

2027-01-08.

## Who owns a timeline

Agreeing on the final cut is not enough: two directories that both continue it would be two productions with one
identity. The promotion therefore commits a random id that is stored in the directory beforehand. Any other directory
learns the cut and gets no configuration. Giving it the next timeline automatically was rejected, because an
accidental second `promote` would then fence a working production. That takes the explicit `--from-timeline`.

## A sealed cut is not enough

The first plan was: request the seal, wait for a saved cut with sealed manifests, fence. Reasoning found three ways in
which that loses acknowledged writes.

| Counterexample | Remedy |
|---|---|
| A cancelled switchover left a sealed cut, production resumed, and the link failed before the next cut | The cut's proven age must place its end after the present request |
| A paused agent still has the cancellation queued, and unseals after its sealed manifest | Agents echo the id of each standby's request |
| `promote` is paused before the fence, and its request lapses | The fence names the request, and a standby refuses it after an interruption |

The request lapses after 3 s instead of being durable, so that a dead `promote` cannot leave production sealed.

On real processes, five switchovers in a row were each started again and again, with SIGKILL 130 ms later each
time, until one finished: 116 kills, the earlier ones under load. Each time, the dumps of the three compared services
equalled those of the sealed ones.

## Time

One run of `promote` on a 160 MB warm copy, on 32 shared cores at a load average of 31:

| Phase | ms |
|---|---|
| Start of the JVM, arguments, configuration | 1,035 |
| TLS, connections, reading the catalog | 518 |
| Stopping the follower | 373 |
| Fence, commit and adoption | 61 |
| Opening the stores, last cuts, transactions | 397 |
| Start of the services, until they answer | 1,181 |

The protocol is under 2% of it; starting JVMs is most. The JVM loads picocli from its jar despite the startup cache,
and it built the model of every subcommand. Building only the invoked one lowered each start from 1.33-1.38 to 1.01-1.15 s of
user CPU (five alternating runs). Starting the services' JVMs during the promotion could save most of the last row,
and was not built: they would need to wait for a configuration that may never come.

At 2.1 GB the whole command took 5.2, 6.2 and 6.6 s before that change (load average 53 to 57), and 4.8 s after it
(82). At load averages of 132 and 166 it took 13.0 s (1.8 GB) and 7.6 s (1.4 GB). No run had an idle machine.

## Wrong assumptions

- `promote` first reported success once the services' ports accepted connections. A service listens before it opens its
  store, so it now waits for a handshake. This was noticed after one test run in which a promoted database refused
  connections; its logs were not kept, and the failure did not recur.
- Promoted coordinators keep their names, for the certificates, and get new addresses. The check against replaced
  instances refused them, so no backup could start. It now applies only within one timeline.

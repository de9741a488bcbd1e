# Authenticating epochs

2027-01-08.

## Problem

A service adopts the epoch of any token, and no marker can pass a record of a later epoch. On a 1.0.0 cluster, one put with
`new CausalToken(clusterId, 1, new HybridTimestamp(epoch, 0, 0))` and a large `epoch` stopped the cuts for good. Replies spread the epoch
to every other service, and `reseed` waited for the same epoch. A service cannot simply refuse unknown epochs: a token often outruns the
announcement by a millisecond, and by hours while that service's agent is down.

## Telling an early token from a forged one

Only the last option was built.

| Option | Verdict |
|---|---|
| Hold the write until the announcement | The write waits for the backup (P5) |
| Accept what the elapsed time makes plausible | Every margin is also a delay that a forger can cause, and a reboot loses the reference |
| Give the record the lower of its epoch and the newest opened one, when the marker is placed | Two agents learn that bound at different times, so a dependent write can get the lower epoch |
| The leader signs each epoch with its TLS key | Needs no new secret, but adds a signature and a certificate to each token, and rotation would invalidate honest tokens |
| A hash chain that each announcement reveals | Services need no secret, but a chain ends, and a skipped range costs a hash for each number |
| **A MAC of (cluster, timeline, epoch) under a key that the services share** | One SHA-256 for each service and epoch |

## Where the MAC travels

I first added an 8-byte field to the timestamp and the token, and removed it again. A 1.0.0 client drops a new field. Its early tokens would
then have to wait, or to be accepted unverified, and the old library would remain a way to stop the backup.

So the MAC occupies bits that every client returns, as in a SYN cookie: the logical counter, and the low 8 bits of the physical time. A reply's
clock is rounded up to the next timestamp with those bits, by at most 256 µs. No request, reply or token grows.

The price is 39 bits. The key cannot be attacked offline, so a forger must send guesses: 5.5 × 10^11 on average, which is 15 days at the
peak's 424,000 writes a second. A lucky guess costs one skip, as described below. The counter alone would last 84 minutes. With 10 physical bits
the rounding is 1 ms, and a chain of fast writes could push the physical time ahead of the wall clock.

A microbenchmark on one core gave 26 to 30 ns to attach a cached MAC, once for each batch of replies, and about 220 ns to verify an uncached one.
A token whose epoch the service has reached costs one load. Reads are not verified, because they adopt no epoch.

## Who holds the key

| Option | Verdict |
|---|---|
| A file in `tls/` or a configuration key | New set-up for every upgraded, promoted or restored cluster, and applications read the configuration |
| Agents gossip it through the coordinators' memory | Two leaders can create two keys, and a service with the losing one refuses honest tokens |
| **The leader commits it with an epoch** | Agents store it beside their promise, so a new incarnation recovers it from them |

The agent passes it on through the control block, and the service copies it to a file. The first design had the agent write that file,
which needed a check for a replaced data directory, and a separate flag for a service of 1.0.0.

A simulated run lost all coordinator disks and all agent directories. The leader generated a second secret, and services refused each other's tokens
until all had it. An agent without a key now shows its service's.

Enforcement is a second commit, after every service has confirmed a durable copy, and applies only to later epochs. In one step, a service that was
slow to get the key, or that still ran 1.0.0, would have issued honest tokens without a MAC. A new cluster enforces from about epoch 4.

A service without the key repeats the MAC of the token that raised its epoch. It forgets that MAC at a restart, and seed 141 of a run with
lost source disks showed the consequence: a service that lagged refused one honest token. That needs a disk without the key, no agent since, and
a restart. The write fails as not applied, and the checker allows it only for the epochs that such a service has issued.

## Losing the key's file

A database rebooted without `epoch-key` while its agent was down. A lagging queue refused its tokens, and it accepted forged ones itself. A service without any
secret cannot do better: a forger can compute whatever it sends, and to it an early token and a forged one look alike. So the key needs a second copy.

| Option | Verdict |
|---|---|
| Read the agent's `subscription` | The agent is often down because its directory is not mounted |
| A record in the log | It would make an idle clone look as if it had taken writes |
| A value in the state store | Lost only with the data, but the store has no log of its own, so the confirmation would wait for a flush |
| **A mirrored file, which the running service repairs** | Chosen. The seeded runs damage the original, and require the key after every restart with the same disk |

## Sources that are already poisoned

Tokens with the forged epoch are in running applications, so lowering the services' epochs would break closure. The leader skips the
epoch instead. An agent ships a marker for each skipped number, so beyond 10,000 the same commit asks every source to reseed. This is
automatic, because the backup has stopped anyway. It also covers promoted services before their backup starts, and an upgrade in progress.

1.0.0 accepts epochs up to 2^62 and refuses every request above that, so a skip beyond 2^61 waits until all services are upgraded.
Sequence names allowed only 18 digits. A 1.0.0 cluster of 16 processes, poisoned with 2^62 − 1, was `healthy` at the first look, 6 s after
a restart on this version. The 1.0.0 library then had its forged token refused, and ran an 8 s workload at its offered rate.

## What stayed

`FreshnessProof` and the leader's answer to `QueryEpoch` are unnecessary once a key is enforced. An honest early token needs neither, because its
record follows the opening of its epoch. They stay for the windows without enforcement, where a forged token would otherwise
make a cut look fresher. They can go when no 1.0.0 service is supported and a new timeline enforces from its first epoch.

## Other forged parts

- **Physical time.** Services refused values above 2^62. A token at that limit made the next reply exceed it, and every client that saw the reply was
  refused until the epoch ended. Any limit has that edge, so the value is now clamped to 2^61 instead.
- **The application's context.** It keeps a maximum, so one forged header would fail all later writes of the process. Imports are now kept
  apart from replies, and a refusal removes just the forged one. Falling back to the last reply would have lost an honest import that it hid.
  That removal [was unsafe too](kb123-forged-import-unorders.md), and the key has [a third copy](kb33-lost-epoch-key.md) now.

# Mutual TLS and certificate rotation

Connections carried payment data in clear text, and a peer's role was whatever its `Hello` said. All figures below
come from a 32-core machine with a load average of 30 to 140, so differences under 20% mean nothing.

## Making a replaced key stop working

| Option | Verdict |
|---|---|
| Short-lived certificates | Needs an online authority, which a region loss could take along |
| Replace the authority for every leak | One lost laptop would touch every key |
| List every valid certificate on every host | Adding an agent would touch every host |
| A revocation list inside `trust.pem` | Chosen: one public file to copy, and none for a new node |

The JDK's revocation check ignores a list that is dated in the future, so it would depend on wall clocks. PKIX checks
the path, and the list is consulted directly. A key shares a file with its certificate, so both change atomically.

Two first versions were wrong:

- Both files were reloaded as a unit. A node whose new key file had the wrong mode then kept its old `trust.pem`,
  and with it accepted revoked keys. The files now reload independently.
- A connection that `retire` ended counted as a refusal, with an error in the log and a 500 ms delay. The worst loss
  window of a whole rotation was 518 ms. The dialer now reconnects after 50 ms, and reports only a failed handshake.

## Copies

A message was encoded into a growing buffer, and on receipt copied into an array and from there into its payload.
`WireCodec` puts byte arrays after the CBOR, so the size is known first and each side copies a payload once.
`TlsBenchmark` (one loopback connection, the last two of four rounds, GB/s):

| Variant | 256 KiB messages | 4 MiB messages |
|---|---|---|
| Netty's default cumulation, which merges decrypted reads (chosen) | 1.29, 1.13 | 1.18, 1.09 |
| Composite cumulation, without that copy | 1.05, 1.20 | 0.87, 0.99 |
| Composite, encrypting 128 KiB a call | 1.32, 1.26 | 0.82, 0.85 |
| Composite, socket reads of 128 KiB instead of 1 MiB | 1.20, 1.10 | 1.03, 0.94 |
| Composite, 64 KiB a call and reads of 128 KiB | 1.22, 1.08 | 0.86, 0.60 |

The guess that composite buffers would win was wrong. Both ends together use about 1.5 CPU seconds per GB.

## Start-up

Only issuing uses Bouncy Castle. Yet a class-loading log showed `status` verifying the signatures of its jars before
`main`: the training run had put `Issuer` into the ahead-of-time cache, and the JVM links cached classes at its start.
The training run now issues its certificates in a second JVM, and `config check` went from 1.6 to 0.6 s of user CPU
time (three runs before and one after, under different load).

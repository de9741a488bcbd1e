# One slip must not destroy history

2027-01-08.

`retention_s = 35`, meant as days, was a valid file, and expired 6,100 cuts within 10 s. In the simulator, the same edit
failed the checker after 1.1 simulated seconds: "floor 7 expires a cut within its retention".

## Who may lower the retention

| Option | Result |
|---|---|
| A minimum, or a warning in `config check` | Not built. Tests need retentions of a second, and 35 hours for 35 days passes any minimum |
| The file lowers it if no existing cut is that old | Not built. The slip on a new cluster would then take effect, and history would never accumulate |
| A delay before a lower value applies | Not built. It only helps an operator who reads status in time |
| The catalog keeps the effective value; files raise it, and a command lowers it | Chosen |

The command takes the duration, with a unit, and requires it to equal the file. `retention lower 35d` against
`retention_s = 35` is therefore refused. The leader's own file must agree too, or it would raise the value again at once.

The effective value is part of `Retention`, which every standby stores and gossips, and not only of the Raft state. It so
survives the loss of the catalog logs, and status needs no leader. The positional `RetentionEntry` could not gain a field, so
`DecisionsEntry` replaces it, and the old variant is still read.

My first plan was to derive the value while replaying the old ticks, which carry `retentionMs`. Members with different
snapshots would then have given `Retention` different versions. Old ticks now only set `tickRetentionMs`, and the first
leader commits the greater of that and its file. One case is unprotected: a 1.0.0 log whose last command is exactly a
snapshot (1 in 1,024), together with a slip during the upgrade itself.

## Durations

`retention = "35d"` is converted to `retention_s` in the parsed tree, so `ClusterConfig` and the 1.0.0 keys are unchanged.
`@JsonAlias` was not built: it cannot tell which key had a bare number. The old hint for `retention_days = 35` was "did you mean
retention_s?", which led straight to the slip; it now names `retention`. `M`, months and years are refused. Of 29 variants of a sample
file (line ends, encodings, pasted characters), 17 read the same, 12 were refused with their cause, and none was misread.

## Other single slips

| Slip | Finding | Change |
|---|---|---|
| Releasing the wrong old hold | Expired the cut at once | It stays leased for an hour. A required flag was not built, because it would break scripts that rotate holds |
| Removing the retention key | Fell back to one day | Pending, like any lower value |
| A lower `disk_limit_bytes` | Standbys become full, and nothing expires early (`OperatorSlipScenarioTest`) | None |
| A lower `backlog_limit_bytes` | By reading: it drops an unsaved backlog, which leaves a gap but touches no saved cut. Values under 1 MB, such as 100 for 100 GB, are refused | None: the limit protects production's disk (P5) |
| A lower queue `retention` | By reading: it needs a restart, and trims production. Earlier cuts keep the messages | Takes a unit |
| `load` with production's file | Wrote test data | Refused |

## Recognizing a test cluster

Loopback addresses prove nothing: `init` and `promote` both write them. A marker file does not follow a promotion, and a key in
the file can be copied. Local clusters now get a version 8 UUID with the prefix `7e57`. Services verify the cluster id, and it
survives a promotion. A restored copy inherits the mark. Local clusters of 1.0.0 are recognized by a `[link]` table with every node on loopback.

Shared hosts are a warning and no error, because `init` without options and every local cluster have them.

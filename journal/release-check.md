# The release checks of 3.0.0

All runs were on one shared machine with 32 cores. Each ran once. "Before c4be5e05" is abb8ae29 with the first version of the drill and the new `identity` version, without operator roles and the audit log.

## Runs

| Check | Build | Result |
|---|---|---|
| `--version` in a clone, in the archive, and in a changed checkout | c4be5e05; abb8ae29 for the last | Names the commit, with `-modified` in the last. A new commit changes the name and causes no rebuild |
| The commit of a tree from `git archive`, and of a plain copy | c4be5e05 | The commit; none. Only the launcher's function ran, not a build of these trees |
| Data of cffb1d6, dffd5f36 and 85b82432, from `scripts/create-stored-backup --promoted` | Before c4be5e05 | The standbys restore all four held cuts of each with equal digests and dumps |
| `scripts/check-upgrade` from 85b82432, at 200 payments a second | Before c4be5e05 | Passed in 199 s. 12,248 payments of the 2.0.0 library and 6,124 of the new one, none failed. Two held cuts kept their digests, and no cut was flagged. The last cut and the warm copy had the services' 74,485 records |
| 2.0.0 on upgraded directories, and 3.0.0 on a later version, for all four roles | The same run | Each refused, and no file changed |
| `demo` from the archive | c4be5e05 | Passed in 78 s at a load average of 98: no violation in 270 cuts |
| `demo --services real` from the archive | c4be5e05 | Passed in 76 s at 64: no violation in 278 cuts |
| `demo` in a fresh clone, with `taskset` on two cores, after its build | c4be5e05 | Passed in 69 s at 54: no violation in 227 cuts, p99 loss window 1.8 s |
| `demo` in a fresh clone, on all cores | ef8e76b0 | **Failed** at a load average of 88, beside other builds: no violation, but only 95% of the offered writes completed |
| The same on the idle machine | 5afc1b1a | Passed in 83 s with its build: no violation in 259 cuts, p99 loss window 153 ms |
| `scripts/check-upgrade` from 85b82432, with its stricter check | ef8e76b0 | Passed in 236 s |
| `scripts/test` in a fresh clone | b5951659 | Passed in 1,394 s |
| `pip install` of the archive's Python package | c4be5e05 | Installs and imports |
| 21 commands on PostgreSQL, Kafka and S3, and 39 with mostly bad input on a cluster with an archive and failover hosts | Before c4be5e05 | See below |
| 29 variants of a configuration with external sources, such as other line ends and encodings | Before c4be5e05 | The same result, or an error that names the cause |

## What they found

| Find | Change |
|---|---|
| By reading, 2.0.0 took the `identity` file of a 3.0.0 directory for its own, so nothing stopped it before the first value that it cannot read | The file has version 7. It must differ from 1 and 2 in two bits, or it reads as damage |
| `drill` failed for external sources, after the download | [It checks them](external-drills.md) |
| `follow` kept a copy of Kafka and S3 that could never be promoted, and status then reported it as lagging | Refused at once |
| `promote --dry-run` promised their promotion. `promote` downloaded the cut before it refused, and left it in `--output` | Refused at once |
| `config seeds` printed an empty line for them. By reading, `config check` and `host` accepted `[[host]]` tables | Refused |
| `config check` warned every user of Kafka or S3 about `adopt` after a promotion | Omitted where there is no promotion |
| `local up` listed the first of an agent's two ports for both processes | It reads the listening port, because that depends on the order of their starts |
| A key that `--destination` does not take gives an empty list of valid keys | Open |

Storing the commit in the build was rejected: either each commit rebuilds, or a build keeps the name of an earlier commit.

## Not run

- A `wait` with the earlier library during the upgrade.
- Data of dffd5f36 after c4be5e05. No test has it.
- A build on two cores.

## Open bugs without a test

KB30 has a deterministic trigger: after a skip of 1,000 epochs, the simulated status showed a span of 102 s in a cluster that was 2.8 s old. So has KB366: with 400 ms for each sync on all standbys,
three seeds had 5 or 6 takeovers in 6 s. KB42, KB43, KB45 and KB58 depend on the hardware or have no trigger, and KB47 is a limit of the design.

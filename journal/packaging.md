# The archive, the units and the example

## Problem

Crosscut ran only from a checkout, with a JDK and Maven, and wrote its start-up cache beside the sources. An operator needs a
read-only installation on a plain runtime, under a supervisor. Figures are from a 32-core machine with a load average of 60 to 110.

## The start-up cache

An ahead-of-time cache fits one Java build and one set of jar files. Creating it took 24 s (41 s of CPU) and 57 MB. Three alternating
runs of `config check`:

| Cache | Wall time, s | User CPU, s |
|---|---|---|
| Off | 1.17, 1.18, 1.10 | 1.49, 1.53, 1.46 |
| On | 0.78, 0.82, 0.91 | 1.06, 1.01, 1.11 |

| Option | Verdict |
|---|---|
| Ship the cache | Not built: useless on any other Java build |
| Create it on the first command | Not built: that command could be `promote`, or a node's restart after a Java upgrade |
| Create it in the background | Not built: a command would leave a training cluster running |
| **At installation, and on `demo`, `bench` and `local up`** | Chosen: these start a dozen JVMs and are never urgent. A Java upgrade silently ends the gain until the step is repeated |

One launcher serves the checkout and the archive, so both run with the same JVM options.

## Keeping the test rig out of production nodes

The CLI depended on the rig for five commands and two hidden options. The start-up cache preloads every class of the class path that
its training run used, so `-Xlog:class+load` showed 223 classes of the rig in `standby --help`. Now the rig depends on the CLI, and it shows none.

| Option | Verdict |
|---|---|
| `ServiceLoader` on one class path | Not built: the training run uses the rig, so the cache would still preload it |
| Append the rig to the class path of some commands | Not built: the launcher would have to know those commands and options, and the training would need one JVM for the nodes and one for the rig |
| **A class loader for `lib/bench`, created on first use** | Chosen. The cache preloads nothing of a custom loader, and the training stays in one JVM |

Median wall time in ms of 11 alternating runs, at a load average of 7. The ranges overlap in every row.

| Command | Before | After |
|---|---|---|
| `--version` | 549 | 535 |
| `--help` | 516 | 540 |
| `standby --help` | 624 | 638 |
| `config check` | 585 | 603 |
| `local ps` | 594 | 549 |
| `bench --help` | 2,485 | 2,539 |

## The units

The usual hardening breaks three mechanisms. `RemoveIPC`, `DynamicUser` and `RuntimeDirectory` delete control blocks within a boot.
Separate users or process namespaces stop the spare from killing a hung agent. `ProcSubset=pid` hides the boot id. Without those,
`systemd-analyze security` rates each unit 1.7. One prefix drop-in holds the settings, instead of seven copies.

The units pass `systemd-analyze verify`, but have not run under systemd. The commands of docs/guides/install.md ran on seven network and
mount namespaces, with mocks of `ssh`, `sudo` and `systemctl --now` that started each `ExecStart` as the user `crosscut`; five hosts skipped the
start-up cache. The cluster became healthy, and the warm copy was promoted. The system call filter and the file system protection are untested.

## The example

Copying the Error Prone and NullAway setup into the example's pom would have doubled it, and the copies would drift. Instead,
`examples/pom.xml` compiles the same sources inside the reactor with the project's checks, and `scripts/test-archive` builds the
independent pom with Java 17 against the archive's repository. The published poms are flattened, so that an application does
not download the parent's Netty and Jackson imports.

Wrong guess: picocli's completion script could come from the running command line. That has only the selected subcommand, for
start-up speed, so the script completed nothing else. The archive test found it.

## Configuration errors

Jackson's TOML reader keeps no positions for values, reports a misspelled required key as a missing one, and does not name a
duplicate key. A second parser for positions would be a large dependency that could disagree with the first, and was not tried. An index
of table headers and line-leading keys, built only after an error, gives the line of every key but those in inline tables.

29 variants each of a configuration and a workload file (encodings, line ends, pasted text) were never misread. Two messages did not
name the cause: bare carriage returns, now accepted, and a Markdown fence, now named. `100ms` and `10GB` are refused with the remedy
instead of parsed, because each key's name already has its unit.

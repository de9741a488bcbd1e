# The age when a clock omits time

2027-01-08.

## Problem

A hypervisor that pauses a VM also stops its monotonic clock. The simulator paused processes but never clocks, so it could not see
this. With `SimulatedHost.suspend`, the old code failed four of the five cases of `ClockPauseScenarioTest`. After a pause of 30 s it
proved an age of -29.8 s, and 3.5 s at a loss window of 33.5 s.

Two choices that tightened the bound had made one bad clock decisive:

- Readers took the *least* age of the nodes.
- Coordinators kept the *best* beacon for ever, and extrapolated it. It decays by the drift margin of 0.2%, so an error of 30 s lasts four hours.

## Options

Only the chosen ones were built.

| Option | Verdict |
|---|---|
| Refuse negative ages only | Misses every pause that is shorter than the true age, which is the case in an outage |
| `CLOCK_BOOTTIME` | It counts a suspension that the guest kernel knows of, but not necessarily a pause by the hypervisor |
| Standbys correct their clocks from each other's messages | A pause can directly precede an answer, so the answer still needs a second clock that was read after the request. Each exchange also adds a drift margin, which compounds |
| The greater of the monotonic and the node's own wall-clock interval | A paused guest's wall clock is wrong too until NTP steps it, and any forward step would overstate the age for a whole outage |
| **The greater age of two nodes, and no proof from one** | Chosen. The reader asks two nodes anyway |
| **Only the last five beacons count** | Chosen. A paused node is a valid witness again after 0.5 s |
| **The epoch count contradicts a clock** | Chosen. It needs no state, and covers two or three paused nodes as soon as they hear a coordinator |

## Details that the maximum needed

- The node whose watermark lags by one cut reports an age that is one epoch greater. The reader already has it persist the newer
  watermark, and now uses the age in that second answer. That answer can be for a still newer cut, and is then no bound, so the ages are kept by node.
- A rebooted node proves nothing until the next cut. If it answered first, the age would alternate between a value and null for a whole outage.
  The reader waits up to 50 ms for the third node, only when it has exactly one proof.

A wrong guess: counting epochs from the saved cut. A restarted agent's backlog carries no new evidence, so the age is still measured from an old
record while the saved epoch rises. The count then fell until it matched the wrong age, 22.0 s at a window of 22.1 s. It now starts at the evidence's epoch.

## What remains

If both answering nodes omit time and hear no coordinator, nobody in the standby region has a better clock. The seeded runs suspend
any host, but only one catalog node in a run. A mutant that takes the least age again is caught by seed 4.

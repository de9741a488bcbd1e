# One benchmark runner for one host and many

2027-01-08. Runs on separate machines used a Python harness of 1,195 lines. It parsed workloads again, applied only `kill` and `pause`, took the first
process for `hottest`, and checked about 900 writes a second of 424,000. So the figures of one machine and of many had different meanings.
[docs/bench-hosts.md](../docs/bench-hosts.md) describes what replaced it.

## Decisions

None of the alternatives was built; their sizes are computed.

| Choice | Alternative | Why |
|---|---|---|
| Every host runs the whole schedule, and an operation on another host's process does nothing | The observer tells each host which fault to apply | That is a command channel. The emulated network also acts on the connecting side, so every host needs every partition anyway |
| The observer shares what a dynamic target depends on, when the fault is due | Each host asks for the status itself | Two hosts could see different leaders, and kill two or none. 100 hosts would also poll the standbys |
| Each history stays on its load host, which gets the markers and returns the oldest missing acknowledgement of each cut | Merge the histories on the observer | 65 s at ten times the peak are 275 million writes: 11 GB to send and hold, and ten minutes overflow the 31-bit write ids |
| The observer reads a restored cut once, and sends 20 bytes of each record to its writer's host | Each load host reads the restored services | That sends the whole cut across the link once for each load host |
| A key has a suffix for its load host, after the part that routes it | Separate key spaces, as the harness had | Those hid the skew: the busiest stream's share fell with the number of loaders |
| | Shared keys | The check of a restored key needs all writes to it in one history |
| A line through the best round trips, with a measured bound | Wall clocks | `step_clock` and the machines' own time service move them, and they give no bound |
| The hosts file names the hosts that may disappear | Every loss passes, or every loss fails | The first would hide a runner that crashed; the second would fail each run with a real power loss |

Every value is encoded and decoded in a local run too, so the local tests cover the encodings.

## Wrong guesses

- **The bound on the clocks.** I first took the worst of the best round trips in each 2 s, leaving out those above twice the median. That gave 42 ms on 6 and
  17 machines, but up to 116 ms on 103 small ones. A delayed window says nothing about the clock, so its neighbours now bound it, with 1,000 ppm of drift between them.
- **Saturation for each host.** Four hosts on one machine each saw idle cores. The stall check relaxes its limit on a saturated machine, so hosts with one boot id
  are now summed, as a local run's processes are.
- **The time of a run.** At the peak, the four restores of `single-faults.toml` take about six minutes on one host, and the load one.

## Limits

- A load host's memory grows by about 70 bytes for each of its writes: 9 GB for ten minutes at 212,000 a second. The loss window alone could be computed in constant
  memory, but the check of restored content needs each write.
- The order of two writes from different load hosts is checked only against the markers, and a consumed topic cannot use more than one load host.
- With the observer, the loss window and the checks are lost. A second observer would double the polling of the standbys.
- The harness's `probe` is gone; `iperf3` and `fio` measure the raw network and disk.

# Checking the promises from outside, without a shared clock

## Problem

`bench` judges a run on one machine's monotonic clock. On separate machines there is no shared clock, the wall clocks are
stepped on purpose, and the check must not trust the product's timestamps or code. It needs two facts: which writes a cut
contains, and when a write was acknowledged relative to a line of `status`.

## Options

| Question | Option | Result |
|---|---|---|
| Time | Wall clocks | Not built: the faults include steps of an hour |
| | An offset from half the round trip | Not built: a one-way delay would create false violations |
| | Bounds from each query's send and receive time | Chosen. The interval is one round trip wide (median 1.2 ms on loopback), and only its safe end can raise a violation |
| Time of a status line | Its arrival | Not built: a delayed observer would blame the product |
| | The last empty poll of the pipe before the previous line | Chosen. At one line a second it proves only errors above 1 s, so `status` gained `--interval` |
| Content of a cut | The epoch in each reply's token | Not built: it is the product's own timestamp |
| | Restore and dump | 10 to 17 s for 0.2 to 1.5 million lines on a busy machine, so only for a few cuts |
| | Markers from `cuts show` | 3.7 CPU seconds a cut on a busy machine, or 2.8 with an ahead-of-time cache. Chosen for a sample, and compared with the content of every restored cut |

## Does it find real bugs?

Five of the simulation's mutants were applied without reading them. Each ran for about a minute on a local cluster with two
recorders, while the agents were paused in turn for 250 ms, two standbys were killed, and the region was lost. `status` printed
once a second.

| Mutant | Violations |
|---|---|
| `rule-02-ignore-token` | 13 of `markers_not_closed` |
| `rule-04-reply-with-record-epoch` | 1 of `markers_not_closed` |
| `rule-05-marker-at-committed-position` | 25 of `markers_not_closed` |
| `rule-15-age-from-later-time` | 3 each of `age_understated` and `age_outdated` |
| `rule-10-save-on-one-node` | None |
| No mutant, with more faults | None, in 122,849 operations, 240 cuts and 8 restores |

None of the restored cuts showed the three closure bugs. Only a few cuts are wrong, so checking many cuts by their markers
matters more than restoring more of them. The rule 10 mutant announced no cut while two standbys were down, so the record held
nothing wrong. Exposing it probably takes a standby that is ahead of the others when it is lost.

## Wrong guesses

- **Showing the newest cut first** seemed the way to keep the bounds tight. On an overloaded machine it reached 126 of 2,929 cuts,
  in clusters, and missed the cut at which a 12 s outage stalled: that phase's loss window was bounded only by 0 and 16 s. Stalled
  cuts now go first, and the others in the order of their trailing zero bits.
- **A sound bound was taken for a useful one.** That run counted all 13,061 status lines as checked. Lines with loose bounds are
  now `undecided`, and too many of them make the promise `incomplete`.

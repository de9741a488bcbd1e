# What a command says about a cut

2027-01-08.

`restore --time` beyond the backup returned an earlier cut with exit code 0. `ended_at` was 12 s before a delete in its cut.
`promote` and `follow` did not mention a flag, and `restore --json` did not say that newer cuts may exist.

## The end of a cut

`ended_at` was the coordinator's time of opening the next epoch. That is a lower bound: a late marker adds later writes. It is now the
latest marker's placement time, rounded up, and the old value is `next_epoch_opened_at`. The maximum of both was not chosen,
because a coordinator's wrong clock would enter a time that otherwise depends only on the sources.

`--time T` is refused when `T` is after the newest cut's `ended_at`. Refusing only when the newest cut would be chosen was the
alternative, but it accepts times up to `max_clock_error` beyond the backup. `CutSelectorTest` had required the old answer for
the ten seconds after its newest cut, and now requires the refusal for each of them.

Without coordinators, two consecutive cuts can be hours apart with no gap between their numbers. A time between them now gets the same
warning as a time in a gap, and the result has `ended_at`.

## Flags

Each command had its own text, or none. `CutCaveats` now supplies the fields and the warnings. A break can be reported after a cut
that it flags, so `restore` reads the caveats again when it has finished, and `follow` does so every second.

`drill` already listed breaks, and fails its loss-window check with one standby. `stranded` named only breaks after the final cut's
generation began, and now also warns of a flagged final cut. `cuts show` lacked `newer_cuts_may_exist`.

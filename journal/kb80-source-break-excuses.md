# KB80: a `source_break` phase disabled most of the history check

**Found by** the project's own records.

**How it showed.** With that phase, 15 of 27 checks were omitted for the whole run. Any gap excused any missing confirmed write, and any flag passed, so a bug that flagged
every cut was [found only by eye](outside-check.md#findings). The check had also missed the mutant `rule-10-save-on-one-node`.

**Cause.** The history did not say which streams lose writes. No schedule had lost a standby that was ahead of the others.

**Fix.** The phase needs `--broken`. Every check now runs, and omits only those streams' positions from the phase's start on. A gap excuses only a write to them from before the phase's end, and only if it
follows the start. A flag on a cut that was outdated 2 s before the phase is a violation.

**Tests.** `VerdictTest.failsOnDoctoredHistoryDespiteBreakPhase` and the four cases after it. The existing cases now start their phase before their gap; they had relied on an earlier gap as an excuse.
One run on real processes, with a rolled-back database and a reseed, had no violation in 861 cuts and three restores. Its restore of an unsaved cut timed out under load.

## The mutant on real processes

With two standbys down, agents stop shipping, which hides the mutant. `scripts/check-lagging-standby` instead slows one standby while another is down, and then loses the third.

| Run | Mutant | Unchanged code |
|---|---|---|
| 1 | The cluster did not start: standbys refuse a peer whose configured address differs | The same script |
| 2 | `restore_failed` | `restore_failed`. The script had restarted the slow standby, which then waits for both peers |
| 3 | `restore_failed` and `saved_epoch_decreased`: cut 371 was announced, and 362 was left | No violation of P1 to P3 |

Run 2 also ended the observer, which could not parse the status line `unknown`. It now skips that line (`CliOutputTest.skipsStatusLineWithoutAnsweringStandby`).

**Cost.** An earlier history with a `source_break` phase is refused. The script takes about two minutes, and is not part of `scripts/test`.

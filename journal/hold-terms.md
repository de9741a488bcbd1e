# Ends of holds, and the schedule

## Problem

Month ends must be kept for years, and nobody places or releases a hold at midnight. Dates need a wall clock, but rule 14 lets no step of a wall clock expire anything early.

## The end

| Option | Outcome |
|---|---|
| The leader's wall clock | One wrong clock releases seven years of holds |
| Catalog time alone | It can jump ahead when a log is recovered from a store with other times |
| Both must have passed | Chosen. A hold is late by the drift margin of 0.2% (5 days in 7 years) and by the catalog's downtime |

After the loss of the log, catalog time may start again, so the deadline is limited to the hold's whole duration from then.

## The scheduled cut

`restore --time` finds the last cut before a time by reading manifests, which blocks, and which fails once that cut has expired. The leader already has the watermark's age evidence, which proves that the newest cut has every write
acknowledged before a coordinator's time. The schedule holds the first cut whose evidence is after midnight. It lacks nothing of the day, and normally has one or two epochs of the next.

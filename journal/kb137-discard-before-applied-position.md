# KB137. `--discard-log-from` deleted log and still could not start

**Found by** an independent test of the stand-ins.

**How it showed.** After one flipped bit, the server named a position. With that position it deleted the rest of the log, and then refused to start because
its store was ahead of the log.

**Cause.** The replay starts at the checkpoint, which is stored four times a second, but a flush has every applied block. Damage between the two counted as lost
writes, although the store had them.

**Fix.** Such damage needs no option. The server first reads the log from the applied position without changing anything, so any position that it names is one
at which it can start. It then moves the checkpoint there. The skipped entries held the results of writes, so it deletes all sessions, and resent writes get
`SESSION_EXPIRED` instead of being applied twice. The applied position now has its timestamp. `dump` and the recovery of a full disk also start there.

**Tests.** `DamagedDirectoryRestartTest.serverSkipsDamagedEntriesThatItsStateHas` and `serverStartsAtTheDiscardPositionThatItNames`, and
`ResendTest.writeInASkippedEntryHasAnUnknownOutcome`. The earlier test required the refusal of damage that the store had applied, which S8 does not ask for. Its
replacements require a start with every row for that damage, and an unchanged log until the right position is given for damage on both sides.

**Cost.** 20 more bytes in the store for each block. With a store that an earlier release wrote last, the skipped entries' timestamp is unknown, and the clock
continues from the checkpoint and the open epoch.

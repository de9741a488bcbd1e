# KB2641 to KB2643: what the PostgreSQL round trip found

**Found by** `RoundTripTest`. A seed chooses the segment size, checksums, settings of the server and the agent's role, encodings, tablespaces, tables, sequences, large objects and prepared transactions,
with restarts, crashes and takeovers. It compares the recovered copy through `pg_dumpall`, and runs `pg_amcheck`.

| Bug | Symptom | Cause | Fix |
|---|---|---|---|
| KB2641 | The copy lacked a tablespace of `allow_in_place_tablespaces`, without an error | With `TABLESPACE_MAP`, version 15 sends nothing below `pg_tblspc` | Such a server's base backup omits that option, and the directory is restored like the other tablespaces |
| KB2642 | With a small `work_mem` and `temp_file_limit = 0`, a seeding failed | The query of `pg_settings` spilled | The agent's sessions set `work_mem` |
| KB2643 | An unlogged sequence from just after a restart had no row in the copy | No cut had it yet, and the server's replay leaves such a file empty | [Extra searches](kb2565-estimated-sequences.md) |

**The long runs** had seeds 100 to 239, of which 133 agreed. Five differed only in the dump's format, because the copy has no server setting of production; the test now fixes `bytea_output`.

**KB2644 is open** (seeds 174 and 211). `ALTER SEQUENCE ... SET LOGGED` keeps the sequence's count of values that are logged in advance, although none was. The next 32 or fewer values write no WAL, so a copy repeats them.
Any replay of that WAL lacks them, and the agent reads only unlogged sequences. A `setval` or a checkpoint after the statement ends it. `RestoreTest.sequenceContinuesInTheCopyAfterSetLogged` is expected to fail.

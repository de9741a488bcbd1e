# KB158. `dump` wrote to the directory

**Found by** an independent test of the operator's tools.

**How it showed.** After a dump as root, the service's user could not read the new files in `state/`.

**Cause.** The dump opened the store and the log for writing, to replay the unflushed records.

**Fix.** It takes a shared lock, scans the log, and replays into a temporary store that has symbolic links to the tables.

**Tests.** Both cases of `ReadOnlyDumpTest` found changed files without the fix. The case passes.

**Cost.** The temporary directory needs space for the unflushed records, which is up to two log segments. A killed dump leaves it behind.

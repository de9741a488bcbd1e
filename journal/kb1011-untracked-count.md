# KB1011: a new PostgreSQL agent counted tracked commits as untracked

**Found by** reading the project's records.

**Cause.** A marker can fall between a transaction's token and its commit. An agent that started at that marker had not seen the token, and assumed changes without one.

**Fix.** `TokenScanner` first reads the tokens in up to 4 MiB before its start. `ClosureTest` replaces the agent between a token and its commit, and counted 1 before.

**Cost.** That read, at each takeover and after each seeding.

**What remains.** The slot retains only the marker's own segment, so a token in the previous one is missed. A commit without any row change, such as that of `ANALYZE`, still counts in an agent's first cut: nothing proves
that it had none before the start. Both only count too many. An autocommit batch stays atomic, which [the released documents promise](kb1213-jdbc-equivalence.md).

# KB269: a connector's dotted key gave an invalid configuration

**Found by** an independent test of connectors. With a map key such as `public.ledger`, `promote` exited with 2, and `restore` wrote a file that no node accepted.

**Cause.** `ConfigFiles` wrote table headers without quoting. It also omitted every empty array, which changes a map and removes a required set.

**Fix.** The TOML library formats each key of a header, and only empty arrays outside all tables are omitted.

**Test.** `ConfigTablesTest`, which fails without the fix.

**Cost.** None.

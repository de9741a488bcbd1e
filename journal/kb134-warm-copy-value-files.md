# KB134. A warm copy never freed overwritten values

**Found by** an independent test of failover.

**How it showed.** The copy had 1,166 MB for 27 MB of live data, and gained a value file every second.

**Cause.** Only a server ran `ValueFileCollector`. One live value keeps a whole value file, and RocksDB merges none that has no garbage.

**Fix.** `RestoredStore` runs the collector at each sync. While a store has many small value files, flushes keep values in the tables, and
only compactions create value files. That also applies to servers.

**Tests.** Both tests of `WarmCopySpaceTest` failed without the fix. The case passes.

**Cost.** A follower rewrites live values as a server does. At low write rates, values are written once more. Neither was measured.

# KB153: `cuts list` skipped cuts, or exited with 2, while cuts expired

- **Found by:** an independent test of the operator's commands.
- **Cause:** the command read the floor once for its ranges, and again for each range's cuts.
- **Fix:** it reads the cuts of one reading. If their data is deleted meanwhile, `CatalogClient.readUnexpiredCuts` starts over with a new reading.
  `restore --time` and `retention lower` had the same mistake, and use the same method.
- **Test:** `ListingCommandsTest.listsEveryCutThatItCallsRestorable`, which failed before.
- **Cost:** none.

# KB33: authentic tokens were refused as forged

2027-01-08. Found by the project's own records, and shown on real processes by an independent test.

**Symptom.** A database rebooted without both `epoch-key` files while its agent was down. A lagging queue refused its tokens, and an importer's repeated message preceded its row in an unflagged cut.

**Cause.** Without the key the service sent no MAC. One that never had the key forgot the copied MAC at a restart. The client then [discarded the import](kb123-forged-import-unorders.md).

**Fix.** The state store keeps the key too, so it is lost only with the data. A service without the key puts the copied MAC into the first record of the epoch and into its checkpoint, and takes it from there at a restart.

**Test.** `EpochAuthenticationTest.serviceThatLosesBothKeyFilesWithoutAnAgentKeepsItsKey` found no key without the fix, and `serviceWithoutTheKeyRepeatsTheMacAfterARestart` had its message refused. The reproduction and its control pass unchanged.

**Cost.** One entry in the state store, and one background flush for each change of the key.

**What remains.** A disk from before the key accepts forged epochs until its agent runs. Without a secret, they look like authentic ones.

**An independent test of the fix** upgraded a cluster of dffd5f36 one node at a time, overwrote both key files of the database, rebooted it without its agent and killed it once during its start. A lagging queue accepted its token, and it refused a forged one.

# KB112: a promoted cut lost its flag on new standbys

**Found by** an independent test of failover.

**Symptom.** A flagged cut was promoted and backed up to empty standbys. Their cuts had a message without its row, and `flagged` was false.

**Cause.** Breaks are stored in the topology and the catalog, and a separate backup has neither. Nothing in the promoted directory passed them on.

**Fix.** `promote` writes `inherited_break` into the `[[agent]]` table of each source with a break that flags the final cut. A leader that
starts from an empty topology adds these breaks with the first epoch, so no cut precedes them. A continued backup ignores the key. The
configuration carries it, and not a source's directory, because that works for every connector.

**Test.** `PromotionSafetyTest.separateBackupOfAFlaggedCutIsFlaggedUntilItIsAcknowledged`; without the change in `ChangeQueue`, the flag is
false. The case and its control pass.

**Cost.** A new configuration key, which earlier releases refuse; it is written only for a flagged cut. A further new backup from the same file
is flagged again until the key is removed. A directory that an earlier release promoted has no key.

**Rerun on 794c9a23.** The case passes in a copy that promotes and restores with `--accept-flagged`.

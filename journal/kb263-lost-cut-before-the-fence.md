# KB263: `--accept-loss-after` fenced and timed out

**Found by** reading that option's code, and shown in the simulator.

**Cause.** The command selected the cuts to drop before the fence. If one more was saved, it chose that one, and waited for two standbys to store it although it needed the same lost data.

**Fix.** After the fence it reads the lost cuts again, and drops the later ones too if all are lost. An intact one is still promoted.

**Test.** `DamageScenarioTest.promotionAlsoDropsALostCutThatWasSavedAfterItsCheck` times out without the fix.

**Cost.** One more read in that case.

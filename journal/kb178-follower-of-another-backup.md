# KB178. A follower of other standbys kept reporting its old cut

**Found by** an independent test of the operator's tools.

**How it showed.** Its file got the standbys of a separate backup, whose epochs count from 1. It printed cut 1149 while that backup was at
cut 165.

**Cause.** It waited for a higher epoch, and compared nothing else.

**Fix.** It exits with 2 if two standbys confirm a newest cut below its own, and says to follow into a new directory. It does not delete the
copy, which is a valid one of the earlier backup.

**Tests.** `ReplacedStandbysTest.followerExitsWhenItIsRedirectedToASeparateBackup`, on real processes, failed without the fix.

**Cost.** None.

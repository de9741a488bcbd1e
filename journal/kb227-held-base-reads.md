# KB227: restores of a held cut blocked all deletion

**Found by** an independent test of expiry.

**Symptom.** During repeated restores of a held cut, one standby grew from 77 to 250 MB in 26 s and was full.

**Cause.** Any read of a base below the floor delayed all deletion by 5 s, although a held base is never deleted.

**Fix.** A read of a held or leased cut's base delays nothing.

**Test.** `ReadGraceTest`.

**Cost.** None.

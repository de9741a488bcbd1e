# KB172. A test restored a cut that was not saved yet

**Found by** a run of CI on dffd5f36.

**How it showed.** `GroupRestoreTest` failed with "cut 40 is not saved; choose a cut from 1 to 39".

**Cause.** Its helper waited for a token, and returned the token's epoch. A wait can confirm an earlier cut.

**Fix.** The helper returns the cut that `wait` prints. Every other test that takes an epoch from a context waits for that very epoch before
it uses it.

**Tests.** `GroupRestoreTest`. The race was not reproduced here; the cause is from reading. No assertion changed.

**Cost.** None.

**Second reader.** An independent reading found the test as strict: `parseJson` still requires the exit code 0, and the confirmed cut
contains the round's writes.

# KB1030: the index was smaller than the peak

**Found by** reading the documentation.

**Symptom.** By calculation, 4,000 uploads a second give 3.6 million versions within `max_upload_s`, and the index had 3 million. A listing then finds the evicted ones, which are shipped again, and each closure took only 200 of them.

**Cause.** A hash table of fingerprints and times took 21 bytes for each version, and each listing copied its keys.

**Fix.** Each second's fingerprints are one sorted array, at 8 bytes for each version. A listing shares the arrays, and marks what it has seen in bit sets. The same 96 MB now hold 12 million. A listing knows each version's time. A token may not, so the
last 90,000 to 180,000 additions are also in hash sets, and an older version without a time costs one request. A closure takes 500 listed versions, which is the listing's default pace, and downloads the next ones in the background.

**Test.** `VersionIndexTest.hasEveryVersionOfThePeak`.

**Remainder.** By calculation, an uninterrupted peak still exceeds the index after about 50 minutes. A listing of 5,000 versions a second gains little on a bucket that grows by 4,000, so each takes about twice as long as the last, and the index must span two.
Not built: a digest for each evicted second, which a listing compares. It needs no memory for each version, but one unwrapped write makes its whole second uncertain.

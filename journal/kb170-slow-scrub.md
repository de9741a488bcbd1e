# KB170. A scrub pass could take far longer than a week

**Found by** an independent test of the standbys, which measured 200 small deltas a second.

**Cause.** The rate was computed from the stored bytes, but each delta was also charged 16 KiB. At most one step of 4 MB started in 250 ms, on one
thread. A restart began a new pass.

**Fix.** The rate counts that overhead and aims at half a week, because data that arrives during a pass is read by the next. Steps are timed from the
previous deadline, and use four threads above the minimum rate. The file `scrub` stores what remains of the pass.

**Tests.** `ScrubProgressTest`. No pass over a store that needs days was run.

**Cost.** A large store is read at twice the former rate or more, and a small file is replaced every 5 s during a pass.

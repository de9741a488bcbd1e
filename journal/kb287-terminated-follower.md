# KB287: a terminated follower stayed in `lagging_followers`

**Found by** an independent test that ended `follow` with SIGTERM, as `systemctl stop` does. Status kept warning about that follower.

**Cause.** The JVM exited without releasing the lease, and the standbys list a follower whose lease lapses for a day.

**Fix.** A shutdown hook releases the lease. `restore` still keeps its lease for 60 s, because repeating the command needs the same cut.

**Test:** `FollowerShutdownTest`.

**Cost.** The exit takes some seconds while the catalog has no leader. The lease no longer covers a restart of the follower, so one that is a whole retention behind may have to copy the bases again.

**Limits.** A follower that had not advanced for 30 s before the signal stays listed.

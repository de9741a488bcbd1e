# KB2621: an election waited for a timeout from an overload that had ended

**Found by** reading, after `FleetFailoverTest` had no catalog leader for 15 s on [starved cores](test-command.md). That this caused the test's failure is still an inference.

**How it showed.** In the simulator, all disks are slow, the leader is killed, and the first pre-votes are lost. The disks and the network are then healthy, but no member is elected for over 5 s.

**Cause.** The election timeout is five times the majority's latency, which is at most 2 s, with 50% of jitter, and up to three times that after a tied vote: 10 to 45 s. The measured latency falls within 4 s of an overload's end,
but a timer kept the delay with which it had started. One slow batch is not enough, because the measurement at most doubles with each.

**Fix.** `RaftTiming.Timer` compares a delay above 500 ms with the present latency every 500 ms, and shrinks it in proportion. The jitter and the order of the members stay. A timer never grows.

**Test.** `GroupMemberTest.repeatsAFailedElectionSoonAfterTheDisksHaveBecomeFast`; seed 2 fails without the fix.

**Cost.** None measured. While the latency stays at 2 s, a failed election still waits 10 to 45 s. With 1.7 s for each sync, the simulated members did not converge within 30 s.

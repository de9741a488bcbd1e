# KB390: two checks counted epochs as if each lasted one interval

**Problem.** An [overload](overload.md) lengthens epochs to 2 s. A standby withdraws its age if the opened epochs contradict its clock, and suspects a rollback if a peer has missed 1 s of cuts. Both counted epochs, and so
missed up to 20 times as much. After 20 s of overload, a simulated pause of all standbys for 8 s went unnoticed.

| Option | Verdict |
|---|---|
| Compare the coordinators' wall clocks | A step would withdraw the age for a whole outage |
| The leader's monotonic clock in each record and report | Exact, but only while that leader runs |
| Coordinators report the ages of their long epochs | The list needs a limit, and the check ends there |
| **Each record has the number of intervals that overloads have added so far** | Chosen. The epoch plus that number is a clock that survives a change of leader, and it takes no byte without an overload |

Only the chosen option was built. It counts no time in which the leader could not commit, which the checks never saw.

`RollbackDetector` asks two questions. Whether the answering peer has missed cuts uses the new clock. Whether the third node was current still counts epochs: with the clock, a lag of one long epoch would make that node look
absent, and remove a suspicion.

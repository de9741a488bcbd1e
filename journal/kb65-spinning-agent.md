# KB65: a spare needed 10 s to replace a spinning agent

**Found by** a review of the promises: one page allowed 1 s for any failed agent, and another 10 s for one that runs without responding.

**Cause.** `AgentWatchdog` asked only whether the active process had a runnable thread. A process that waits for a processor has one too, and
[killing it adds to the overload](overload.md).

**Fix.** The heartbeat names the event loop's thread. After 200 ms without a heartbeat, the spare samples that thread's user time. It kills the process
if the thread then uses three quarters of a processor for another 200 ms. A heartbeat of an earlier build names no thread, and an earlier spare ignores the field.

**Still open.** The limit stays at 10 s in three cases:

- The agent is seeding, or has been over 1 s behind or not shipping in the last 10 s. A long task and an endless one look the same after 400 ms. Each successor
  would repeat the task or the seeding and be killed in turn, which would stop the backup for good.
- The host is so overloaded that the loop gets less than that share.
- The loop is blocked while another thread runs, such as the garbage collector.

**Tests.** `SpinningAgentTest` watches a shell loop. `killsASpinningProcess` fails without the fix, and the first open case is an expected failure. No real agent was made to spin.

**Cost.** A task that computes for 400 ms on the event loop of a caught-up agent now causes a takeover.

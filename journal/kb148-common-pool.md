# KB148. Waits ignored their timeout while the common pool was busy

**Found by** an independent test of the client library.

**How it showed.** Four callbacks that blocked made a wait of 2 s take 37 s.

**Cause.** Requests, retries, timeouts and callbacks all ran on `ForkJoinPool.commonPool()`. `HttpClient.sendAsync` completes there whatever its executor is.

**Fix.** Both libraries use their own timer and threads (`ClientThreads`), and the blocking `HttpClient.send`. A task that blocks causes another thread to start.

**Test.** `WaitEnvironmentTest.waitTimesOutWhileTheCommonPoolIsBusy`.

**Cost.** One thread for each open request, at most 64 for each standby, and one for each blocked callback.

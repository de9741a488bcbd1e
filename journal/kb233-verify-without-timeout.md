# KB233: `verify` waited without limit for a node whose reads hang

**Found by** reading `Verifier`, and shown with a scripted standby only.

**Cause.** The node's event loop kept answering that the pass was unfinished, which counted as progress.

**Fix.** An unfinished answer counts the bytes of each frame that was read. If that count stays unchanged for 120 s, the node is reported as failed.

**Test.** `VerifierTest.reportsANodeWhoseReadsHang`.

**Cost.** A standby of an earlier build counts only whole deltas, so it is reported as failed if one takes over 120 s.

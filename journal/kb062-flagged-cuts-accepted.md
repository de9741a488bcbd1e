# KB62: flagged cuts restored, passed drills and confirmed waits

- **Found by:** a comparison of the documents with the brief's P2.
- **Effect:** after a source had lost writes, `restore`, `promote` and `drill` exited with 0 beside a warning, and a wait succeeded with `flagged` set. A script or a
  payout that ignored the flag acted on a cut that may lack a dependency.
- **Cause:** the flag was only reported.
- **Fix:** `FlaggedCutPolicy` refuses such a cut without `--accept-flagged`, and names the newest restorable closed cut. Evidence can arrive at any time, so each command checks
  before its work and again before it returns the cut. `promote` checks before it stops the follower, just before the fence, and before it completes the directory.
  A wait stays pending until `acknowledge`, and is `UNPROVEN` for a flagged final cut.
- **Options:** a new wait state would fail in released clients, which parse its name. `HISTORY_BREAK` is final, but an acknowledgement ends a flag.
- **Tests:** `FlaggedCutWaitTest` failed before. `OperatorCommandsTest` and `LifeCycleTest` asserted exit code 0 for these commands, and now assert the refusal first.
  `TokenRulesTest`, `WaitTest` and `PaymentsExampleTest` asserted a flagged confirmation, and now assert none.
- **Reproduction scripts:** those that inspect a flagged cut need `--accept-flagged` on `restore` and `promote`. Their triggers and checks are unchanged.
- **Cost:** payouts that wait stop from a break until `crosscut acknowledge`. A failover to a flagged cut needs one more option.

# KB212: a standby counted frames that its log had lost

**Found by** the seeded simulation: "cuts 44 to 51 count as saved, but are not durable on two disks".

**Cause.** A checkpoint lists the frames of incomplete deltas, and a start replays only the log after it. When damage erased the log's end before the
checkpoint, the node still listed those frames, even if it had reported the damage. It completed the delta with them and confirmed the cut,
which then had one intact copy until the scrub found it.

**Fix.** Each start reads the newest 16 unassembled frames and delta entries of each sequence (`RecoveredDataCheck`). If one is unreadable or the log is
damaged, it reads those of all unsaved cuts. It fetches what is unreadable again.

**Tests.** `FrameStoreTest.forgetsCheckpointedDataThatTheLogHasLost` and `ErasedCheckpointedDataScenarioTest`.

**Cost.** Up to 32 reads for each source and base at a start. Other damage before a checkpoint is still unknown until it is read.

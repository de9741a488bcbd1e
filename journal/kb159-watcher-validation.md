# KB159: running nodes applied a file that `config check` refuses

**Found by** an independent test of configuration edits.

**Symptom.** A file with a gap in its stream numbers was applied by the backup nodes.

**Cause.** `ConfigWatcher` omitted the connectors' validation.

**Fix.** It validates like a start. An unexpected exception of a listener is now logged, and no longer ends the polling.

**Test.** `ConfigEditTest.watcherIgnoresAFileThatConfigCheckRefuses`. It was an expected failure before the fix.

**Cost.** None.

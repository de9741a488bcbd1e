# KB182: cuts with large positions did not restore

**Found by** an independent test of the clients, stand-ins and connectors. A connector had 64 streams with positions of 8 KiB. Status was `healthy`,
but `restore` exited 1 in 3 of 3 runs: each standby closed the connection over a reply of 67 MB.

**Cause.** `ReadService.readDeltas` counted 64 bytes for a stream, whatever its position.

**Fix.** It counts the positions. A restore prefetched up to 1,024 deltas, so `RecordFrameReader` now sizes its pages by the first marker. That part
has no test of its own, and assumes that a range's markers have similar sizes.

**Test.** `UnusualManifestTest.replyWithLargePositionsFitsIntoAMessage` got a reply above `Message.MAX_BYTES` without the fix.

**Rerun.** That connector restores and matches its model, also with 16 positions of 64 KiB after an outage of 30 s.

**Cost.** One more round trip for each range of over eight deltas.

# KB286: a command's first read timed out during its TLS handshakes

**Found by** one `verify` at a load average of 100, which got no answer from any running standby within 3.5 s.

**Cause.** The timeout of the first read of the watermark included the connections' setup, although the transport allows 10 s for a handshake.

**Fix.** Until any standby has answered, `WatermarkReader.readWatermark` repeats a read that times out in the reader's first 10 s. That also covers `restore`, `cuts`, `promote` and `drill`.

**Test:** `SlowHandshakeTest`.

**Cost.** If every standby that accepts connections is paused, such a command fails about 7 s later.

**Limits.** `status` and waits keep their timeouts. If only one standby answers in time, the reading is unconfirmed, as before.

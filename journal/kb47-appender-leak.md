# KB47. `DirectAppender` leaked its channel and buffer

**Found by** a review of the code.

**How it showed.** A descriptor stayed open after a failed constructor.

**Cause.** The constructor read the file's last block after it had opened the channel and allocated the buffer.

**Fix.** It closes both on any failure.

**Test.** `DirectAppenderTest`.

**Cost.** None. The entry's other two points, connector jars and waits during an upgrade from 1.0.0, are unchanged.

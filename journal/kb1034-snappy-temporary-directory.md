# Snappy needed a writable temporary directory (KB1034)

**Found by** reading. With the launcher's options and an unwritable `java.io.tmpdir`, the library fails with `UnsatisfiedLinkError`. An agent needs it for the tokens of a Snappy topic, and a restore for its records.

**Cause.** snappy-java extracts its native library into the temporary directory. The build extracted only the libraries of `lib/`, and this one is in `lib/connectors/`.

**Fix.** The build extracts it too, and the launcher names that directory in `org.xerial.snappy.lib.path`.

**Test.** `test_snappy_library` in `scripts/test-archive`.

# KB209. The payments example answered a forged token with 503

**Found by** an independent test.

**How it showed.** The answer told the caller to repeat a request that can never succeed. Nothing was paid.

**Cause.** A service refuses the token only at the first write, with the same code as for a wrong configuration.

**Fix.** `StandinException.isTokenForged` tells them apart, and the example answers 400.

**Test.** `PaymentsExampleTest.refusesAForgedTokenAsAnInvalidRequest`.

**Cost.** None.

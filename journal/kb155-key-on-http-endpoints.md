# KB155. The HTTP endpoints showed an object's key

**Found by** an independent test of the operator's tools.

**How it showed.** `/health/backup` and `/status.json` named a damaged object without authentication.

**Cause.** They served the agent's description unchanged.

**Fix.** `PublicStatus` replaces the description of a damaged or failing source, because a connector's error can name a key too. `crosscut
status`, which needs an operator's key, still has it.

**Tests.** `PublicStatusTest` found the key without the fix. The case passes.

**Cost.** The dashboard names the source, but not the object or the error.

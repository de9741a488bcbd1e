# KB123: a forged cookie removed the order of another payment

2027-01-08. Found by an independent test of the clients.

**Symptom.** After one scope imported a forged token, every token of that process had the forged epoch. Waits for them timed out. An importer was refused once, and its repeated message landed in an unflagged cut without its row. 1,024 forged imports evicted an authentic one.

**Cause.** Scopes shared their unverified imports, a token has only the greatest timestamp, and a refusal discarded it with all that it hid.

**Fix.** Three parts:

- A scope's import is in that scope's requests and tokens only, and is never discarded. A refused scope keeps failing.
- The client sends all scopes' unverified imports ahead of its next request on each connection (`ImportCheck`). The server orders that connection's later writes after the authentic ones.
  The first version lacked this part, and a randomized history check of 180 s found 1 of 81,143 writes ahead of another scope's import. With it, a run of 300 s passed all 54 checks.
- A process's own context must survive a forged token, or one request could stop it for good. It replaces its imports by the clocks of all sources, read after the refusal, which bound
  every authentic timestamp. The refusal names those sources, and without an answer from each the imports stay.

A wait uses the greatest epoch of the token and its proofs, so a token whose timestamp lags its proofs gets no false `HISTORY_BREAK`.

**Test.** `EpochAuthenticationTest`. Without the fix, `forgedImportFailsEveryWriteOfItsScopeAndNoOther` had another scope refused, and the two tests of a refused import of the process had the repeated write accepted. `authenticImportOfAScopeOrdersOtherScopesDespiteForgedImports` failed on the first version with epoch 1 instead of 50. The reproduction and its control pass unchanged.

**Cost.** A process that imports a forged token into its own context cannot write while any source is down, or ever again with a partial directory. `discardTimestamp` is removed. The stand-in protocol has one more request, which older servers refuse harmlessly, and one more field in a refusal. Speed was not measured.

**What remains.** See [KB202](kb202-process-token-lacks-import.md) and [KB203](kb203-greatest-import-evicted.md), which this fix caused.

**An attempt at the rest was built and undone.** The importer of a token with 7 unverified imports took the least as its own. If that is authentic it covers all omitted ones, and otherwise
the write is refused. The exporter had imported one forged token, with 7 entries, into an unrelated scope. Each cell has 20 writes to stand-ins.

| | With an authentic import in a third scope | Without |
|---|---|---|
| Before | 20 precede that import | All succeed |
| The attempt | 20 refused | 20 refused |

So one cookie would fail the honest payments of other scopes, which is this bug's first symptom.

No other choice of entries helps. An exporter that has had no reply since its imports cannot tell which are authentic, `exportToken` cannot wait, and a token is bounded, so some execution omits the only authentic one.
Its importer receives the same token as if all were forged. Only the clocks of all sources, or a later epoch from the backup (against P5), bound the omitted epoch. So the importer must
write unordered, or make its writes depend on every source whenever a stranger sends a cookie. By the call order, those of its other scopes would wait too, and with a partial directory for ever.

**An independent test of the fix** ran one program, compiled against dffd5f36, with both releases' libraries against both releases' clusters, and found KB202 and KB203. The old library behaves the same on both.
The new one needs the whole cluster upgraded first: on dffd5f36, another scope's message landed in a cut without its row, 4 of 8 waits for the process's token ended with a false `HISTORY_BREAK`, and a forged import of the process stayed.
That is now in the upgrade steps. The changes of `EpochAuthenticationTest` and the three replacements in `CausalContextTest` are as strict as before. `tokenOfFirstReleaseOrdersWritesButProvesNone` was weaker:
it had been the check that a scope's import reaches the process, which `ScopeImportTokenTest` now makes.

**Fixed on 2027-01-09.** Imports are now [verified at a limit](verify-imports-at-a-limit.md), and an importer resolves or refuses a token that has omitted some.

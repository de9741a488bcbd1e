# KB52 to KB55: limits of the security design

**Found** in the project's own records. They remain as documented limits, without a fix or a test.

| Id | Limit | Documented in |
|---|---|---|
| KB52 | An epoch's MAC is 39 bits long, and does not cover the physical time | [Forged tokens](../docs/guides/security.md#forged-tokens) |
| KB53 | Stand-ins, HTTP endpoints and the link emulator have no TLS, and like the wait endpoint they authenticate no caller | [Not protected](../docs/guides/security.md#not-protected) |
| KB54 | Stored data has no encryption, checksums and drill reports can be forged, and all operators have equal rights | [Not protected](../docs/guides/security.md#not-protected), [drills](../docs/guides/drills.md#what-a-drill-does-not-prove) |
| KB55 | A connector's code has the keys of each node that loads it | [Adding a connector](../docs/reference/connectors.md#adding-a-connector) |

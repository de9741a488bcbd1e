# KB298: `promote` fenced, and then failed with a correct connector

**Found by** an independent test of clients and connectors. It was a regression of [KB199](kb199-empty-promoted-connector.md).

**Symptom.** Every attempt of an unplanned `promote` exited with 1 after the fence. `config check` could fail too.

**Cause.** `EmptySources` assumed that `scanStream` passes on its visitor's exception unchanged, that a source can be closed before `isReady`, and that `createSource` works on every host.

**Fix.** The visitor records that it saw an entry. No command closes a source that it creates only to test its interfaces. If `createSource` fails, `promote` assumes no `TopologyBinding`,
since `promoted_empty` has no effect with that interface. `config check` and `topology apply` warn.

**Tests.** `ConnectorCompletionTest.promotesASourceWithData` and `marksAnEmptySource`, and `ExternalConnectorTest.configCheckSucceedsOnAHostThatCannotCreateTheSource`.

**Cost.** What `createSource` allocates stays until the command ends. `promote --planned` still needs that call, before it seals anything.

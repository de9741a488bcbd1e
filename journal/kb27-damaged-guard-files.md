# KB27: damaged identity files were rewritten from the configuration

**Found by** a review of the documented limits.

**Symptom.** With `layout` zeroed, a stand-in accepted reordered streams. With both `identity` files zeroed, it accepted another cluster.

**Cause.** The files that guard against a wrong configuration were rebuilt from that configuration.

**Fix.** `group`, `layout` and `routing` have a copy, as `identity` has. If both are damaged, the node refuses to start until the operator creates `NAME.rewrite`.

**Test.** Three tests of `DamagedDirectoryRestartTest`, two of which were expected failures. `SmallFileDamageTest` asserted the unconfirmed rewrite, and now requires the refusal first. `StreamEditTest` deletes both `routing` files.

**Cost.** Availability: a node with both copies damaged needs an operator. A directory of an earlier release has no copy until its first start.

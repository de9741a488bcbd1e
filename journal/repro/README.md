# Testers' scripts

These record how the bugs from KB2101 on were shown on unchanged processes. They are not part of the product or its tests, and no linter or type checker covers them.
They import process harnesses that this repository does not contain, from the directory in `CROSSCUT_REPRO`. Each fixed bug has its own test in the repository.

Run one from the root of a checkout. It exits with 0 if the product is right, 1 if the bug shows, and 2 if its set-up fails. `--control` omits the trigger.

`hosts/` is a load test instead, and needs no other harness: see [its method](../real-services-on-hosts.md#method).
So is `overload/`: see [its method](../promises-under-overload.md#method).

# Fuzzing the decoders

The quick set must repeat from a seed and cover new message types without edits. So it is a mutation fuzzer over
valid inputs: values are generated by reflection from the sealed message types, and stored types are found from the
calls of `Cbor.decode` and `AtomicFiles.readValue`. Decoders are called behind their checksums, which would otherwise
refuse nearly every input. A coverage-guided fuzzer (Jazzer) needs a native agent and was not tried.

| Finding | First seed | Fix |
|---|---|---|
| A log segment of 134 bytes made `LogReader` allocate 14 MB | 1 | Read the entry's trailer before allocating its body |
| A stream index in a record batch sized the array of hash chains: 8.7 MB from 111 bytes | 2 | At most 65,535 |
| An `IntervalSet` with an odd number of bounds, or unsorted ones, was accepted | 1 | Refused when decoded |
| A blob size overflowed its chunk count | 19 | At most 8 TiB |
| A negative timestamp in a log block threw an unchecked exception | 1 | Reported as corrupt data |

Reading the decoders for this found three more. Absent or null fields of a message reached the handlers; `Cbor` now
enforces the records' nullness. A frame's checksum does not cover its compression; the sizes must now imply it. A
source name from the network became a directory name unchecked.

After the fixes, a longer run found nothing: 15.9 million inputs at `-Dfuzz.scale=100` for the decoders of byte arrays,
workloads and checksummed files, and 131,000 at scale 10 for logs, configurations, PEM files and the stand-ins.

The fuzzer sends no mutated message to a running standby or coordinator, so their handlers are not covered.

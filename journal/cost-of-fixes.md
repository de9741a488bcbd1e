# What the fixes since dffd5f36 cost

`./crosscut bench --workload peak.toml --scale 0.5` on an otherwise idle 32-core machine, alternating, three runs each. All six passed without a violation.
The later commit, e188254d, has the second fsync of KB1, the direct reads of KB117 and the import checks of KB123, but no fix from KB191 to KB196 or from KB205 on.

| | dffd5f36 | e188254d |
|---|---|---|
| Write latency, p50, ms | 6.3, 6.2, 6.1 | 6.8, 6.6, 6.7 |
| Write latency, p99, ms | 12.7, 12.1, 11.7 | 13.0, 12.6, 13.1 |
| Loss window, p99, ms | 154.6, 155.0, 154.1 | 156.7, 155.7, 156.3 |
| Loss window, maximum, ms | 171.1, 167.4, 168.9 | 168.3, 171.3, 177.9 |
| Standbys, cores | 1.69, 1.71, 1.64 | 1.82, 1.76, 1.76 |
| Stand-ins, cores | 2.04, 1.99, 1.90 | 2.18, 2.04, 2.03 |

The 0.5 ms at the median fits the second fsync, but no change was measured by itself.

With all fixes (22049303), the [worst window](figures-of-earlier-releases.md#later-builds) rose by 6% at the full peak on tmpfs, and by 21% through single faults at half of it (medians of three).
The runs used 1% and 6% more CPU time. An earlier comparison through single faults gave 337, 346 and 364 ms for dffd5f36, and 435, 409 and 449 ms for 26a3fcf1.

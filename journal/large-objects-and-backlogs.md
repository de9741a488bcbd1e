# Large objects and backlogs on real services

Question: does a burst of large objects, and the backlog of a link outage of five minutes, fill the link, and how many bytes does it read from production?

## Before the changes

f9a7ff99, one run each with a new seed, by [measure_backlog.py](repro/backlog/measure_backlog.py) on one machine with 32 cores.

| Workload | Link busy while behind | Worst loss window | Bytes from the S3 server for each shipped byte |
|---|---|---|---|
| `full-burst`, 18 cores | 37% | 65.7 s, and still growing at the end | 2.8 |
| `outage`, 7 cores | 56% | Normal 11.5 s after the link's return | 2.0 |

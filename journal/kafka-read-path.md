# Reading Kafka at the peak and at the limits

## Question

How many bytes does the agent read for each that it backs up, what does each step of a closure cost at 300,000 messages a second, and do cuts continue with 4,096 partitions, 1,000 groups and records of 8 MiB?
The peak needs about 20 cores for its producers, brokers and standbys, so it runs on one machine with 32.

## Method

`repro/kafka-load/run_kafka_load.py`. Partition i gets a share of 1 / (i + 1), and the values are random. Fetched bytes are those that the agent's sockets to the brokers have received.

## Before (f9a7ff99)

One run each, with all processes on four cores.

| Measure | Value | Target |
|---|---|---|
| Fetched for each byte of a backlog of 510 MB on 120 partitions | 2.00 | 1.2 |
| Idle, 120 partitions with three replicas | 0.26 MB/s | 1 MB/s |
| CPU time of a closure's steps at 64,000 records a second, ms: observation, proposal, tokens, extension, shipping | 1.7, 12.2, 35.0, 18.2, 10.6 | |
| Round trips in sequence, by reading: observation, proposal, extension | 2, 1, 3 | |
| 4,096 partitions and 1,000 groups | No cut | Cuts |

# Real services at the peak, on separate machines

## The question

Nobody had run PostgreSQL, Kafka and S3 near the peak. `bench --services real` has one PostgreSQL server, on loopback.

1. On one machine with 32 cores: do 42 sources work at all, at a modest rate?
2. On separate machines, because the servers alone need more than 32 cores: what load do 40 PostgreSQL servers, 64 Kafka
   partitions and MinIO carry without a backup? At that load, 80 ms from the standbys, is the p99 loss window below
   278 ms, and the worst one below 600 ms through the loss of an agent, a coordinator or a standby? Where does the time go?

# The cost of the Java wrappers at the peak

**Question for 32 cores.** What do the wrappers add to p99 when one process writes to 40 shards, 64 partitions and a bucket at the peak's rates,
and how many bytes does a PostgreSQL agent read for each byte of WAL? Eight shared cores cannot time that.

# The largest load on real services, on one machine

## Question for the 32-core machine

Which share of `peak.toml` do PostgreSQL, Kafka and MinIO carry without a backup? At that load, where does a cut spend its time, and what keeps the p99 loss window above 278 ms?
Eight shared cores cannot answer this: the servers and the load generator need more than that.

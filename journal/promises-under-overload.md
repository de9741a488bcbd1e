# Promises under overload, on real services

## Question for the 32-core machine

Do closure, confirmed waits, the reported age, the absence of false flags and recovery without an operator hold on replicated PostgreSQL, Kafka and MinIO,
at and above the load that the backup carries, while nodes fail? Eight shared cores cannot run the servers, 20 nodes and that load.

# Name lookups, idle connections and closed sockets

## Name lookups

Netty's default resolver calls the JDK on the socket's thread, and a dialer retries every 50 ms. One slow lookup therefore stopped every
connection of that thread.

| Option | Why not |
|---|---|
| Netty's DNS resolver | A further library, which bypasses `nsswitch.conf` |
| One worker for all names | The name of a dead host would delay the others, and closing the loop waits for workers |
| Answer from the cache, and refresh behind it | After a failover by DNS, a client's next connection would go to the old primary, however long ago the record changed |
| **A thread for each lookup, and the last good address after 100 ms** | Chosen. The clients wait 200 ms |

The service client already resolved on its own thread, but could not reconnect during a DNS outage. The JDK's HTTP client resolves for each
request, so the wait client now gives it an IP literal; its trust manager checks no host name. `core` and `client` may not depend on each
other, so each has a small resolver. The tests use a lookup that blocks until the test answers it.

## Idle connections

The limit of 2,048 handshakes exceeded a file limit of 1,024, so the next file that a node opened failed. It was also applied on the event loop,
after any number of further accepts. `ConnectionBudget` takes its size from `RLIMIT_NOFILE`, and accepting pauses until replaced sockets are closed.

Refusing new connections at the limit, as the stand-ins and the JDK's HTTP server did, lets idle sockets exclude every peer. Replacing the oldest lets
them end a slow handshake or a pooled wait connection. So the oldest goes, but from the larger of two sets: those that have sent nothing, and the others.
The JDK's server cannot replace a connection, so the monitoring endpoint now uses Netty.

## Closed sockets

A closed Netty channel keeps its descriptor's number. `TcpInfo` read the state of whichever socket had that number next, with no race needed. A check after the
call suffices for a read, because the channel is marked as closed first. The one write, of the congestion control, moved to the channel's thread.

Certificates were checked at the handshake and when `trust.pem` changed. The same 500 ms timer now checks their expiry. The wait client had the same
fault on pooled connections, and checks each response.

## The start-up training

Its nodes are threads, so the readiness check never saw one end, and waited 180 s. The training now halts when a node ends, and the script
repeats it with new ports, at most three times in all.

# KB133. Shipping never finished on a slow link

**Found by** an independent test of the agents.

**How it showed.** 48 MB in records of 4 MB were never saved behind a link of 10 Mbit/s.

**Cause.** Twelve connections shared the link, so one frame took over 30 s. `Acceptor` counted only whole messages as activity, closed the
connection, and the frame was sent again. `Dialer` already counted partial ones.

**Fix.** Any received bytes of an admitted peer reset the idle timeout.

**Tests.** `SlowLinkTest.keepsTheConnectionWhileBytesArrive` failed without the fix. The case saves the backlog after 39 s; the link needs
38.

**Cost.** An authenticated peer can keep a connection open with single bytes, as it could with pings.

# KB149. The wait client ignored host names in `http.nonProxyHosts`

**Found by** a review of the client library.

**How it showed.** Waits went to the HTTPS proxy, and timed out.

**Cause.** The client replaces the host name by its cached address, and the JDK selected the proxy from that.

**Fix.** `HostProxySelector` makes a request direct if the name or the address is exempt.

**Test.** `WaitEnvironmentTest.hostThatIsExemptFromTheProxyIsContactedDirectly`.

**Cost.** None.

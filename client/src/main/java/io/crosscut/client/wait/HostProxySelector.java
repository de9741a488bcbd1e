package io.crosscut.client.wait;

import java.io.IOException;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.SocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Applies the JVM's proxy settings to requests whose host name was replaced by its address. A
 * request is direct if either is exempt. Thread-safe.
 */
final class HostProxySelector extends ProxySelector {
  private final Map<URI, URI> resolvedUris = new ConcurrentHashMap<>();

  void recordResolution(URI named, URI resolved) {
    resolvedUris.put(named, resolved);
  }

  @Override
  public List<Proxy> select(URI uri) {
    ProxySelector selector = ProxySelector.getDefault();
    List<Proxy> direct = List.of(Proxy.NO_PROXY);
    if (selector == null) {
      return direct;
    }
    for (Map.Entry<URI, URI> entry : resolvedUris.entrySet()) {
      if (entry.getValue().equals(uri) && selector.select(entry.getKey()).equals(direct)) {
        return direct;
      }
    }
    return selector.select(uri);
  }

  @Override
  public void connectFailed(URI uri, SocketAddress address, IOException failure) {
    ProxySelector selector = ProxySelector.getDefault();
    if (selector != null) {
      selector.connectFailed(uri, address, failure);
    }
  }
}

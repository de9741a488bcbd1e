package io.crosscut.s3.restore;

import io.crosscut.platform.Address;
import io.crosscut.platform.UsageException;
import io.crosscut.s3.S3Config;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Collections;
import java.util.List;

/** Refuses a destination that shares a bucket or its topics with production, even if empty. */
final class ProductionGuard {
  private ProductionGuard() {}

  static void refuseProduction(S3Config destination, List<S3Config> production) {
    for (S3Config source : production) {
      if (!source.bucket().equals(destination.bucket())) {
        continue;
      }
      if (!Collections.disjoint(resolveEndpoints(source), resolveEndpoints(destination))) {
        throw new UsageException(
            "the destination is bucket '%s' of production's source '%s'; use another bucket or server"
                .formatted(source.bucket(), source.name()));
      }
      if (!Collections.disjoint(resolveBrokers(source), resolveBrokers(destination))) {
        throw new UsageException(
            "the destination would share the journal of production's source '%s'; use another bucket name or other journal_servers"
                .formatted(source.name()));
      }
    }
  }

  /** A name that does not resolve is compared as a name. */
  private static List<InetSocketAddress> resolveEndpoints(S3Config config) {
    return config.endpoints().stream()
        .map(URI::create)
        .map(uri -> new InetSocketAddress(uri.getHost(), getPort(uri)))
        .toList();
  }

  private static List<InetSocketAddress> resolveBrokers(S3Config config) {
    return config.journalServers().stream().map(Address::toSocketAddress).toList();
  }

  private static int getPort(URI uri) {
    if (uri.getPort() >= 0) {
      return uri.getPort();
    }
    return uri.getScheme().equals("https") ? 443 : 80;
  }
}

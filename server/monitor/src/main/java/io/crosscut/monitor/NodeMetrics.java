package io.crosscut.monitor;

import io.crosscut.protocol.tls.Credentials;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The metrics that every process exports about itself. Thread-safe. */
final class NodeMetrics {

  private final Path dataDirectory;
  private @Nullable Credentials credentials;

  NodeMetrics(Path dataDirectory) {
    this.dataDirectory = dataDirectory;
  }

  synchronized void setCredentials(Credentials loaded) {
    credentials = loaded;
  }

  void addMetrics(Meters meters, NodeSample sample) {
    meters.addFlag(
        "crosscut_node_ready", "Whether the process does its role's work", sample.isReady());
    meters.addFlag(
        "crosscut_node_state", "The state of the process", true, "state", sample.state());
    meters.addGauge(
        "crosscut_disk_free_bytes",
        "Free space for data_directory",
        dataDirectory.toFile().getUsableSpace());
    meters.addGauge(
        "crosscut_certificate_expiry_timestamp_seconds",
        "When the node's certificate expires",
        findCertificateExpiryS());
    sample.roleMetrics().accept(meters);
    meters.addMeters(new JvmMemoryMetrics());
    meters.addMeters(new FileDescriptorMetrics());
    meters.addMeters(new UptimeMetrics());
  }

  /** Follows a rotated key file as the node's connections do, which also ignore an invalid one. */
  private synchronized @Nullable Long findCertificateExpiryS() {
    if (credentials == null) {
      return null;
    }
    credentials = credentials.reloadValidFiles();
    return credentials.getExpiry().getEpochSecond();
  }
}

package io.crosscut.standin.log;

import io.crosscut.connector.source.Marker;
import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.platform.storage.MirroredFile;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.marker.MarkerJournal;
import io.crosscut.standin.StandinConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The streams that a data directory serves without waiting for backup (rule 1).
 *
 * @param epoch at least the first epoch of each of the first {@code streamCount} streams
 */
record Admission(int streamCount, long epoch) {
  private static final Logger LOGGER = LoggerFactory.getLogger(Admission.class);
  private static final FileFormat FORMAT = new FileFormat("XADM", 2, 1);
  private static final String FILE_NAME = "admission";

  /** Reads the admission, and rewrites a lost file from the other one. */
  static Admission recover(Disk disk, Path dataDirectory) throws IOException {
    MirroredFile<Admission> file = getFile(disk, dataDirectory);
    try {
      Optional<Admission> stored = file.readValue();
      if (stored.isPresent()) {
        file.repairFiles(stored.get());
        return stored.get();
      }
    } catch (CorruptDataException e) {
      LOGGER.warn("{}; the streams must be admitted again", e.getMessage());
    }
    return new Admission(0, 0);
  }

  /**
   * Returns the stream count of the agent's last marker, or 0 unless that marker is of this log and
   * timeline. A committed topology has those streams, and {@code open_epoch} is above the marker.
   */
  static int countJournaledStreams(Disk disk, ClusterConfig config, StandinConfig standin) {
    AgentConfig agent = config.findAgentOf(standin.name()).orElse(null);
    AtomicReference<Marker> lastMarker = new AtomicReference<>();
    try {
      if (agent == null
          || !DataDirectory.readIdentity(disk, agent.dataDirectory())
              .equals(Optional.of(config.getIdentity(agent)))
          || !MarkerJournal.scanEntries(
              disk, agent.dataDirectory(), entry -> lastMarker.set(entry.marker()))) {
        return 0;
      }
      Marker marker = lastMarker.get();
      return marker != null && DirectoryOrigin.hasMarker(disk, standin.dataDirectory(), marker)
          ? marker.positions().size()
          : 0;
    } catch (IOException | UncheckedIOException e) {
      LOGGER.warn("{} cannot read its agent's directory: {}", standin.name(), e.getMessage());
      return 0;
    }
  }

  void write(Disk disk, Path dataDirectory) throws IOException {
    getFile(disk, dataDirectory).writeValue(this);
  }

  private static MirroredFile<Admission> getFile(Disk disk, Path dataDirectory) {
    return new MirroredFile<>(disk, dataDirectory.resolve(FILE_NAME), FORMAT, Admission.class);
  }
}

package io.crosscut.standin;

import static java.util.Objects.requireNonNull;

import io.crosscut.connector.source.CommittedSource;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.platform.Disk;
import io.crosscut.platform.storage.MirroredFile;
import io.crosscut.standin.log.ControlBlock;
import io.crosscut.standin.log.ControlBlock.Field;
import io.crosscut.standin.log.DirectoryOrigin;
import io.crosscut.standinclient.ServiceDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The agent's comparison of a data directory with the committed topology. */
final class TopologyCheck {
  private final Disk disk;
  private final Path directory;
  private final ControlBlock control;
  private @Nullable CommittedSource source;
  private Map<String, Integer> committedRouting = Map.of();
  private StreamMapping mapping = StreamMapping.IDENTITY;

  /** Whether {@link #divergence} is the result for {@link #source} and the next two fields. */
  private boolean isCompared;

  private long comparedRunId;
  private long comparedStreamCount;
  private @Nullable SourceDivergedException divergence;

  TopologyCheck(Disk disk, Path directory, ControlBlock control) {
    this.disk = disk;
    this.directory = directory;
    this.control = control;
  }

  /** Returns {@code marker} with a position for each committed stream. */
  Marker addCommittedStreams(Marker marker) {
    return source == null || marker.positions().size() >= source.streamFirstEpochs().size()
        ? marker
        : LogPosition.fromMarker(marker)
            .toMarker(marker.epoch(), source.streamFirstEpochs().size());
  }

  /** Returns the mapping of the last comparison. */
  StreamMapping getMapping() {
    return mapping;
  }

  /** See {@link io.crosscut.connector.source.TopologyBinding#followTopology}. */
  void followTopology(CommittedSource committed) throws IOException {
    if (!committed.equals(source)) {
      source = committed;
      isCompared = false;
      publishStreams(committed);
    }
    long runId = control.load(Field.RUN_ID);
    long streamCount = control.load(Field.SERVED_STREAM_COUNT);
    if (!isCompared || runId != comparedRunId || streamCount != comparedStreamCount) {
      try {
        compareStreams(committed);
        if (committed.requiresPromotedData()) {
          DirectoryOrigin.requirePromotedData(disk, directory, committed.getFirstEpoch());
        }
        divergence = null;
      } catch (SourceDivergedException e) {
        divergence = e;
      }
      isCompared = true;
      comparedRunId = runId;
      comparedStreamCount = streamCount;
    }
    if (divergence != null) {
      throw divergence;
    }
  }

  /**
   * Stores the mapping under which each served stream has its own name in the topology, for a new
   * generation.
   *
   * @throws SourceDivergedException if no mapping resolves the difference
   */
  void acceptStreamOrder() throws IOException {
    if (source == null) {
      return;
    }
    isCompared = false;
    try {
      compareStreams(source);
    } catch (SourceDivergedException mismatch) {
      List<String> committedStreams = source.definition().streams();
      List<String> streams =
          readServedLayout().orElseThrow(() -> mismatch).addStreams(committedStreams).streams();
      if (streams.size() > committedStreams.size()) {
        throw mismatch;
      }
      Map<String, Integer> indexesByStream = new HashMap<>();
      committedStreams.forEach(stream -> indexesByStream.put(stream, indexesByStream.size()));
      new StreamMapping(streams.stream().map(indexesByStream::get).toList()).write(disk, directory);
      compareStreams(source);
    }
  }

  /** Tells the service which streams it may add to its directory. */
  private void publishStreams(CommittedSource committed) {
    committedRouting =
        StreamHashes.computeRouting(committed.definition(), committed.clusterSources());
    control.store(
        Field.COMMITTED_STREAMS_HASH,
        StreamHashes.hashCommittedStreams(committed.definition(), committedRouting));
  }

  private int getHashedCount(String committedStream) {
    return requireNonNull(committedRouting.get(ServiceDirectory.getPrefix(committedStream)));
  }

  /** The service stores the layout before it raises the count. */
  private Optional<DirectoryLayout> readServedLayout() throws IOException {
    long streamCount = control.load(Field.SERVED_STREAM_COUNT);
    return DirectoryLayout.readIfIntact(disk, directory)
        .map(layout -> layout.limitStreams(streamCount));
  }

  private void compareStreams(CommittedSource committed) throws IOException {
    mapping = StreamMapping.read(disk, directory);
    List<String> servedStreams = readServedLayout().map(DirectoryLayout::streams).orElse(List.of());
    Map<String, Integer> routing = RoutingGuard.readRouting(disk, directory);
    List<String> committedStreams = committed.definition().streams();
    SourceDivergedException earliest = null;
    for (int index = 0, endIndex = committedStreams.size(); index < servedStreams.size(); index++) {
      int topologyIndex = mapping.getTopologyIndex(index);
      if (topologyIndex < endIndex) {
        Optional<String> mismatch =
            describeMismatch(
                servedStreams.get(index), committedStreams.get(topologyIndex), routing);
        if (mismatch.isPresent()) {
          endIndex = topologyIndex;
          earliest =
              new SourceDivergedException(
                  mismatch.get(), committed.streamFirstEpochs().get(topologyIndex) - 1);
        }
      }
    }
    if (earliest != null) {
      throw earliest;
    }
  }

  private Optional<String> describeMismatch(
      String servedStream, String committedStream, Map<String, Integer> routing) {
    if (!servedStream.equals(committedStream)) {
      return Optional.of(
          ("the service has stream '%s' where the topology has '%s', so cuts restore its records"
                  + " under that name; a reseed corrects later cuts, once 'crosscut topology apply'"
                  + " has added every stream of the service")
              .formatted(servedStream, committedStream));
    }
    String prefix = ServiceDirectory.getPrefix(servedStream);
    int committedCount = getHashedCount(committedStream);
    int servedCount = routing.getOrDefault(prefix, committedCount);
    return servedCount == committedCount
        ? Optional.empty()
        : Optional.of(
            ("the service hashes keys over %d streams %sN, but the topology and restored copies"
                    + " over %d; before a reseed, accept that keys move by deleting %s and %s, and"
                    + " restarting the service with the topology's streams")
                .formatted(
                    servedCount,
                    prefix,
                    committedCount,
                    directory.resolve(RoutingGuard.FILE_NAME),
                    directory.resolve(RoutingGuard.FILE_NAME + MirroredFile.COPY_SUFFIX)));
  }
}

package io.crosscut.standin;

import io.crosscut.connector.source.Dependency;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.platform.storage.MirroredFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Translates the stream indexes of a data directory into those of the topology. Only a directory
 * that was reseeded with its streams in another order than the topology's has a mapping.
 *
 * @param topologyIndexes a permutation of the first indexes; later streams keep their index
 */
record StreamMapping(List<Integer> topologyIndexes) {
  static final StreamMapping IDENTITY = new StreamMapping(List.of());

  private static final FileFormat FORMAT = new FileFormat("XMAP", 1);

  /** Returns {@link #IDENTITY} if both files are lost, so that the source diverges again. */
  static StreamMapping read(Disk disk, Path dataDirectory) throws IOException {
    try {
      return getFile(disk, dataDirectory).readValue().orElse(IDENTITY);
    } catch (CorruptDataException _) {
      return IDENTITY;
    }
  }

  void write(Disk disk, Path dataDirectory) throws IOException {
    getFile(disk, dataDirectory).writeValue(this);
  }

  int getTopologyIndex(int directoryIndex) {
    return directoryIndex < topologyIndexes.size()
        ? topologyIndexes.get(directoryIndex)
        : directoryIndex;
  }

  int getDirectoryIndex(int topologyIndex) {
    return topologyIndex < topologyIndexes.size()
        ? topologyIndexes.indexOf(topologyIndex)
        : topologyIndex;
  }

  /** Returns {@code topologyStreams}, which are in the topology's order, in the directory's. */
  List<String> sortByDirectoryIndex(List<String> topologyStreams) {
    return IntStream.range(0, Math.max(topologyStreams.size(), topologyIndexes.size()))
        .map(this::getTopologyIndex)
        .filter(index -> index < topologyStreams.size())
        .mapToObj(topologyStreams::get)
        .toList();
  }

  /** Returns the inverse of {@link #topologyIndexes}. */
  List<Integer> listDirectoryIndexes() {
    return IntStream.range(0, topologyIndexes.size())
        .boxed()
        .sorted(Comparator.comparing(topologyIndexes::get))
        .toList();
  }

  /**
   * Returns a sink that passes the directory's records to {@code sink} with the topology's indexes.
   */
  RecordSink translateRecords(RecordSink sink) {
    return topologyIndexes.isEmpty()
        ? sink
        : new RecordSink() {
          @Override
          public void acceptRecord(int streamIndex, byte[] bytes, int offset, int length)
              throws IOException {
            sink.acceptRecord(getTopologyIndex(streamIndex), bytes, offset, length);
          }

          @Override
          public void acceptCommit(long position, long fingerprint) {
            sink.acceptCommit(position, fingerprint);
          }

          @Override
          public void acceptDependency(Dependency dependency) {
            sink.acceptDependency(dependency);
          }

          @Override
          public void acceptUntrackedWrite() {
            sink.acceptUntrackedWrite();
          }
        };
  }

  private static MirroredFile<StreamMapping> getFile(Disk disk, Path dataDirectory) {
    return new MirroredFile<>(
        disk, dataDirectory.resolve("stream-mapping"), FORMAT, StreamMapping.class);
  }
}

package example.textlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.connector.audit.Coverage;
import io.crosscut.connector.audit.StrandedWrite;
import io.crosscut.connector.audit.StrandedWriteReader;
import io.crosscut.connector.audit.WriteSource;
import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.SourceTopology;
import java.io.IOException;
import java.time.Instant;
import java.util.List;

/** Lists the lines after the final cut. */
record TextLogWriteReader(ClusterView cluster) implements StrandedWriteReader {
  @Override
  public WriteSource openLog(SourceTopology source, FinalMarkers markers) throws IOException {
    List<String> lines = cluster.getSource(source.name(), TextLogConfig.class).readLines();
    if (markers.marker() == null || !LinePosition.containsMarker(lines, markers.marker())) {
      return WriteSource.createEmpty(Coverage.State.INCOMPLETE, "the file lacks the final cut");
    }
    return (values, visitor) -> {
      for (int index = LinePosition.getLineCount(markers.marker()); index < lines.size(); index++) {
        byte[] line = lines.get(index).getBytes(UTF_8);
        String position = LinePosition.fromLines(lines.subList(0, index + 1)).describe();
        visitor.visitWrite(
            new StrandedWrite(
                new StrandedWrite.Origin(
                    source.name(),
                    source.service(),
                    source.streams().getFirst(),
                    position,
                    markers.epoch() + 1,
                    Instant.EPOCH,
                    0),
                new StrandedWrite.Change(
                    StrandedWrite.Operation.PUBLISH,
                    null,
                    (long) index,
                    line.length,
                    null,
                    values == null ? null : line,
                    null),
                null,
                StrandedWrite.Effect.LOST));
      }
      return new Coverage(Coverage.State.COMPLETE, null, null, List.of(), List.of());
    };
  }

  @Override
  public List<String> compareMarkers(Coverage coverage, Marker marker, Marker shippedMarker) {
    return List.of();
  }

  @Override
  public void close() {}
}

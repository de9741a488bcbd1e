package example.textlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.Position;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.connector.source.Source;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.platform.codec.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;

/** Has no capability. The file's writers pass no tokens, so a marker goes at the file's end. */
record TextLogSource(TextLogConfig config) implements Source {
  @Override
  public boolean isReady() {
    return true;
  }

  @Override
  public List<Marker> placeMarkers(long firstEpoch, long lastEpoch, Marker previous)
      throws IOException {
    return LongStream.rangeClosed(firstEpoch, lastEpoch)
        .mapToObj(LinePosition.fromLines(readLines(previous))::toMarker)
        .toList();
  }

  @Override
  public Marker readTail() throws IOException {
    return LinePosition.fromLines(config.readLines()).toMarker(0);
  }

  @Override
  public void verifyMarker(Marker marker) throws IOException {
    var _ = readLines(marker);
  }

  @Override
  public int comparePositions(Position left, Position right) {
    return Integer.compare(
        LinePosition.decode(left).lineCount(), LinePosition.decode(right).lineCount());
  }

  @Override
  public SourceCursor openCursor(Marker start) {
    return new SourceCursor() {
      private int lineCount = LinePosition.getLineCount(start);

      @Override
      public void readOpenEpoch(long epoch, int maxBytes, RecordSink sink) {}

      @Override
      public boolean readToMarker(Marker marker, int maxBytes, RecordSink sink) throws IOException {
        List<String> lines = readLines(marker).subList(0, LinePosition.getLineCount(marker));
        writeRecords(lines, lineCount, sink);
        lineCount = lines.size();
        return true;
      }
    };
  }

  @Override
  public void retainFrom(Marker marker) {}

  @Override
  public boolean needsSnapshot() {
    return false;
  }

  @Override
  public SourceSnapshot openSnapshot() throws IOException {
    List<String> lines = config.readLines();
    return new SourceSnapshot() {
      @Override
      public Marker getMarker(long epoch) {
        return LinePosition.fromLines(lines).toMarker(epoch);
      }

      @Override
      public long getEstimatedBytes() {
        return lines.stream().mapToLong(String::length).sum();
      }

      @Override
      public boolean readRecords(int maxBytes, RecordSink sink) throws IOException {
        writeRecords(lines, 0, sink);
        return true;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void close() {}

  static void visitLine(int index, String line, MutationVisitor visitor) throws IOException {
    visitor.append(index, ByteBuffer.allocate(0), ByteBuffer.wrap(line.getBytes(UTF_8)));
  }

  private static void writeRecords(List<String> lines, int firstIndex, RecordSink sink)
      throws IOException {
    for (int index = firstIndex; index < lines.size(); index++) {
      ByteWriter record = new ByteWriter();
      visitLine(index, lines.get(index), new MutationWriter(record));
      sink.acceptRecord(0, record.getArray(), 0, record.getSize());
    }
  }

  private List<String> readLines(Marker containedMarker) throws IOException {
    List<String> lines = config.readLines();
    if (containedMarker != null && !LinePosition.containsMarker(lines, containedMarker)) {
      throw new SourceDivergedException(config.file() + " has lost lines");
    }
    return lines;
  }
}

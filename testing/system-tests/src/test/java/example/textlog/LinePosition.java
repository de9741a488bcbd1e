package example.textlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import io.crosscut.platform.codec.Hashes;
import java.util.HexFormat;
import java.util.List;

/** A prefix of a text log. Its encoding is text of variable length, which starts with the hash. */
record LinePosition(String sha256, int lineCount) {
  static LinePosition fromLines(List<String> lines) {
    return new LinePosition(
        HexFormat.of()
            .formatHex(Hashes.createSha256().digest(String.join("\n", lines).getBytes(UTF_8))),
        lines.size());
  }

  static LinePosition decode(Position position) {
    String[] parts = new String(position.bytes(), UTF_8).split("@", -1);
    return new LinePosition(parts[0], Integer.parseInt(parts[1]));
  }

  static int getLineCount(Marker marker) {
    return marker == null ? 0 : decode(marker.positions().getFirst()).lineCount;
  }

  Marker toMarker(long epoch) {
    return new Marker(epoch, List.of(new Position((sha256 + "@" + lineCount).getBytes(UTF_8))));
  }

  static boolean containsMarker(List<String> lines, Marker marker) {
    int lineCount = getLineCount(marker);
    return lineCount <= lines.size()
        && fromLines(lines.subList(0, lineCount)).toMarker(marker.epoch()).equals(marker);
  }

  String describe() {
    return "line " + lineCount;
  }
}

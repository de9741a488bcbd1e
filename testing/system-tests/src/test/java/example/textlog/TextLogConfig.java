package example.textlog;

import io.crosscut.connector.config.KeyConstraints;
import io.crosscut.connector.config.SourceConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A {@code [[text_log]]} table: an append-only file, each of whose lines is a record. */
public record TextLogConfig(String name, String host, Path file, Limits limits)
    implements SourceConfig {
  /** A {@code [text_log.limits]} table. */
  public record Limits(int maxLineCount) {}

  static final String SERVICE = "text_log";

  @Override
  public String service() {
    return SERVICE;
  }

  @Override
  public List<String> streams() {
    return List.of("lines/" + name);
  }

  @Override
  public String getHost() {
    return host;
  }

  @Override
  public String describeLocation() {
    return file.toString();
  }

  @Override
  public void validateKeys() {
    KeyConstraints.requireAtLeast("limits.max_line_count", limits.maxLineCount, 1);
  }

  /** Omits an unterminated last line, which is still being written. */
  List<String> readLines() throws IOException {
    String text = Files.readString(file);
    List<String> lines = text.substring(0, text.lastIndexOf('\n') + 1).lines().toList();
    if (lines.size() > limits.maxLineCount) {
      throw new IOException(file + " has more than max_line_count lines");
    }
    return lines;
  }
}

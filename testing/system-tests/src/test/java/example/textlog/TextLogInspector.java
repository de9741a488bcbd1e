package example.textlog;

import io.crosscut.connector.audit.CopyInspector;
import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.source.MutationVisitor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;

/** Checks the restored files of a drill. */
final class TextLogInspector implements CopyInspector {
  private final Path directory;
  private final Map<String, TextLogConfig> logsByStream = new TreeMap<>();
  private final LongAdder lineCount = new LongAdder();

  TextLogInspector(Path directory) {
    this.directory = directory;
  }

  @Override
  public void openCopy(ClusterView copy) throws IOException {
    for (TextLogConfig log : copy.listSources(TextLogConfig.class)) {
      if (!log.file().startsWith(directory)) {
        throw new IOException(log.file() + " is outside " + directory);
      }
      logsByStream.put(log.streams().getFirst(), log);
    }
  }

  @Override
  public String verifyServices(ClusterView production) {
    return "a text log has no server";
  }

  @Override
  public String verifyTransactions() {
    return "a text log has no transactions";
  }

  @Override
  public void scanStream(String stream, MutationVisitor visitor) throws IOException {
    List<String> lines = logsByStream.get(stream).readLines();
    for (int index = 0; index < lines.size(); index++) {
      TextLogSource.visitLine(index, lines.get(index), visitor);
    }
    lineCount.add(lines.size());
  }

  @Override
  public String describeScannedData() {
    return lineCount.sum() + " lines";
  }

  @Override
  public String verifyWrites() throws IOException {
    for (TextLogConfig log : logsByStream.values()) {
      Files.writeString(log.file(), "probe\n", StandardOpenOption.APPEND);
      if (!log.readLines().getLast().equals("probe")) {
        throw new IOException(log.file() + " does not return its probe");
      }
    }
    return logsByStream.size() + " files returned their probe";
  }

  @Override
  public void close() {}
}

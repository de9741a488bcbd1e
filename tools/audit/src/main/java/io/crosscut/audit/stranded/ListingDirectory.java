package io.crosscut.audit.stranded;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.crosscut.audit.stranded.StrandedReport.SourceSummary;
import io.crosscut.connector.Connector;
import io.crosscut.connector.audit.Coverage;
import io.crosscut.connector.audit.StrandedWrite;
import io.crosscut.connector.audit.WriteSource;
import io.crosscut.platform.Disk;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.codec.Json;
import io.crosscut.platform.storage.AtomicFiles;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Iterator;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** The output of {@code stranded}. It is finished once it has {@code summary.json}. */
record ListingDirectory(Disk disk, Path path) implements WriteSource.ValueDestination {
  private static final String WRITES_FILE = "writes.jsonl";
  private static final String LOST_AND_FOUND = "lost+found";
  private static final String SUMMARY_FILE = "summary.json";

  /** Creates the directory, or throws a {@link UsageException} if it is not empty. */
  static ListingDirectory create(Disk disk, Path path) throws IOException {
    if (Files.exists(path)
        && (!Files.isDirectory(path)
            || !Set.of(LOST_AND_FOUND).containsAll(disk.listNames(path)))) {
      throw new UsageException("--output " + path + " is not an empty directory; choose a new one");
    }
    disk.createDirectories(path);
    return new ListingDirectory(disk, path);
  }

  @Override
  public Path createBlobPath(String valueFile) throws IOException {
    if (!valueFile.matches(WriteSource.ValueDestination.getValueFile("\\p{XDigit}{64}"))) {
      throw new CorruptDataException("value_file '" + valueFile + "' is not the name of a blob");
    }
    Path file = path.resolve(valueFile);
    disk.createDirectories(requireNonNull(file.getParent()));
    return file;
  }

  Path getTemporaryDirectory(Connector connector) {
    return path.resolve(connector.getTableName() + ".tmp");
  }

  /** Opens the file that {@link #finishListing} renames, so that no partial list has its name. */
  OutputStream openWrites() throws IOException {
    return new BufferedOutputStream(
        Files.newOutputStream(getUnfinishedFile(), StandardOpenOption.CREATE_NEW), 1 << 20);
  }

  /** Makes everything durable, because the operator may erase the old disks next. */
  void finishListing(StrandedReport report) throws IOException {
    for (String name : disk.listNames(path)) {
      // Only root can read that directory.
      if (!name.equals(LOST_AND_FOUND)) {
        syncTree(path.resolve(name));
      }
    }
    disk.rename(getUnfinishedFile(), path.resolve(WRITES_FILE));
    AtomicFiles.replace(disk, path.resolve(SUMMARY_FILE), UTF_8.encode(Json.format(report) + "\n"));
  }

  private static void syncTree(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      for (Iterator<Path> files = paths.iterator(); files.hasNext(); ) {
        try (FileChannel file = FileChannel.open(files.next())) {
          file.force(true);
        }
      }
    }
  }

  StrandedReport readReport() throws IOException {
    try {
      JsonNode summary = Json.MAPPER.readTree(Files.readAllBytes(path.resolve(SUMMARY_FILE)));
      if (summary.path("format_version").asInt(0) != StrandedReport.FORMAT_VERSION) {
        throw createRefusal("does not have format_version " + StrandedReport.FORMAT_VERSION);
      }
      return Json.MAPPER.treeToValue(summary, StrandedReport.class);
    } catch (FileSystemException | JacksonException _) {
      throw createRefusal("has no readable " + SUMMARY_FILE);
    }
  }

  /** Acts like {@link WriteSource#scanWrites} on the lines that this directory has of a source. */
  Coverage scanWrites(
      SourceSummary summary,
      WriteSource.@Nullable ValueDestination valueDestination,
      WriteSource.Visitor visitor)
      throws IOException {
    String sourceField = "\"source\":\"" + summary.source() + "\"";
    long lineCount = 0;
    try (BufferedReader lines = Files.newBufferedReader(path.resolve(WRITES_FILE))) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        if (line.contains(sourceField)) {
          StrandedWrite write = Json.MAPPER.readValue(line, StrandedWrite.class);
          String valueFile = write.change().valueFile();
          if (valueDestination != null && valueFile != null) {
            Path copy = valueDestination.createBlobPath(valueFile);
            if (Files.size(
                    Files.copy(path.resolve(valueFile), copy, StandardCopyOption.REPLACE_EXISTING))
                != write.change().size()) {
              throw createRefusal("has only a part of " + valueFile);
            }
          }
          visitor.visitWrite(write);
          lineCount++;
        }
      }
    } catch (JacksonException _) {
      throw createRefusal("has a damaged line in " + WRITES_FILE);
    }
    if (lineCount != summary.lineCount()) {
      throw createRefusal(
          "has "
              + lineCount
              + " lines of '"
              + summary.source()
              + "' instead of "
              + summary.lineCount());
    }
    return summary.coverage();
  }

  UsageException createRefusal(String problem) {
    return new UsageException(
        "--merge "
            + path
            + " "
            + problem
            + "; pass a complete copy of an output of 'crosscut stranded' with the same options");
  }

  private Path getUnfinishedFile() {
    return path.resolve(WRITES_FILE + ".tmp");
  }
}

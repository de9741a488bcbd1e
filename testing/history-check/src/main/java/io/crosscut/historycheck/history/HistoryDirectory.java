package io.crosscut.historycheck.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.historycheck.history.Event.Dumped;
import io.crosscut.historycheck.history.Event.Header;
import io.crosscut.historycheck.support.InputException;
import io.crosscut.historycheck.support.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;

/** The {@code --history} option: the event files of one run, each plain or gzipped. */
public final class HistoryDirectory {
  public static final String OBSERVER = "observer";
  public static final String RECORDER_PREFIX = "recorder-";
  public static final String OPERATOR_PREFIX = "operator-";
  private static final String DUMP_PREFIX = "dump-";
  private static final String SUFFIX = ".jsonl";

  @Option(
      names = "--history",
      required = true,
      paramLabel = "DIR",
      description = "The directory of this run's history files.")
  Path path;

  public HistoryDirectory() {}

  public HistoryDirectory(Path path) {
    this.path = path;
  }

  public EventLog createLog(String name, String runId) {
    Path file = path.resolve(name + SUFFIX);
    try {
      Files.createDirectories(path);
      return new EventLog(file, runId);
    } catch (IOException exception) {
      throw new InputException(
          "cannot create %s (%s); use a new, writable --history directory for each run"
              .formatted(file, exception),
          exception);
    }
  }

  /**
   * Reads the events on the observer's clock: its own log, then those of the restores and moves.
   */
  public List<Event> readObservations() throws IOException {
    List<Event> events = readLog(OBSERVER);
    readLogs(OPERATOR_PREFIX, getRunId(events)).forEach(events::addAll);
    return events;
  }

  /** Reads each log whose name starts with {@code prefix}. */
  public List<List<Event>> readLogs(String prefix, String runId) throws IOException {
    List<List<Event>> logs = new ArrayList<>();
    for (String name : listLogs(prefix)) {
      logs.add(readLog(name));
      if (!getRunId(logs.getLast()).equals(runId)) {
        throw new InputException(
            "%s is not of run %s; remove it from %s".formatted(name + SUFFIX, runId, path));
      }
    }
    return logs;
  }

  private List<String> listLogs(String prefix) throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.startsWith(prefix) && name.contains(SUFFIX))
          .map(name -> name.substring(0, name.lastIndexOf(SUFFIX)))
          .distinct()
          .sorted()
          .toList();
    }
  }

  /** Reads a log, whose first event is its header. Only its last line may be incomplete. */
  private List<Event> readLog(String name) {
    List<Event> events = new ArrayList<>();
    try (var reader = new BufferedReader(new InputStreamReader(openLog(name), UTF_8))) {
      for (String line = reader.readLine(); line != null; ) {
        String nextLine = reader.readLine();
        try {
          events.add(Json.MAPPER.readValue(line, Event.class));
        } catch (JacksonException exception) {
          if (nextLine != null) {
            throw new IOException("line " + (events.size() + 1) + " is malformed", exception);
          }
        }
        line = nextLine;
      }
      if (events.isEmpty()
          || !(events.getFirst() instanceof Header header)
          || header.version() != EventLog.FORMAT_VERSION) {
        throw new IOException("no header of format version " + EventLog.FORMAT_VERSION);
      }
    } catch (IOException exception) {
      throw new InputException(
          "cannot read %s (%s); copy the files of all machines into the --history directory"
              .formatted(path.resolve(name + SUFFIX), exception),
          exception);
    }
    return events;
  }

  /** Stores the run's elements of the dump with hash {@code sha256}, unless they are stored. */
  public synchronized void writeDump(String sha256, String runId, List<Element> elements)
      throws IOException {
    if (listLogs(DUMP_PREFIX + sha256).isEmpty()) {
      // The rename keeps an interrupted command from leaving an extract that looks complete.
      String partialName = "partial-" + UUID.randomUUID();
      try (EventLog log = createLog(partialName, runId)) {
        elements.forEach(element -> log.appendEvent(new Dumped(element)));
      }
      Files.move(
          path.resolve(partialName + SUFFIX),
          path.resolve(DUMP_PREFIX + sha256 + SUFFIX),
          StandardCopyOption.ATOMIC_MOVE);
    }
  }

  public List<Element> readDump(String sha256) {
    return selectEvents(readLog(DUMP_PREFIX + sha256), Dumped.class).stream()
        .map(Dumped::element)
        .toList();
  }

  public static <T extends Event> List<T> selectEvents(List<Event> events, Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  public static String getRunId(List<Event> log) {
    return ((Header) log.getFirst()).runId();
  }

  private InputStream openLog(String name) throws IOException {
    Path compressedFile = path.resolve(name + SUFFIX + ".gz");
    return Files.exists(compressedFile)
        ? new GZIPInputStream(Files.newInputStream(compressedFile), 65_536)
        : Files.newInputStream(path.resolve(name + SUFFIX));
  }
}

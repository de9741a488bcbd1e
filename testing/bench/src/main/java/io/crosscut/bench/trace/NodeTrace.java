package io.crosscut.bench.trace;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.crosscut.bench.hosts.ClockMapping;
import io.crosscut.protocol.CutTrace;
import io.crosscut.protocol.CutTrace.Stage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * When one process first logged each stage, on the observer's clock.
 *
 * @param nanos by stage, source and epoch
 */
public record NodeTrace(String node, Map<Stage, Map<String, NavigableMap<Long, Long>>> nanos) {
  public static NodeTrace readLog(String node, Path logFile, ClockMapping clock)
      throws IOException {
    NodeTrace trace = new NodeTrace(node, new EnumMap<>(Stage.class));
    // The trace is ASCII, and a killed process can leave half a character in another line.
    try (Stream<String> lines = Files.lines(logFile, ISO_8859_1)) {
      lines
          .flatMap(line -> CutTrace.parseLine(line).stream())
          .forEach(
              event ->
                  trace
                      .nanos
                      .computeIfAbsent(event.stage(), _ -> new TreeMap<>())
                      .computeIfAbsent(event.source(), _ -> new TreeMap<>())
                      .putIfAbsent(event.epoch(), clock.toObserverNanos(event.nanos())));
    }
    return trace;
  }
}

package io.crosscut.protocol.writer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.connector.source.Marker;
import io.crosscut.platform.Disk;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Worker;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.WriterProtocol.Candidate;
import io.crosscut.protocol.message.WriterProtocol.CompetingClaim;
import io.crosscut.protocol.message.WriterProtocol.LastWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last writer, the unreported breaks and the uncompared claims of each agent whose claim a
 * witness has received, stored once a second. Every other witness has the same evidence, so a
 * failure to read or write the file stops nothing.
 */
final class WriterFile {
  /** Each key is a timeline, a slash and the name of an agent. */
  record Content(
      Map<String, LastWriter> writers,
      Map<String, List<CompetingClaim>> reporters,
      Map<String, List<CompetingClaim>> uncomparedClaims) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(WriterFile.class);
  private static final FileFormat FORMAT = new FileFormat("XWRT", 1);
  private static final long INTERVAL_NANOS = SECONDS.toNanos(1);

  private final Disk disk;
  private final Path path;
  private final Worker worker;
  private final Map<String, LastWriter> writers = new TreeMap<>();
  private final Map<String, List<CompetingClaim>> reporters = new TreeMap<>();
  private final Map<String, List<CompetingClaim>> uncomparedClaims = new TreeMap<>();
  private boolean changed;
  private boolean storing;

  WriterFile(Platform platform, Path dataDirectory) {
    disk = platform.disk();
    path = dataDirectory.resolve("writers");
    worker = platform.loop().createWorker("writers");
    try {
      AtomicFiles.readUndamagedValue(disk, path, FORMAT, Content.class)
          .ifPresent(
              content -> {
                writers.putAll(content.writers());
                reporters.putAll(content.reporters());
                uncomparedClaims.putAll(content.uncomparedClaims());
              });
    } catch (IOException e) {
      LOGGER.warn("{}; the agents' next claims rebuild it", e.getMessage());
      changed = true;
    }
    platform.loop().scheduleRepeatedly(INTERVAL_NANOS, this::storeChanges);
  }

  /**
   * Returns the newest writer of {@code source} under any agent name, because a rename leaves the
   * former name's entry behind. Between equally new ones, that of {@code agent} wins.
   */
  @Nullable LastWriter findWriter(Hello agent, String source) {
    LastWriter ownWriter = writers.get(formatKey(agent));
    return writers.values().stream()
        .filter(writer -> writer.sequence().timeline() == agent.timeline())
        .filter(writer -> writer.sequence().source().equals(source))
        .max(
            Comparator.comparingLong((LastWriter writer) -> writer.sequence().generation())
                .thenComparingLong(LastWriter::savedEpoch)
                .thenComparing(writer -> writer.equals(ownWriter)))
        .orElse(null);
  }

  /** See {@link WriterRegistry#listTails}. */
  List<Marker> listTails(SequenceId sequence, String agent) {
    String key = formatKey(sequence.timeline(), agent);
    LastWriter writer = writers.get(key);
    if (writer == null || !writer.sequence().equals(sequence)) {
      return List.of();
    }
    return Stream.concat(
            Stream.of(writer.tail()),
            uncomparedClaims.getOrDefault(key, List.of()).stream()
                .map(CompetingClaim::candidate)
                .filter(candidate -> candidate.location().equals(writer.location()))
                .filter(candidate -> candidate.sequence().equals(sequence))
                .flatMap(candidate -> Stream.ofNullable(candidate.tail())))
        .toList();
  }

  void putWriter(Hello agent, LastWriter writer) {
    LastWriter previous = writers.put(formatKey(agent), writer);
    changed |=
        previous == null
            || !previous.hasSameLog(writer)
            || !Objects.equals(previous.host(), writer.host());
  }

  /** Returns the last claim of each connection whose {@link Candidate#unreportedBreak} is open. */
  List<CompetingClaim> listReporters(int timeline, String agent) {
    return reporters.getOrDefault(formatKey(timeline, agent), List.of());
  }

  void putReporter(Hello agent, CompetingClaim reporter) {
    putClaim(reporters, agent, reporter);
  }

  void removeReporters(Hello agent, Predicate<CompetingClaim> filter) {
    removeClaims(reporters, agent, filter);
  }

  /** Returns the last claim of each connection whose tail the last writer may lack. */
  List<CompetingClaim> listUncomparedClaims(Hello agent) {
    return uncomparedClaims.getOrDefault(formatKey(agent), List.of());
  }

  void putUncomparedClaim(Hello agent, CompetingClaim claim) {
    if (!listUncomparedClaims(agent).contains(claim)) {
      putClaim(uncomparedClaims, agent, claim);
    }
  }

  void removeUncomparedClaims(Hello agent, Predicate<CompetingClaim> filter) {
    removeClaims(uncomparedClaims, agent, filter);
  }

  long findGreatestClaimId() {
    return Stream.concat(reporters.values().stream(), uncomparedClaims.values().stream())
        .flatMap(List::stream)
        .mapToLong(CompetingClaim::id)
        .max()
        .orElse(0);
  }

  /** Replaces the entry of {@code claim.id()}, or else the oldest one beyond the limit. */
  private void putClaim(
      Map<String, List<CompetingClaim>> claims, Hello agent, CompetingClaim claim) {
    List<CompetingClaim> updated =
        new ArrayList<>(claims.getOrDefault(formatKey(agent), List.of()));
    updated.removeIf(other -> other.id() == claim.id());
    if (updated.size() == WriterRegistry.MAX_COMPETING_CLAIMS) {
      updated.removeFirst();
    }
    updated.add(claim);
    claims.put(formatKey(agent), List.copyOf(updated));
    changed = true;
  }

  private void removeClaims(
      Map<String, List<CompetingClaim>> claims, Hello agent, Predicate<CompetingClaim> filter) {
    List<CompetingClaim> previous = claims.getOrDefault(formatKey(agent), List.of());
    if (previous.stream().anyMatch(filter)) {
      claims.put(formatKey(agent), previous.stream().filter(filter.negate()).toList());
      changed = true;
    }
  }

  private void storeChanges() {
    if (changed && !storing) {
      changed = false;
      storing = true;
      Content content =
          new Content(
              new TreeMap<>(writers), new TreeMap<>(reporters), new TreeMap<>(uncomparedClaims));
      worker.submit(
          () -> tryWriteContent(content),
          written -> {
            storing = false;
            changed |= !written;
          });
    }
  }

  private boolean tryWriteContent(Content content) {
    try {
      AtomicFiles.writeValue(disk, path, FORMAT, content);
      return true;
    } catch (IOException e) {
      LOGGER.warn("cannot store {}: {}", path, e.getMessage());
      return false;
    }
  }

  private static String formatKey(Hello agent) {
    return formatKey(agent.timeline(), agent.name());
  }

  private static String formatKey(int timeline, String agent) {
    return timeline + "/" + agent;
  }
}

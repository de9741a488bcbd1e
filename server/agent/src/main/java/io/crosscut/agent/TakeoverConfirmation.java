package io.crosscut.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.protocol.message.WriterProtocol.LastWriter;
import io.crosscut.protocol.topology.SourceHistory;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An operator's confirmation that this process replaces a writer at another service location (rule
 * 18). No message distinguishes a replacement host from a clone whose original still serves.
 *
 * <p>The confirmation is a file in the agent's data directory. Its name depends on both locations,
 * so it does not apply to a clone of that directory. See journal/kb17-clone-becomes-writer.md.
 */
final class TakeoverConfirmation {
  private static final Logger LOGGER = LoggerFactory.getLogger(TakeoverConfirmation.class);

  private final Disk disk;
  private final SourceAccess access;
  private final Path dataDirectory;
  private final String location;
  private @Nullable LastWriter lastWriter;
  private @Nullable Path foundFile;
  private @Nullable Path loggedFile;
  private boolean isPolling;

  TakeoverConfirmation(SourceContext context, String location) {
    disk = context.platform().disk();
    access = context.access();
    dataDirectory = context.config().getAgent(context.hello().name()).dataDirectory();
    this.location = location;
  }

  /** Takes the witnesses' {@code predecessors}, and polls for the file that the newest requires. */
  void updateLastWriter(Stream<LastWriter> predecessors, SourceHistory source) {
    lastWriter =
        Stream.concat(predecessors, Stream.ofNullable(lastWriter))
            .filter(
                writer ->
                    source.hasIdentity(writer.sequence().timeline(), writer.sequence().source()))
            .max(
                Comparator.comparingLong((LastWriter writer) -> writer.sequence().generation())
                    .thenComparingLong(LastWriter::savedEpoch)
                    .thenComparing(this::isOwnService))
            .orElse(null);
    if (!isPolling) {
      findUnconfirmedLocation().ifPresent(this::pollFile);
    }
  }

  boolean isPending() {
    return findUnconfirmedLocation().isPresent();
  }

  /** Returns the cause and the remedy while {@link #isPending}. */
  Optional<String> findRemedy() {
    return findUnconfirmedLocation().map(former -> describeRemedy(former, location));
  }

  /** Records that {@code self} is the writer, and deletes the file, which confirms one takeover. */
  void consumeConfirmation(LastWriter self) {
    Path file = foundFile;
    foundFile = null;
    lastWriter = self;
    if (file != null) {
      access.submitDespiteDivergence(
          () -> {
            if (disk.exists(file)) {
              disk.delete(file);
              disk.syncDirectory(dataDirectory);
            }
            return true;
          },
          _ -> {},
          () -> {});
    }
  }

  static String describeRemedy(String formerLocation, String newLocation) {
    return ("the agent on %s waits, because the source's last writer was on %s; if that one serves"
            + " production, start its agent and stop the waiting one; if it is replaced, stop its"
            + " service and create the file '%s' in the waiting agent's directory")
        .formatted(newLocation, formerLocation, formatFileName(formerLocation, newLocation));
  }

  private static String formatFileName(String formerLocation, String newLocation) {
    byte[] bytes = (formerLocation + "\n" + newLocation).getBytes(UTF_8);
    return "takeover-" + HexFormat.of().toHexDigits(Hashes.computeHash(bytes, 0, bytes.length));
  }

  private Path getFile(String formerLocation) {
    return dataDirectory.resolve(formatFileName(formerLocation, location));
  }

  private boolean isOwnService(LastWriter writer) {
    return AgentProcess.isSameService(writer.location(), location);
  }

  private Optional<String> findUnconfirmedLocation() {
    return Optional.ofNullable(lastWriter)
        .filter(writer -> !isOwnService(writer))
        .map(LastWriter::location)
        .filter(former -> !getFile(former).equals(foundFile));
  }

  private void pollFile(String formerLocation) {
    Path file = getFile(formerLocation);
    isPolling = true;
    access.submitDespiteDivergence(
        () -> disk.exists(file),
        exists -> {
          isPolling = false;
          if (exists) {
            LOGGER.warn("an operator has confirmed the takeover from {}", formerLocation);
            foundFile = file;
          } else if (!file.equals(loggedFile)) {
            LOGGER.warn("{}", describeRemedy(formerLocation, location));
            loggedFile = file;
          }
        },
        () -> isPolling = false);
  }
}

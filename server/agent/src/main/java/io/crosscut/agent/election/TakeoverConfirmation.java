package io.crosscut.agent.election;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.agent.source.SourceAccess;
import io.crosscut.agent.source.SourceContext;
import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.protocol.message.WriterProtocol.Candidate;
import io.crosscut.protocol.message.WriterProtocol.LastWriter;
import io.crosscut.protocol.message.WriterProtocol.WriterHost;
import io.crosscut.protocol.topology.SourceHistory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An operator's confirmation that this process replaces a writer at another service location, or on
 * another machine (rule 18). No message distinguishes a replacement host from a clone whose
 * original still serves.
 *
 * <p>The confirmation is a file in the agent's data directory. Its name depends on both locations,
 * so it does not apply to a clone of that directory. See journal/kb17-clone-becomes-writer.md.
 */
final class TakeoverConfirmation {
  /** The two hosts of a takeover. */
  private record Takeover(String formerLocation, String newLocation) {
    String formatFileName() {
      byte[] bytes = (formerLocation + "\n" + newLocation).getBytes(UTF_8);
      return "takeover-" + HexFormat.of().toHexDigits(Hashes.computeHash(bytes, 0, bytes.length));
    }

    String describeRemedy() {
      return ("the agent on %s waits, because the source's last writer was on %s; if that one"
              + " serves production, start its agent and stop the waiting one; if it is"
              + " replaced, stop its service and create the file '%s' in the waiting agent's"
              + " directory")
          .formatted(newLocation, formerLocation, formatFileName());
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(TakeoverConfirmation.class);

  private final Disk disk;
  private final SourceAccess access;
  private final Path dataDirectory;
  private final AgentProcess process;
  private @Nullable LastWriter lastWriter;
  private @Nullable Path foundFile;
  private @Nullable Path loggedFile;
  private boolean isPolling;
  private boolean isRebuilt;

  TakeoverConfirmation(SourceContext context, AgentProcess process) {
    disk = context.platform().disk();
    access = context.access();
    dataDirectory = context.config().getAgent(context.hello().name()).dataDirectory();
    this.process = process;
  }

  /**
   * Takes the witnesses' {@code predecessors}, and polls for the file that the newest requires.
   *
   * @param isRebuilt an operator has restored the source here, which confirms the takeover too
   */
  void updateLastWriter(Stream<LastWriter> predecessors, SourceHistory source, boolean isRebuilt) {
    this.isRebuilt = isRebuilt;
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
      findUnconfirmedTakeover().ifPresent(this::pollFile);
    }
  }

  boolean isPending() {
    return findUnconfirmedTakeover().isPresent();
  }

  /** Returns the cause and the remedy while {@link #isPending}. */
  Optional<String> findRemedy() {
    return findUnconfirmedTakeover().map(Takeover::describeRemedy);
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

  /** Returns the remedy if {@code competitor} needs a confirmation to replace this process. */
  Optional<String> findRemedyOfCompetitor(Candidate competitor) {
    return findTakeover(competitor.location(), competitor.host())
        .map(reverse -> new Takeover(reverse.newLocation(), reverse.formerLocation()))
        .map(Takeover::describeRemedy);
  }

  private Path getFile(Takeover takeover) {
    return dataDirectory.resolve(takeover.formatFileName());
  }

  /** Returns whether this process replaces {@code writer} without a confirmation. */
  boolean isOwnService(LastWriter writer) {
    return findTakeover(writer.location(), writer.host()).isEmpty();
  }

  /** Returns empty if this process replaces one at {@code location} without a confirmation. */
  private Optional<Takeover> findTakeover(String location, @Nullable WriterHost host) {
    if (!AgentProcess.isSameService(location, process.location)) {
      return Optional.of(new Takeover(location, process.location));
    }
    return host != null && host.isOtherMachine(process.macAddresses)
        ? Optional.of(
            new Takeover(
                describeMachine(location, host.macAddresses()),
                describeMachine(process.location, process.macAddresses)))
        : Optional.empty();
  }

  private static String describeMachine(String location, List<String> macAddresses) {
    return location + " with MAC address " + macAddresses.getFirst();
  }

  private Optional<Takeover> findUnconfirmedTakeover() {
    return Optional.ofNullable(lastWriter)
        .flatMap(writer -> findTakeover(writer.location(), writer.host()))
        .filter(takeover -> !getFile(takeover).equals(foundFile));
  }

  private void pollFile(Takeover takeover) {
    Path file = getFile(takeover);
    isPolling = true;
    boolean createsFile = isRebuilt;
    access.submitDespiteDivergence(
        () -> {
          // The source counts as rebuilt only until its reseed, which precedes its first claim as
          // the writer.
          if (createsFile) {
            AtomicFiles.replace(disk, file, ByteBuffer.allocate(0));
          }
          return disk.exists(file);
        },
        exists -> {
          isPolling = false;
          if (exists) {
            LOGGER.warn(
                "an operator has confirmed the takeover from {}", takeover.formerLocation());
            foundFile = file;
          } else if (!file.equals(loggedFile)) {
            LOGGER.warn("{}", takeover.describeRemedy());
            loggedFile = file;
          }
        },
        () -> isPolling = false);
  }
}

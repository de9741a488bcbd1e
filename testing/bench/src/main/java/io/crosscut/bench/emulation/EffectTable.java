package io.crosscut.bench.emulation;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.crosscut.bench.Cbor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/**
 * The current effects of all hosts, shared through a directory. The runner replaces a file and then
 * increments a memory-mapped version, which the nodes load on every access, so a change applies to
 * the next operation of every process. One process writes; any thread may call.
 */
public final class EffectTable {
  private static final VarHandle VERSION = JAVA_LONG.varHandle();

  record Revision(long version, List<HostEffect> effects) {}

  private final Path directory;
  private final MemorySegment version;
  private volatile Revision revision = new Revision(0, List.of());

  /** Opens the table in {@code directory}, and creates an empty one if there is none. */
  public EffectTable(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    try (FileChannel channel =
        FileChannel.open(
            directory.resolve("version"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.CREATE)) {
      version = channel.map(FileChannel.MapMode.READ_WRITE, 0, Long.BYTES, Arena.ofAuto());
    }
  }

  public Path getDirectory() {
    return directory;
  }

  /** Returns the directory of the {@link UndoJournal} of the node {@code nodeName}. */
  public Path getJournalDirectory(String nodeName) {
    return directory.resolve("journals").resolve(nodeName);
  }

  public synchronized void addEffects(List<? extends HostEffect> addedEffects) throws IOException {
    List<HostEffect> effects = new ArrayList<>(readRevision().effects());
    effects.addAll(addedEffects);
    publishEffects(effects);
  }

  /** Removes one occurrence of each of {@code removedEffects}, because faults can overlap. */
  public synchronized void removeEffects(List<? extends HostEffect> removedEffects)
      throws IOException {
    List<HostEffect> effects = new ArrayList<>(readRevision().effects());
    removedEffects.forEach(effects::remove);
    publishEffects(effects);
  }

  /** Returns the effects of {@code type} on {@code host}, oldest first. */
  public <T extends HostEffect> List<T> listEffects(String host, Class<T> type) {
    List<T> matches = new ArrayList<>();
    for (HostEffect effect : readRevision().effects()) {
      if (type.isInstance(effect) && effect.host().equals(host)) {
        matches.add(type.cast(effect));
      }
    }
    return matches;
  }

  public boolean isBlocked(String sender, String receiver) {
    return listEffects(sender, HostEffect.Partition.class).stream()
        .anyMatch(partition -> partition.receivers().contains(receiver));
  }

  private Revision readRevision() {
    Revision current = revision;
    if (current.version() < (long) VERSION.getVolatile(version, 0L)) {
      try {
        current = Cbor.decode(Files.readAllBytes(directory.resolve("effects")), Revision.class);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      revision = current;
    }
    return current;
  }

  private void publishEffects(List<HostEffect> effects) throws IOException {
    Revision next = new Revision(readRevision().version() + 1, effects);
    Files.move(
        Files.write(directory.resolve("effects.tmp"), Cbor.encode(next)),
        directory.resolve("effects"),
        StandardCopyOption.ATOMIC_MOVE);
    VERSION.setVolatile(version, 0L, next.version());
  }
}

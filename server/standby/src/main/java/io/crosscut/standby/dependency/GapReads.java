package io.crosscut.standby.dependency;

import io.crosscut.connector.source.Dependencies;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the dependencies of all deltas of a gap, for the cut that follows it. Each topology change
 * restarts that cut's check, and the read can take longer than the interval between two changes.
 */
final class GapReads {
  /** See {@link io.crosscut.standby.read.ReadService#readDependencies}. */
  @FunctionalInterface
  interface Reader {
    void readDependencies(
        long firstEpoch, long cutEpoch, Consumer<Optional<Dependencies>> callback);
  }

  private static final class Read {
    final long firstEpoch;
    final List<SequenceId> sequences;
    @Nullable Dependencies result;

    /** That of the newest check; the earlier ones are discarded. */
    Consumer<Optional<Dependencies>> callback = _ -> {};

    Read(long firstEpoch, List<SequenceId> sequences) {
      this.firstEpoch = firstEpoch;
      this.sequences = sequences;
    }
  }

  private final Executor loop;
  private final Reader reader;
  private final Map<Long, Read> readsByCut = new HashMap<>();

  GapReads(Executor loop, Reader reader) {
    this.loop = loop;
    this.reader = reader;
  }

  /** Acts like the {@link Reader}, which reads {@code sequences} for cut {@code cutEpoch}. */
  void readDependencies(
      long firstEpoch,
      long cutEpoch,
      List<SequenceId> sequences,
      Consumer<Optional<Dependencies>> callback) {
    Read known = readsByCut.get(cutEpoch);
    if (known != null && known.firstEpoch == firstEpoch && known.sequences.equals(sequences)) {
      known.callback = callback;
      Dependencies result = known.result;
      if (result != null) {
        loop.execute(() -> callback.accept(Optional.of(result)));
      }
      return;
    }
    Read read = new Read(firstEpoch, sequences);
    read.callback = callback;
    readsByCut.put(cutEpoch, read);
    reader.readDependencies(
        firstEpoch,
        cutEpoch,
        result -> {
          read.result = result.orElse(null);
          if (result.isEmpty()) {
            readsByCut.remove(cutEpoch, read);
          }
          read.callback.accept(result);
        });
  }

  /** Forgets the other cuts, which are saved, or whose deltas can be replaced. */
  void retainCuts(IntervalSet storedCuts) {
    readsByCut.keySet().removeIf(epoch -> !storedCuts.contains(epoch));
  }
}

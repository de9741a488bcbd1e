package io.crosscut.consensus;

import io.crosscut.platform.codec.Hashes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Adapts a {@link StateMachine} to MicroRaft, and stores its current state. */
final class StateMachineAdapter<S> implements io.microraft.statemachine.StateMachine {
  /** The hash chain of all commands up to log index {@code index}. */
  record Checksum(long index, long chain) {}

  private static final byte[] NEW_TERM_OPERATION = new byte[0];
  private static final int MAX_RETAINED_CHAINS = 1024;

  private final StateMachine<S> stateMachine;
  private final LongConsumer commandIndexListener;
  private final NavigableMap<Long, Long> chainsByIndex = new TreeMap<>(Map.of(0L, 0L));
  private S state;
  private long bytesSinceSnapshot;
  private @Nullable Throwable failure;

  StateMachineAdapter(StateMachine<S> stateMachine, LongConsumer commandIndexListener) {
    this.stateMachine = stateMachine;
    this.commandIndexListener = commandIndexListener;
    state = stateMachine.createInitialState();
  }

  /**
   * Returns the state, or throws a transition's exception, which MicroRaft would only have logged.
   */
  S getState() throws IOException {
    if (failure != null) {
      throw new IOException("the replicated state machine failed: " + failure, failure);
    }
    return state;
  }

  Checksum getChecksum() {
    return new Checksum(chainsByIndex.lastKey(), chainsByIndex.lastEntry().getValue());
  }

  /** Returns the bytes of the commands that were applied after the last snapshot. */
  long getBytesSinceSnapshot() {
    return bytesSinceSnapshot;
  }

  /** Returns whether this member is known to have applied other commands up to the same index. */
  boolean contradicts(Checksum other) {
    return chainsByIndex.getOrDefault(other.index, other.chain) != other.chain;
  }

  @Override
  public Object runOperation(long index, Object operation) {
    byte[] command = (byte[]) operation;
    bytesSinceSnapshot += command.length;
    recordChain(
        index,
        Hashes.extendChain(getChecksum().chain, Hashes.computeHash(command, 0, command.length)));
    if (command.length > 0) {
      runGuarded(() -> state = stateMachine.applyCommand(state, command));
      commandIndexListener.accept(index);
    }
    return index;
  }

  @Override
  public void takeSnapshot(long index, Consumer<Object> chunkConsumer) {
    bytesSinceSnapshot = 0;
    runGuarded(
        () -> {
          byte[] encodedState = stateMachine.encodeState(state);
          chunkConsumer.accept(
              ByteBuffer.allocate(Long.BYTES + encodedState.length)
                  .putLong(getChecksum().chain)
                  .put(encodedState)
                  .array());
        });
  }

  @Override
  public void installSnapshot(long index, List<Object> chunks) {
    byte[] chunk = (byte[]) chunks.getFirst();
    bytesSinceSnapshot = 0;
    recordChain(index, ByteBuffer.wrap(chunk).getLong());
    runGuarded(
        () ->
            state = stateMachine.decodeState(Arrays.copyOfRange(chunk, Long.BYTES, chunk.length)));
  }

  @Override
  public Object getNewTermOperation() {
    return NEW_TERM_OPERATION;
  }

  private void recordChain(long index, long chain) {
    chainsByIndex.put(index, chain);
    if (chainsByIndex.size() > MAX_RETAINED_CHAINS) {
      chainsByIndex.pollFirstEntry();
    }
  }

  private void runGuarded(ConsensusThread.Task task) {
    try {
      if (failure == null) {
        task.run();
      }
    } catch (IOException | RuntimeException | Error e) {
      failure = e;
    }
    if (failure != null) {
      throw new IllegalStateException(failure);
    }
  }
}

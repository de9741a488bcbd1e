package io.crosscut.standin;

import io.crosscut.standin.log.ControlBlock;
import io.crosscut.standin.log.ControlBlock.Field;
import io.crosscut.standin.log.ControlBlockDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Control blocks on the heap that survive a reboot, with an action that runs before each access.
 */
final class MemoryControlBlocks implements ControlBlockDirectory {
  private final Map<String, ControlBlock> blocks = new HashMap<>();
  private IoAction scheduledAction;
  private int remainingAccessCount;

  /**
   * Runs {@code action} once, after {@code accessCount} more loads and stores and before the next.
   */
  void scheduleAction(int accessCount, IoAction action) {
    remainingAccessCount = accessCount;
    scheduledAction = action;
  }

  /** Runs the scheduled action now if it has not run, and returns whether it had not. */
  boolean runRemainingAction() {
    IoAction action = scheduledAction;
    scheduledAction = null;
    if (action != null) {
      try {
        action.run();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return action != null;
  }

  void deleteBlocks() {
    blocks.clear();
  }

  @Override
  public ControlBlock openOrCreateBlock(String name) {
    return blocks.computeIfAbsent(name, _ -> new MemoryBlock());
  }

  @Override
  public Optional<ControlBlock> findBlock(String name) {
    return Optional.ofNullable(blocks.get(name));
  }

  @Override
  public void deleteBlock(String name) {
    blocks.remove(name);
  }

  private final class MemoryBlock implements ControlBlock {
    private final Map<Field, Long> values = new EnumMap<>(Field.class);

    @Override
    public long load(Field field) {
      countAccess();
      return values.getOrDefault(field, 0L);
    }

    @Override
    public void store(Field field, long value) {
      countAccess();
      values.put(field, value);
    }

    @Override
    public boolean isCurrent() {
      countAccess();
      return blocks.containsValue(this);
    }

    private void countAccess() {
      if (remainingAccessCount-- == 0) {
        runRemainingAction();
      }
    }
  }
}

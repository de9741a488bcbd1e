package io.crosscut.systemtests.simulation;

import io.crosscut.platform.Clock;
import io.crosscut.simulation.Simulation;
import io.crosscut.standin.log.ControlBlock;
import io.crosscut.standin.log.ControlBlock.Field;
import io.crosscut.standin.log.ControlBlockDirectory;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * The control blocks of one host. Each access is a preemption point. A block survives a reboot with
 * stale content, as a mapped file does when it is not on tmpfs. The service, which creates and
 * deletes blocks, can use another directory than the agent, which finds them.
 */
final class SimulatedControlBlocks implements ControlBlockDirectory {
  private static final int STORES_PER_WRITEBACK = 200;

  private final Simulation simulation;
  private final Clock clock;
  private final Map<String, Block> blocks = new HashMap<>();
  private String serviceDirectory = "0/";
  private String agentDirectory = serviceDirectory;

  SimulatedControlBlocks(Simulation simulation, Clock clock) {
    this.simulation = simulation;
    this.clock = clock;
  }

  @Override
  public ControlBlock openOrCreateBlock(String name) {
    return blocks.computeIfAbsent(serviceDirectory + name, _ -> new Block());
  }

  @Override
  public Optional<ControlBlock> findBlock(String name) {
    return Optional.ofNullable(blocks.get(agentDirectory + name));
  }

  @Override
  public void deleteBlock(String name) {
    blocks.remove(serviceDirectory + name);
  }

  /** Selects the directory of the service, which must be stopped. Empties it if it is unchanged. */
  void moveService(int directoryIndex) {
    String directory = directoryIndex + "/";
    if (directory.equals(serviceDirectory)) {
      blocks.keySet().removeIf(path -> path.startsWith(directory));
    }
    serviceDirectory = directory;
  }

  void moveAgent() {
    agentDirectory = serviceDirectory;
  }

  private final class Block implements ControlBlock {
    private Map<Field, Long> values = new EnumMap<>(Field.class);
    private Map<Field, Long> writtenBackValues = new EnumMap<>(values);
    private UUID bootId = clock.getBootId();
    private long storeCount;

    @Override
    public long load(Field field) {
      return beginAccess().getOrDefault(field, 0L);
    }

    @Override
    public void store(Field field, long value) {
      beginAccess().put(field, value);
      if (++storeCount % STORES_PER_WRITEBACK == 0) {
        writtenBackValues = new EnumMap<>(values);
      }
    }

    @Override
    public void raise(Field field, long value) {
      beginAccess().merge(field, value, Math::max);
    }

    @Override
    public boolean isCurrent() {
      simulation.offerPreemption();
      return blocks.containsValue(this);
    }

    private Map<Field, Long> beginAccess() {
      simulation.offerPreemption();
      if (!bootId.equals(clock.getBootId())) {
        bootId = clock.getBootId();
        values = new EnumMap<>(writtenBackValues);
      }
      return values;
    }
  }
}

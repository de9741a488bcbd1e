package io.crosscut.systemtests.simulation;

import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.simulation.SimulatedHost;
import io.crosscut.standins.log.ControlBlock;
import io.crosscut.standins.log.ControlBlockDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.EnumMap;
import java.util.Map;
import java.util.UUID;

/**
 * A source host's disk, boot id and control block, as in a snapshot of a virtual machine with its
 * memory. It lacks the processes, which start again in the same boot.
 */
final class MemorySnapshot {
  private final SimulatedHost host;
  private final UUID bootId;
  private final SimulatedDisk.Snapshot disk;
  private final ControlBlock block;
  private final Map<ControlBlock.Field, Long> values = new EnumMap<>(ControlBlock.Field.class);

  /** The service of {@code source} must have started in this boot. */
  MemorySnapshot(PrimaryRegion region, ExpectedSource source) {
    host = region.getHost(source);
    bootId = host.getClock().getBootId();
    disk = host.getDisk().takeSnapshot();
    try {
      block =
          region
              .getControlBlocks(source)
              .findBlock(
                  ControlBlockDirectory.getBlockName(region.config, source.name, host.getClock()))
              .orElseThrow();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    for (ControlBlock.Field field : ControlBlock.Field.values()) {
      values.put(field, block.load(field));
    }
  }

  boolean isOfCurrentBoot() {
    return bootId.equals(host.getClock().getBootId());
  }

  /** Stops the host's processes, and starts none. */
  void restoreHost() {
    host.rollBackWithinBoot(disk);
    values.forEach(block::store);
  }
}

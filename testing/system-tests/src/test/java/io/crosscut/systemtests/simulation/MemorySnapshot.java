package io.crosscut.systemtests.simulation;

import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.simulation.SimulatedHost;
import io.crosscut.standin.log.ControlBlock;
import io.crosscut.standin.log.ControlBlockDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;

/**
 * A source host's disk, boot id and control block, as in a snapshot of a virtual machine with its
 * memory. It lacks the processes, which start again in the same boot.
 */
final class MemorySnapshot {
  private final long journaledEpoch;

  private final PrimaryRegion region;
  private final ExpectedSource source;
  private final SimulatedHost host;
  private final SimulatedDisk.Snapshot disk;
  private final ControlBlock block;
  private final Map<ControlBlock.Field, Long> values = new EnumMap<>(ControlBlock.Field.class);

  /** Requires {@link #isServing}. */
  MemorySnapshot(PrimaryRegion region, ExpectedSource source) {
    this.region = region;
    this.source = source;
    host = region.getHost(source);
    try {
      journaledEpoch = region.readLastMarkerEpoch(source);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    disk = host.getDisk().takeSnapshot();
    block = findBlock(region, source).orElseThrow();
    for (ControlBlock.Field field : ControlBlock.Field.values()) {
      values.put(field, block.load(field));
    }
  }

  /** Returns whether the service of {@code source} has served its streams in this boot. */
  static boolean isServing(PrimaryRegion region, ExpectedSource source) {
    return findBlock(region, source)
        .filter(block -> block.load(ControlBlock.Field.SERVED_STREAM_COUNT) > 0)
        .isPresent();
  }

  /**
   * Returns whether the snapshot lacks the marker of cut {@code epoch}, so that a rollback to it is
   * detected.
   */
  boolean precedesCut(long epoch) {
    return epoch > Math.max(journaledEpoch + 1, values.get(ControlBlock.Field.OPEN_EPOCH));
  }

  boolean hasCurrentBlock() {
    return findBlock(region, source).equals(Optional.of(block));
  }

  private static Optional<ControlBlock> findBlock(PrimaryRegion region, ExpectedSource source) {
    try {
      return region
          .getControlBlocks(source)
          .findBlock(
              ControlBlockDirectory.getBlockName(
                  region.config, source.name, region.getHost(source).getClock()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Stops the host's processes, and starts none. */
  void restoreHost() {
    host.rollBackWithinBoot(disk);
    values.forEach(block::store);
  }
}

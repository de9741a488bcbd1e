package io.crosscut.bench.run;

import io.crosscut.bench.hosts.ClockMapping;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standin.log.ControlBlock;
import io.crosscut.standin.log.ControlBlockDirectory;
import io.crosscut.standin.log.MappedControlBlockDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** When this host first saw each epoch as the open one, in any control block. Thread-safe. */
final class EpochEnds {
  private final List<ControlBlock> blocks = new ArrayList<>();
  private final NavigableMap<Long, Long> nanosByOpenEpoch = new TreeMap<>();

  /** Maps the blocks of the running stand-ins. Those of later boots are not observed. */
  EpochEnds(ClusterConfig config) throws IOException {
    ControlBlockDirectory directory = new MappedControlBlockDirectory(config.getControlDirectory());
    for (NodeConfig standin : config.listSources(StandinConfig.class)) {
      directory
          .findBlock(ControlBlockDirectory.getBlockName(config, standin.name(), new SystemClock()))
          .ifPresent(blocks::add);
    }
  }

  synchronized void pollBlocks() {
    long openEpoch = 0;
    for (ControlBlock block : blocks) {
      openEpoch = Math.max(openEpoch, block.load(ControlBlock.Field.OPEN_EPOCH));
    }
    nanosByOpenEpoch.putIfAbsent(openEpoch, System.nanoTime());
  }

  synchronized Map<Long, Long> listOpenEpochs(ClockMapping clock) {
    Map<Long, Long> converted = new TreeMap<>(nanosByOpenEpoch);
    converted.replaceAll((_, nanos) -> clock.toObserverNanos(nanos));
    return converted;
  }

  boolean hasBlocks() {
    return !blocks.isEmpty();
  }
}

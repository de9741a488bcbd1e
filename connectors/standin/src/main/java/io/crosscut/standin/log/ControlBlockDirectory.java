package io.crosscut.standin.log;

import io.crosscut.connector.config.ClusterView;
import io.crosscut.platform.Clock;
import java.io.IOException;
import java.util.Optional;

/** The named control blocks of one host. They outlive processes, and may outlive a boot. */
public interface ControlBlockDirectory {
  /** Opens the block {@code name}, and creates it if it is absent. */
  ControlBlock openOrCreateBlock(String name) throws IOException;

  Optional<ControlBlock> findBlock(String name) throws IOException;

  void deleteBlock(String name) throws IOException;

  /**
   * Returns the name of a stand-in's block. Its last part is the boot id, so no other boot finds
   * it.
   */
  static String getBlockName(ClusterView config, String standinName, Clock clock) {
    return standinName + "." + config.clusterId() + "." + clock.getBootId();
  }
}

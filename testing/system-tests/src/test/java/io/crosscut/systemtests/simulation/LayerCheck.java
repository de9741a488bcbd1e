package io.crosscut.systemtests.simulation;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import io.crosscut.protocol.frame.SequenceId;
import java.time.Duration;
import java.util.List;

/** Compares the layers on the standbys' disks (rule 32). */
final class LayerCheck {
  private LayerCheck() {}

  static void runUntilLayersAreEqual(SimulatedSystem system, Duration timeout) {
    system.runUntil(
        "rule 32: the standbys of each group have the same layers",
        () -> hasEqualLayers(system),
        timeout);
  }

  /** Omits the seeded bases, because no node fetches that of a generation without a saved cut. */
  private static List<SequenceId> listBuiltLayers(SimulatedSystem system, String standby) {
    return system.checker.getImage(standby).listLayers().stream()
        .filter(layer -> !layer.equals(layer.getSeedBase()))
        .toList();
  }

  private static boolean hasEqualLayers(SimulatedSystem system) {
    return system.getLayout().listStandbys().stream()
        .collect(
            groupingBy(
                system.checker::getGroupOf,
                mapping(name -> listBuiltLayers(system, name), toSet())))
        .values()
        .stream()
        .allMatch(layerLists -> layerLists.size() == 1);
  }
}

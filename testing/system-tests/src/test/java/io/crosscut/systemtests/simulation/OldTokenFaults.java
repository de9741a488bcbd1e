package io.crosscut.systemtests.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Lets a new process import a token, write once and exit. The token's writes can have been lost,
 * acknowledged as lost, compacted or seeded since, and no other write may depend on them.
 */
final class OldTokenFaults {
  private final SimulatedSystem system;
  private final RandomGenerator random;

  /** The writes of the processes that have exported a token. */
  private final List<Write> exportedWrites = new ArrayList<>();

  OldTokenFaults(SimulatedSystem system) {
    this.system = system;
    random = system.simulation.getRandom();
  }

  /** Writes to {@code source}. The end of the fault imports that write's token, or an older one. */
  Fault delayToken(ExpectedSource source) {
    PrimaryRegion region = system.getPrimary();
    Write write = region.createClient().sendRecord(source.name);
    exportedWrites.add(write);
    return new Fault(
        source.name,
        () -> {
          List<Write> candidates =
              switch (random.nextInt(3)) {
                case 0 -> List.of(write);
                case 1 -> exportedWrites;
                default -> source.appendedWrites;
              };
          if (!candidates.isEmpty()) {
            importToken(system.getPrimary(), candidates.get(random.nextInt(candidates.size())));
          }
        });
  }

  private void importToken(PrimaryRegion region, Write exported) {
    ModelClient importer = region.createClient();
    if (exported.clientToken != null && importer.tryImportToken(exported)) {
      var _ = importer.sendRecord(region.sources.get(random.nextInt(region.sources.size())).name);
    }
  }
}

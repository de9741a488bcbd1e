package io.crosscut.cli;

import io.crosscut.admin.CatalogClient;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.restore.directory.CutSelection;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Parameters;

/** A command whose parameter names a restorable cut. */
abstract class SingleCutCommand extends ClusterCommand implements Callable<Integer> {

  @Parameters(paramLabel = "EPOCH", description = "An epoch number, or latest.")
  CutArgument cutArgument;

  abstract void processCut(CatalogClient catalog, long epoch) throws IOException;

  @Override
  public final Integer call() throws IOException {
    ClusterConfig config = configOption.readConfig();
    CutSelection selection = new CutSelection(cutArgument.epoch(), /* time= */ null);
    try (CatalogClient catalog = new CatalogClient(config).acceptLastStandby()) {
      processCut(catalog, selection.resolveEpoch(config, catalog, reportOption));
    }
    return Main.EXIT_SUCCESS;
  }
}

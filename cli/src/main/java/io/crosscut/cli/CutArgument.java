package io.crosscut.cli;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.catalog.CatalogClient;
import io.crosscut.catalog.RestorableCuts;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.TypeConversionException;

/** A cut as the user names it: an epoch number, or {@code latest} if {@code epoch} is null. */
record CutArgument(@Nullable Long epoch) {
  static CutArgument parse(String text) {
    if (text.equals("latest")) {
      return new CutArgument(null);
    }
    if (!text.matches("\\d{1,18}")) {
      throw new TypeConversionException("'" + text + "' is neither an epoch number nor 'latest'");
    }
    return new CutArgument(Long.parseLong(text));
  }

  /** Returns the epoch of the cut, or throws a {@link UsageException} if it is not restorable. */
  long resolveEpoch(CatalogClient catalog, ReportOption reportOption) throws IOException {
    RestorableCuts cuts = catalog.readRestorableCuts();
    long resolvedEpoch = requireNonNullElse(epoch, cuts.savedEpochs().getLast());
    cuts.requireRestorable(resolvedEpoch);
    if (epoch == null && !cuts.confirmed()) {
      reportOption.printWarning(
          "only one standby answered, so cuts newer than " + resolvedEpoch + " may exist");
    }
    return resolvedEpoch;
  }
}

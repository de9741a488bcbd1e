package io.crosscut.cli;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.decision.DecisionClient;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.DecisionProtocol.CatalogView;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.DecisionProtocol.Rewind;
import io.crosscut.restore.directory.CutSelection;
import io.crosscut.restore.directory.RecoveryListener;
import io.crosscut.restore.listing.DroppedWrites;
import io.crosscut.restore.listing.WriteList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** The options with which {@code crosscut promote} returns production to an earlier cut. */
final class RewindOptions {
  /** Parses an RFC 3339 time, or a duration that ends now. */
  static final class PastTimeConverter implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
      return text.contains(":")
          ? new InstantConverter().convert(text)
          : Instant.now().minus(new DurationConverter().convert(text));
    }
  }

  @Option(
      names = "--cut",
      paramLabel = "latest|EPOCH",
      description =
          "Returns production to this cut, and lists the writes that this drops. Later cuts stay"
              + " restorable.")
  @Nullable CutArgument cut;

  @Option(
      names = "--time",
      converter = PastTimeConverter.class,
      paramLabel = "RFC3339|DURATION",
      description =
          "Like --cut, for the newest cut that is certain to contain no write issued after this"
              + " time, or within this duration before now, such as 10m.")
  @Nullable Instant time;

  @Option(
      names = "--dropped-writes",
      converter = OutputPathConverter.class,
      paramLabel = "FILE",
      description =
          "The file for the writes that --cut or --time drops. Default:"
              + " dropped-by-timeline-N.jsonl, and none for --dry-run.")
  @Nullable Path droppedWritesFile;

  private boolean isRequested() {
    return time != null || (cut != null && cut.epoch() != null);
  }

  /** Returns the selected cut, or null for the newest. A committed promotion keeps its cut. */
  @Nullable Long selectEpoch(
      ClusterConfig config, int timeline, boolean isDryRun, RecoveryListener listener)
      throws IOException {
    if (cut != null && time != null) {
      throw new UsageException("--cut and --time each select a cut; omit one of them");
    }
    if (!isRequested()) {
      return null;
    }
    Path file = getFile(timeline).toAbsolutePath();
    if ((!isDryRun || droppedWritesFile != null)
        && (Files.isDirectory(file) || !Files.isWritable(file.resolveSibling(".")))) {
      throw new UsageException(
          file + " cannot be written; name another file with --dropped-writes");
    }
    Long epoch = cut == null ? null : cut.epoch();
    try (CatalogClient catalog = new CatalogClient(config);
        DecisionClient decisions = new DecisionClient(config)) {
      Promotion committed = decisions.readCatalog().findPromotion(timeline).orElse(null);
      if (committed == null) {
        return new CutSelection(epoch, time).resolveEpoch(config, catalog, listener);
      }
      if (epoch == null ? !committed.isRewind() : epoch != committed.getEpoch()) {
        throw new UsageException(
            "cut %d is already promoted to timeline %d; omit --cut and --time to finish that, or use the promoted configuration to select another cut"
                .formatted(committed.getEpoch(), timeline));
      }
      return committed.getEpoch();
    }
  }

  private Path getFile(int timeline) {
    return Objects.requireNonNullElse(
        droppedWritesFile, Path.of("dropped-by-timeline-" + timeline + ".jsonl"));
  }

  /**
   * Lists what the promotion of cut {@code epoch} to {@code timeline} has dropped, or would drop
   * now. Returns null if no file is requested.
   */
  @Nullable WriteList listDroppedWrites(
      ClusterConfig config, int timeline, long epoch, boolean isDryRun) throws IOException {
    if (droppedWritesFile == null && (isDryRun || !isRequested())) {
      return null;
    }
    try (CatalogClient catalog = new CatalogClient(config);
        DecisionClient decisions = new DecisionClient(config)) {
      CatalogView view = decisions.readCatalog();
      Promotion committed = view.findPromotion(timeline).orElse(null);
      long finalEpoch =
          (committed == null ? catalog.readWatermark().watermark() : committed.finalWatermark())
              .epoch();
      List<Rewind> earlierRewinds =
          view.findPromotion(timeline - 1).map(Promotion::rewinds).orElse(List.of());
      return DroppedWrites.writeFile(
          catalog, new Rewind(timeline, epoch, finalEpoch), earlierRewinds, getFile(timeline));
    }
  }

  static String formatDroppedWrites(@Nullable WriteList list) {
    return list == null
        ? ""
        : "\n"
            + WriteListText.formatSummary(list, "saved writes after that cut")
            + " The later cuts stay restorable.";
  }
}

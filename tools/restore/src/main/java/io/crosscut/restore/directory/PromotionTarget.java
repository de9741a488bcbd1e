package io.crosscut.restore.directory;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.RestorePlan;
import io.crosscut.admin.decision.DecisionClient;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.HostPlacement;
import io.crosscut.protocol.topology.HistoryBreak;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The storage and the hosts that serve the timeline on which a {@link Promoter} decides (rule 30).
 * Every method can be repeated after a crash.
 */
public interface PromotionTarget extends Closeable {
  /** How the catalog identifies a target. See {@link Promotion}. */
  record Owner(UUID id, String location, @Nullable HostPlacement placement) {}

  /**
   * Returns one sentence for each step that would activate {@code plan}, or throws if one would
   * fail. Changes nothing, and needs no {@link #acquireTarget}.
   *
   * @param committed the timeline's promotion, if the catalog has one
   */
  List<String> describeActivation(
      CatalogClient catalog, RestorePlan plan, @Nullable Promotion committed) throws IOException;

  /** Excludes followers and other promotions until this object is closed. */
  void acquireTarget() throws IOException;

  /**
   * Throws a {@code UsageException} if the target has other services than those of {@code
   * committed}, which is null if the timeline has no promotion yet.
   */
  void requireNoOtherServices(@Nullable Promotion committed) throws IOException;

  /**
   * Does all of {@link #activateServices} that is reversible, for {@code earlierEpoch} or else the
   * newest saved cut, and returns that cut's epoch.
   */
  long preparePromotion(
      CatalogClient catalog, DecisionClient decisions, @Nullable Long earlierEpoch)
      throws IOException;

  Owner getOwner() throws IOException;

  /** Returns whether the committed {@code promotion} lets this target serve its timeline. */
  boolean isOwnerOf(Promotion promotion) throws IOException;

  /**
   * Applies the final cut, which {@code breaks} flag, starts the services, and returns the path of
   * their configuration file.
   */
  String activateServices(
      CatalogClient catalog,
      DecisionClient decisions,
      Promotion promotion,
      List<HistoryBreak> breaks)
      throws IOException, InterruptedException;
}

package io.crosscut.restore.fleet;

import static java.util.Objects.requireNonNull;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.RestorePlan;
import io.crosscut.admin.decision.DecisionClient;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Futures;
import io.crosscut.platform.Platform;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.config.HostConfig;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.HostPlacement;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.transport.SystemEventLoop;
import io.crosscut.restore.directory.PlacedConfig;
import io.crosscut.restore.directory.PromotionTarget;
import io.crosscut.restore.directory.RecoveryListener;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The {@code [[host]]} tables of one region as the target of {@code promote}. */
public final class PromotedFleet implements PromotionTarget {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

  private final ClusterConfig config;
  private final int timeline;
  private final String region;
  private final UUID promotionId = UUID.randomUUID();
  private final SystemEventLoop loop;
  private final CompletableFuture<FleetSession> session;

  /** Starts to connect, or throws a {@link UsageException} if {@code options} name no table. */
  public PromotedFleet(
      ClusterConfig config, int timeline, FleetSession.Options options, RecoveryListener listener) {
    this.config = config;
    this.timeline = timeline;
    region = options.region();
    List<String> hostNames = config.listHosts(region).stream().map(HostConfig::name).toList();
    if (hostNames.isEmpty()) {
      throw new UsageException(
          "no [[host]] table has the region '%s'; use --to with one of %s"
              .formatted(region, config.listRegions()));
    }
    if (!hostNames.containsAll(options.excludedHosts())) {
      throw new UsageException(
          "--without is %s; use hosts of region '%s': %s"
              .formatted(options.excludedHosts(), region, hostNames));
    }
    loop = new SystemEventLoop();
    Platform platform = loop.createOperatorPlatform(config);
    session =
        CompletableFuture.supplyAsync(
            () -> {
              FleetSession created =
                  new FleetSession(platform, config, timeline, options, listener::printWarning);
              loop.scheduleRepeatedly(
                  PROGRESS_INTERVAL.toNanos(),
                  () ->
                      created
                          .describePendingHosts()
                          .forEach(text -> listener.printProgress("Waiting: " + text + ".")));
              return created;
            },
            loop);
  }

  @Override
  public List<String> describeActivation(
      CatalogClient catalog, RestorePlan plan, @Nullable Promotion committed) throws IOException {
    if (committed != null) {
      return isOwnerOf(committed)
          ? describeHosts(requireNonNull(committed.placement()))
          : List.of("Timeline %d belongs to %s.".formatted(timeline, committed.location()));
    }
    requirePlacedSources(listSources(plan));
    return describeHosts(
        callSession(hosts -> hosts.prepareHosts(null, /* isDryRun= */ true)).placement());
  }

  /** Returns one line for each host of the placement that is planned or has been activated. */
  public List<String> describeHosts() throws IOException {
    return describeHosts(getPlacement());
  }

  private static List<String> describeHosts(HostPlacement placement) {
    return placement.hosts().stream()
        .map(
            host ->
                new TreeMap<>(host.portsByNode())
                    .entrySet().stream()
                        .map(
                            node -> node.getKey() + " at " + host.machine() + ":" + node.getValue())
                        .collect(Collectors.joining(", ", "Host " + host.name() + ": ", "")))
        .toList();
  }

  /** The catalog orders concurrent promotions, and each host stops its own follower. */
  @Override
  public void acquireTarget() {}

  /** Each host has a directory for each timeline. */
  @Override
  public void requireNoOtherServices(@Nullable Promotion committed) {}

  @Override
  public long preparePromotion(
      CatalogClient catalog, DecisionClient decisions, @Nullable Long earlierEpoch)
      throws IOException {
    // The final cut can have a source that the newest one lacks.
    requirePlacedSources(
        earlierEpoch == null
            ? catalog.getTopology().listCurrentSources().stream()
                .map(SourceHistory::definition)
                .toList()
            : listSources(catalog.planRestore(earlierEpoch)));
    long epoch;
    try {
      epoch = callSession(hosts -> hosts.prepareHosts(earlierEpoch, /* isDryRun= */ false)).epoch();
    } catch (IOException e) {
      throw new IOException(e.getMessage() + ". This command has fenced nothing", e);
    }
    // A host applies no cut once a concurrent command has committed the promotion.
    return epoch > 0 ? epoch : catalog.readWatermark().watermark().epoch();
  }

  private void requirePlacedSources(List<SourceTopology> sources) throws IOException {
    var _ =
        new PlacedConfig(config, getPlacement())
            .createConfig(timeline, promotionId, sources, List.of());
  }

  @Override
  public Owner getOwner() throws IOException {
    return new Owner(promotionId, "region " + region, getPlacement());
  }

  public HostPlacement getPlacement() throws IOException {
    return callSession(hosts -> CompletableFuture.completedFuture(hosts.getPlacement()));
  }

  @Override
  public boolean isOwnerOf(Promotion promotion) {
    return promotion.placement() != null && promotion.placement().region().equals(region);
  }

  /** Returns the path on the first host. */
  @Override
  public String activateServices(
      CatalogClient catalog,
      DecisionClient decisions,
      Promotion promotion,
      List<HistoryBreak> breaks)
      throws IOException {
    // The final cut can have expired since the placement became final.
    List<String> sourceNames =
        catalog.getTopology().listSourcesAt(promotion.getEpoch()).stream()
            .map(SourceHistory::getName)
            .toList();
    try {
      HostPlacement placement =
          callSession(hosts -> hosts.activateHosts(promotion, sourceNames, breaks));
      return config
          .getHost(placement.hosts().getFirst().name())
          .getTimelineDirectory(timeline)
          .resolve(ConfigFiles.FILE_NAME)
          .toString();
    } catch (IOException e) {
      throw new IOException(
          e.getMessage()
              + ". The standbys already refuse the former production; repeat this command to"
              + " finish",
          e);
    }
  }

  private static List<SourceTopology> listSources(RestorePlan plan) {
    return plan.sources().stream().map(RestorePlan.SourcePlan::source).toList();
  }

  private <T> T callSession(Function<FleetSession, CompletableFuture<T>> call) throws IOException {
    return Futures.awaitResult(session.thenComposeAsync(call, loop));
  }

  @Override
  public void close() {
    loop.close();
  }
}

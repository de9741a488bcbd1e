package io.crosscut.restore.fleet;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.admin.decision.DecisionSession;
import io.crosscut.connector.source.EpochKey;
import io.crosscut.platform.Platform;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.HostConfig;
import io.crosscut.protocol.message.DecisionProtocol.CatalogView;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.HostPlacement;
import io.crosscut.protocol.message.HostPlacement.HostAssignment;
import io.crosscut.protocol.message.HostProtocol.HostPhase;
import io.crosscut.protocol.message.HostProtocol.HostPrepared;
import io.crosscut.protocol.message.HostProtocol.HostReport;
import io.crosscut.protocol.message.HostProtocol.PrepareHost;
import io.crosscut.protocol.message.HostProtocol.RefreshPlacement;
import io.crosscut.protocol.message.HostProtocol.SourceDecisions;
import io.crosscut.protocol.message.HostProtocol.TransactionDecisions;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.topology.HistoryBreak;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The side of {@code promote} in rule 30: prepares the hosts of a region, relays their transaction
 * decisions, places the nodes of lost hosts again, and makes the placement final. It has no durable
 * state. It never blocks, and all calls and completions happen on the event loop.
 */
public final class FleetSession {
  /**
   * The operator's choices.
   *
   * @param excludedHosts are lost, whether or not they answer
   * @param hostTimeout after which a host that does not answer is lost
   */
  public record Options(String region, Set<String> excludedHosts, Duration hostTimeout) {}

  /** The hosts that are prepared, and the oldest cut that one of them has. */
  public record Preparation(HostPlacement placement, long epoch) {}

  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final int MAX_FAILURE_COUNT = 3;

  /** One wait for the hosts. */
  private abstract static class Step<T> {
    final CompletableFuture<T> result = new CompletableFuture<>();

    /** Sends what the hosts lack, and completes {@link #result} once they have answered. */
    abstract void advance() throws IOException;
  }

  private final Options options;
  private final int timeline;
  private final DecisionSession catalog;
  private final PlacementPlanner planner;
  private final Consumer<String> warningListener;
  private final Map<String, HostChannel> channelsByHost = new LinkedHashMap<>();
  private final Map<String, SourceDecisions> decisionsBySource = new TreeMap<>();
  private HostPlacement placement;
  private long requestId;
  private @Nullable Step<?> step;

  public FleetSession(
      Platform platform,
      ClusterConfig config,
      int timeline,
      Options options,
      Consumer<String> warningListener) {
    this.options = options;
    this.timeline = timeline;
    this.warningListener = warningListener;
    catalog = new DecisionSession(platform, config);
    planner = new PlacementPlanner(config, options.region());
    placement = planner.planConfiguredHosts(EpochKey.generate(platform.random()).enforceFrom(1));
    for (HostConfig host : config.listHosts(options.region())) {
      channelsByHost.put(
          host.name(),
          new HostChannel(
              platform,
              host,
              Hello.createOperator(config),
              this::acceptDecisions,
              this::advanceStep));
    }
    platform.loop().scheduleRepeatedly(POLL_INTERVAL_NANOS, this::advanceStep);
  }

  /** Returns the placement that is planned or, once the activation has started, committed. */
  public HostPlacement getPlacement() {
    return placement;
  }

  /** Returns the phase of each host for which the present step waits. */
  public List<String> describePendingHosts() {
    List<String> descriptions = new ArrayList<>();
    for (HostAssignment host : placement.hosts()) {
      HostChannel channel = getChannel(host);
      if (channel.findReport().isEmpty()) {
        descriptions.add(channel.describeAbsence());
      } else if (step instanceof PreparationStep
          ? channel.findReply(requestId).isEmpty()
          : !hasPhase(host, placement.isFinal() ? HostPhase.SERVING : HostPhase.READY)
              && !hasPhase(host, HostPhase.RESTORED)) {
        descriptions.add(
            "host '%s' %s"
                .formatted(
                    host.name(), placement.isFinal() ? "starts its nodes" : "applies the cut"));
      }
    }
    return descriptions;
  }

  /** Sends a {@link PrepareHost} to each host, and plans the placement without the lost ones. */
  public CompletableFuture<Preparation> prepareHosts(
      @Nullable Long earlierEpoch, boolean isDryRun) {
    requestId++;
    return startStep(new PreparationStep(earlierEpoch, isDryRun));
  }

  /**
   * Completes with the final placement when the services of the committed {@code promotion} accept
   * requests on all hosts.
   *
   * @param sourceNames those of the final cut
   */
  public CompletableFuture<HostPlacement> activateHosts(
      Promotion promotion, List<String> sourceNames, List<HistoryBreak> breaks) {
    placement = requireNonNull(promotion.placement());
    channelsByHost.values().forEach(HostChannel::resetFailureCount);
    return startStep(new ActivationStep(sourceNames, breaks));
  }

  private <T> CompletableFuture<T> startStep(Step<T> newStep) {
    step = newStep;
    advanceStep();
    return newStep.result;
  }

  private void advanceStep() {
    Step<?> current = step;
    if (current != null && !current.result.isDone()) {
      try {
        current.advance();
      } catch (IOException | UsageException e) {
        current.result.completeExceptionally(e);
      }
    }
  }

  private void acceptDecisions(TransactionDecisions message) {
    if (message.timeline() == timeline) {
      message.decisions().forEach(entry -> decisionsBySource.put(entry.source(), entry));
    }
  }

  private HostChannel getChannel(HostAssignment host) {
    HostChannel channel = channelsByHost.get(host.name());
    if (channel == null) {
      throw new UsageException(
          "timeline %d is placed on host '%s', but the configuration has no such [[host]] table in region '%s'; add it"
              .formatted(timeline, host.name(), options.region()));
    }
    return channel;
  }

  private boolean isLost(HostAssignment host) {
    return options.excludedHosts().contains(host.name())
        || getChannel(host).isAbsentFor(options.hostTimeout());
  }

  private boolean hasPhase(HostAssignment host, HostPhase phase) {
    return findCurrentReport(host).filter(report -> report.phase() == phase).isPresent();
  }

  private Optional<HostReport> findCurrentReport(HostAssignment host) {
    return getChannel(host)
        .findReport()
        .filter(
            report ->
                report.timeline() == timeline && report.placementNumber() == placement.number());
  }

  /** Returns a placement with {@code number} if a host is lost, and each other one has answered. */
  private Optional<HostPlacement> planReplacement(int number) throws IOException {
    List<HostAssignment> lostHosts = placement.hosts().stream().filter(this::isLost).toList();
    if (lostHosts.isEmpty()
        || placement.hosts().stream()
            .anyMatch(host -> !isLost(host) && getChannel(host).findReport().isEmpty())) {
      return Optional.empty();
    }
    Set<String> availableNames = new TreeSet<>();
    channelsByHost.forEach(
        (name, channel) -> {
          if (channel.findReport().isPresent() && !options.excludedHosts().contains(name)) {
            availableNames.add(name);
          }
        });
    List<String> causes = lostHosts.stream().map(this::describeLoss).toList();
    if (availableNames.isEmpty()) {
      throw new IOException(
          "region '%s' has no usable host: %s; start 'crosscut host' there"
              .formatted(options.region(), String.join(", ", causes)));
    }
    causes.forEach(cause -> warningListener.accept(cause + "; other hosts take its nodes"));
    return Optional.of(planner.planReplacement(placement, availableNames, number));
  }

  private String describeLoss(HostAssignment host) {
    return options.excludedHosts().contains(host.name())
        ? "host '" + host.name() + "' is excluded"
        : getChannel(host).describeAbsence();
  }

  private final class PreparationStep extends Step<Preparation> {
    private final @Nullable Long earlierEpoch;
    private final boolean isDryRun;

    PreparationStep(@Nullable Long earlierEpoch, boolean isDryRun) {
      this.earlierEpoch = earlierEpoch;
      this.isDryRun = isDryRun;
    }

    @Override
    void advance() throws IOException {
      Optional<HostPlacement> replacement = planReplacement(placement.number());
      if (replacement.isPresent()) {
        placement = replacement.get();
        requestId++;
      }
      if (placement.hosts().stream().anyMatch(FleetSession.this::isLost)) {
        return;
      }
      PrepareHost request = new PrepareHost(requestId, timeline, placement, earlierEpoch, isDryRun);
      List<Long> epochs = new ArrayList<>();
      for (HostAssignment host : placement.hosts()) {
        getChannel(host).sendOnce(request, requestId);
        HostPrepared reply = getChannel(host).findReply(requestId).orElse(null);
        if (reply != null && reply.failure() != null) {
          throw createHostFailure(host, reply.failure());
        }
        if (reply != null) {
          epochs.add(reply.epoch());
        }
      }
      if (epochs.size() == placement.hosts().size()) {
        result.complete(
            new Preparation(placement, epochs.stream().min(Long::compare).orElseThrow()));
      }
    }
  }

  private IOException createHostFailure(HostAssignment host, String cause) {
    return new IOException(
        "host '%s' has failed (%s); correct that%s"
            .formatted(
                host.name(),
                cause,
                placement.isFinal() ? "" : ", or add --without " + host.name()));
  }

  private final class ActivationStep extends Step<HostPlacement> {
    private final List<String> sourceNames;
    private final List<HistoryBreak> breaks;
    private boolean isCommitting;

    ActivationStep(List<String> sourceNames, List<HistoryBreak> breaks) {
      this.sourceNames = sourceNames;
      this.breaks = breaks;
    }

    @Override
    void advance() throws IOException {
      if (isCommitting) {
        return;
      }
      // A replaced host that answers learns of that too.
      channelsByHost
          .values()
          .forEach(channel -> channel.sendOnce(new RefreshPlacement(), placement));
      for (HostAssignment host : placement.hosts()) {
        checkHost(host);
        if (hasPhase(host, HostPhase.RESTORED)
            && decisionsBySource.keySet().containsAll(sourceNames)) {
          getChannel(host)
              .sendOnce(
                  new TransactionDecisions(
                      timeline, List.copyOf(decisionsBySource.values()), breaks),
                  placement.number());
        }
      }
      if (placement.isFinal()) {
        if (placement.hosts().stream().allMatch(host -> hasPhase(host, HostPhase.SERVING))) {
          result.complete(placement);
        }
        return;
      }
      Optional<HostPlacement> replacement = planReplacement(placement.number() + 1);
      if (replacement.isPresent()) {
        adoptCommittedPlacement(catalog.replacePlacement(timeline, replacement.get()));
      } else if (placement.hosts().stream()
          .allMatch(host -> !isLost(host) && hasPhase(host, HostPhase.READY))) {
        adoptCommittedPlacement(catalog.finalizePlacement(timeline, placement.number()));
      } else if (placement.hosts().stream().anyMatch(this::isAhead)) {
        adoptCommittedPlacement(catalog.readCatalog());
      }
    }

    private void checkHost(HostAssignment host) throws IOException {
      HostReport report = getChannel(host).findReport().orElse(null);
      if (report != null && report.timeline() > timeline) {
        throw new IOException(
            "another promotion has started timeline " + report.timeline() + " meanwhile");
      }
      if (placement.isFinal()
          && (hasPhase(host, HostPhase.DATA_LOST)
              || getChannel(host).isAbsentFor(options.hostTimeout()))) {
        throw new IOException(
            ("%s, and services may have taken writes of timeline %d. If the host's disk is lost,"
                    + " promote again with --from-timeline %2$d --to %s; otherwise start it")
                .formatted(
                    report == null
                        ? getChannel(host).describeAbsence()
                        : "host '" + host.name() + "' has lost its data_directory",
                    timeline,
                    options.region()));
      }
      if (report != null
          && report.failure() != null
          && getChannel(host).getFailureCount() >= MAX_FAILURE_COUNT
          && (placement.isFinal() || !isLost(host))) {
        throw createHostFailure(host, report.failure());
      }
    }

    /** Returns whether {@code host} has seen a commit of a concurrent command. */
    private boolean isAhead(HostAssignment host) {
      return getChannel(host)
          .findReport()
          .filter(
              report ->
                  report.timeline() == timeline
                      && (report.placementNumber() > placement.number()
                          || Set.of(HostPhase.STARTING, HostPhase.SERVING, HostPhase.DATA_LOST)
                              .contains(report.phase())))
          .isPresent();
    }

    private void adoptCommittedPlacement(CompletableFuture<CatalogView> commit) {
      isCommitting = true;
      var _ =
          commit
              .thenAccept(
                  view -> {
                    placement =
                        requireNonNull(view.findPromotion(timeline).orElseThrow().placement());
                    isCommitting = false;
                    advanceStep();
                  })
              .exceptionally(
                  failure -> {
                    result.completeExceptionally(failure);
                    return null;
                  });
    }
  }
}

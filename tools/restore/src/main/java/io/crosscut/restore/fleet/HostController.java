package io.crosscut.restore.fleet;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.admin.decision.DecisionSession;
import io.crosscut.platform.AccessRole;
import io.crosscut.platform.Connection;
import io.crosscut.platform.Futures;
import io.crosscut.platform.Message;
import io.crosscut.platform.PeerIdentity;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.HostConfig;
import io.crosscut.protocol.message.DecisionProtocol.CatalogView;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.HostPlacement;
import io.crosscut.protocol.message.HostProtocol.HostPhase;
import io.crosscut.protocol.message.HostProtocol.HostPrepared;
import io.crosscut.protocol.message.HostProtocol.HostReport;
import io.crosscut.protocol.message.HostProtocol.PrepareHost;
import io.crosscut.protocol.message.HostProtocol.RefreshPlacement;
import io.crosscut.protocol.message.HostProtocol.SourceDecisions;
import io.crosscut.protocol.message.HostProtocol.TransactionDecisions;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.session.Acceptor;
import io.crosscut.protocol.session.RefusalException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state machine of one {@code [[host]]} table (rule 30). After each event, it derives its task
 * from the catalog's newest promotion, its {@link ActivationRecord} and a pending {@link
 * PrepareHost}, so a restart at any point continues the activation. It runs on the event loop.
 */
public final class HostController {
  private static final Logger LOGGER = LoggerFactory.getLogger(HostController.class);

  /** Each read is an entry of the catalog log, and {@code promote} announces its changes. */
  private static final long POLL_INTERVAL_NANOS = SECONDS.toNanos(5);

  private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(1);

  /** The work on the warm copy. An equal task is not started again. */
  private sealed interface CopyTask {}

  private record Idle() implements CopyTask {}

  private record Follow(Set<String> nodeNames) implements CopyTask {}

  private record Prepare(Session session, PrepareHost request) implements CopyTask {}

  private record ApplyFinalCut(int timeline, Set<String> nodeNames, long epoch)
      implements CopyTask {}

  private record Complete(int timeline) implements CopyTask {}

  /** The arguments of {@link HostMachine#prestartNodes}. */
  private record Prestart(int timeline, Set<String> nodeNames) {
    static final Prestart NONE = new Prestart(0, Set.of());
  }

  private final Platform platform;
  private final DecisionSession catalog;
  private final HostMachine machine;
  private final List<Session> sessions = new ArrayList<>();
  private HostConfig self;

  private @Nullable ActivationRecord record;
  private @Nullable Promotion newestPromotion;
  private boolean hasReadCatalog;

  /** Exists from a restart with a {@link #record} until the catalog answers. */
  private @Nullable TimelineProbe probe;

  private boolean isReadingCatalog;
  private boolean needsCatalogRead;

  /** Kept after a {@link Prepare}, so that a repeated {@code promote} finds those sources. */
  private Set<String> proposedNodeNames = Set.of();

  private CopyTask task = new Idle();

  /** Increases with each start of a task, so that the result of a cancelled one is ignored. */
  private long attemptNumber;

  /** The result of {@link #task}, if that is a finished {@link ApplyFinalCut}. */
  private @Nullable List<SourceDecisions> ownDecisions;

  private Prestart prestart = Prestart.NONE;
  private int startedTimeline;
  private int servingTimeline;
  private @Nullable String failure;

  /**
   * Starts the host {@code name}, whose data directory the caller has locked.
   *
   * @param config names the host as its operator
   */
  public HostController(Platform platform, ClusterConfig config, String name, HostMachine machine)
      throws IOException {
    this.platform = platform;
    this.machine = machine;
    self = config.getHost(name);
    record = ActivationRecord.readFrom(platform.disk(), self.dataDirectory()).orElse(null);
    // A killed process may have left the file's name unsynced.
    platform.disk().syncDirectory(self.dataDirectory());
    catalog = new DecisionSession(platform, config);
    Acceptor.listen(platform, self.address(), Hello.createOperator(config), this::openSession);
    readCatalog();
    platform.loop().scheduleRepeatedly(POLL_INTERVAL_NANOS, this::readCatalog);
    if (record != null) {
      probe =
          new TimelineProbe(
              platform, config, name, catalog, record.promotion().timeline(), this::updateState);
    }
  }

  /** Applies an edit of the host's {@code ports}. */
  public void updateConfig(HostConfig edited) {
    self =
        new HostConfig(
            self.name(), self.region(), self.address(), self.dataDirectory(), edited.ports());
    updateState();
  }

  private void readCatalog() {
    needsCatalogRead = isReadingCatalog;
    if (isReadingCatalog) {
      return;
    }
    isReadingCatalog = true;
    handleResult(
        record != null && record.isCompleted() && !record.isActivated(self.name())
            ? catalog.activateHost(record.promotion().timeline(), self.name())
            : catalog.readCatalog(),
        view -> {
          isReadingCatalog = false;
          acceptCatalog(view);
          if (needsCatalogRead) {
            readCatalog();
          }
        },
        cause -> {
          LOGGER.warn("cannot read the catalog: {}", cause);
          isReadingCatalog = false;
          platform.loop().schedule(RETRY_DELAY_NANOS, this::readCatalog);
        });
  }

  private void acceptCatalog(CatalogView view) {
    Promotion promotion = view.promotions().isEmpty() ? null : view.promotions().getLast();
    if (promotion != null && promotion.timeline() > getNewestTimeline()) {
      machine.stopNodesBefore(promotion.timeline());
      proposedNodeNames = Set.of();
    }
    hasReadCatalog = true;
    closeProbe();
    newestPromotion = promotion;
    if (promotion != null) {
      updateRecord(promotion);
    }
    updateState();
  }

  private void closeProbe() {
    if (probe != null) {
      probe.close();
      probe = null;
    }
  }

  private void updateRecord(Promotion promotion) {
    if (record != null && record.promotion().timeline() < promotion.timeline()) {
      storeRecord(null);
    }
    HostPlacement placement = promotion.placement();
    if (record == null) {
      if (placement != null
          && !placement.isFinal()
          && placement.findHost(self.name()).isPresent()) {
        storeRecord(new ActivationRecord(promotion, List.of(), List.of(), false));
      }
    } else if (record.promotion().timeline() == promotion.timeline()
        && !record.promotion().equals(promotion)
        && !record.isActivated(self.name())) {
      ActivationRecord updated =
          new ActivationRecord(
              promotion, record.decisions(), record.breaks(), record.isCompleted());
      if (updated.isActivated(self.name()) && !updated.isCompleted()) {
        LOGGER.error(
            "data_directory {} is from before this host served timeline {}, so it starts nothing",
            self.dataDirectory(),
            promotion.timeline());
        storeRecord(null);
      } else {
        storeRecord(updated);
      }
    }
  }

  private void storeRecord(@Nullable ActivationRecord newRecord) {
    try {
      if (newRecord == null) {
        ActivationRecord.deleteFrom(platform.disk(), self.dataDirectory());
      } else {
        newRecord.writeTo(platform.disk(), self.dataDirectory());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    record = newRecord;
  }

  private int getNewestTimeline() {
    return newestPromotion == null ? 0 : newestPromotion.timeline();
  }

  private void updateState() {
    if (record != null && probe != null && probe.hasTimelineEnded()) {
      LOGGER.info("timeline {} has ended", record.promotion().timeline());
      machine.stopNodesBefore(record.promotion().timeline() + 1);
      storeRecord(null);
      closeProbe();
    }
    for (Session session : sessions) {
      // Another command has committed the promotion.
      if (session.request != null && session.request.timeline() <= getNewestTimeline()) {
        session.answerRequest(0, null);
      }
    }
    CopyTask selected = selectTask();
    if (!selected.equals(task)) {
      task = selected;
      LOGGER.info("the next task is {}", task.getClass().getSimpleName());
      startTask();
    }
    if (record != null
        && record.isActivated(self.name())
        && (probe == null || probe.hasTimedOut())
        && startedTimeline != record.promotion().timeline()
        && machine.hasTimelineDirectory(record.promotion().timeline())) {
      startNodes(record.promotion());
    }
    updatePrestartedNodes();
    sessions.forEach(Session::sendChanges);
  }

  /**
   * Follows the task, and keeps the processes of a completed copy until its services accept
   * requests.
   */
  private void updatePrestartedNodes() {
    Prestart selected =
        switch (task) {
          case Follow(Set<String> nodeNames) -> new Prestart(getNewestTimeline() + 1, nodeNames);
          case Prepare(_, PrepareHost request) ->
              new Prestart(request.timeline(), proposedNodeNames);
          case ApplyFinalCut(int timeline, Set<String> nodeNames, _) ->
              new Prestart(timeline, nodeNames);
          case Complete _, Idle _ ->
              record != null && record.promotion().timeline() != servingTimeline
                  ? prestart
                  : Prestart.NONE;
        };
    if (!selected.equals(prestart)) {
      prestart = selected;
      machine.prestartNodes(selected.timeline(), selected.nodeNames());
    }
  }

  private CopyTask selectTask() {
    if (!hasReadCatalog) {
      return new Idle();
    }
    if (record != null && !record.isCompleted()) {
      Promotion promotion = record.promotion();
      HostPlacement placement = requireNonNull(promotion.placement());
      if (placement.findHost(self.name()).isPresent()) {
        if (placement.isFinal() && !record.decisions().isEmpty()) {
          return new Complete(promotion.timeline());
        }
        // The next promotion can replace one that has not started its services.
        return findPreparation()
            .orElse(
                new ApplyFinalCut(
                    promotion.timeline(),
                    placement.listNodeNames(self.name()),
                    promotion.getEpoch()));
      }
    }
    Set<String> nodeNames = new TreeSet<>(self.ports().keySet());
    nodeNames.addAll(proposedNodeNames);
    return findPreparation()
        .orElse(
            HostPlacement.getProductionRegion(newestPromotion).equals(self.getRegion())
                ? new Idle()
                : new Follow(nodeNames));
  }

  /** Concurrent commands are served in turn. The copy then stays at the last one's cut. */
  private Optional<CopyTask> findPreparation() {
    for (Session session : sessions) {
      if (session.request != null) {
        return Optional.of(new Prepare(session, session.request));
      }
    }
    return task instanceof Prepare last
            && sessions.contains(last.session())
            && last.request().timeline() > getNewestTimeline()
            && last.session().isPrepared
        ? Optional.of(last)
        : Optional.empty();
  }

  private void startTask() {
    attemptNumber++;
    ownDecisions = null;
    failure = null;
    switch (task) {
      case Idle _ -> machine.cancelTask();
      case Follow(Set<String> nodeNames) -> awaitTask(machine.followSources(nodeNames), _ -> {});
      case Prepare(Session session, PrepareHost request) -> {
        proposedNodeNames = request.placement().listNodeNames(self.name());
        awaitTask(
            machine.applyCut(proposedNodeNames, request.earlierEpoch()),
            epoch -> session.answerRequest(epoch, null));
      }
      case ApplyFinalCut(_, Set<String> nodeNames, long epoch) ->
          awaitTask(machine.applyFinalCut(nodeNames, epoch), result -> ownDecisions = result);
      case Complete _ -> {
        ActivationRecord ready = requireNonNull(record);
        awaitTask(
            machine.completeCopy(ready.promotion(), ready.toDecisionsMessage()),
            _ -> {
              storeRecord(
                  new ActivationRecord(ready.promotion(), ready.decisions(), ready.breaks(), true));
              readCatalog();
            });
      }
    }
  }

  private <T> void awaitTask(CompletableFuture<T> result, Consumer<T> callback) {
    long ownNumber = attemptNumber;
    handleResult(
        result,
        value -> {
          if (ownNumber == attemptNumber) {
            callback.accept(value);
            updateState();
          }
        },
        cause -> {
          if (ownNumber != attemptNumber) {
            return;
          }
          if (task instanceof Prepare(Session session, _)) {
            session.answerRequest(0, cause);
            updateState();
          } else {
            retryAfterFailure(
                cause,
                () -> {
                  if (ownNumber == attemptNumber) {
                    startTask();
                  }
                });
          }
        });
  }

  private void startNodes(Promotion promotion) {
    startedTimeline = promotion.timeline();
    failure = null;
    handleResult(
        machine.startNodes(promotion),
        _ -> {
          LOGGER.info("the services of timeline {} accept requests", promotion.timeline());
          servingTimeline = promotion.timeline();
          updateState();
        },
        cause -> retryAfterFailure(cause, () -> startedTimeline = 0));
  }

  private void retryAfterFailure(String cause, Runnable retry) {
    LOGGER.warn("retrying: {}", cause);
    failure = cause;
    updateState();
    platform
        .loop()
        .schedule(
            RETRY_DELAY_NANOS,
            () -> {
              retry.run();
              updateState();
            });
  }

  /**
   * Runs one of the callbacks as a task of the event loop, so that its exception stops the host.
   */
  private <T> void handleResult(
      CompletableFuture<T> result, Consumer<T> callback, Consumer<String> failureCallback) {
    var _ =
        result.whenComplete(
            (value, error) ->
                platform
                    .loop()
                    .execute(
                        error == null
                            ? () -> callback.accept(value)
                            : () -> failureCallback.accept(Futures.describeFailure(error))));
  }

  private HostReport createReport() {
    HostPlacement placement = newestPromotion == null ? null : newestPromotion.placement();
    return new HostReport(
        getNewestTimeline(),
        placement == null ? 0 : placement.number(),
        placement == null || placement.findHost(self.name()).isEmpty()
            ? HostPhase.UNASSIGNED
            : getAssignedPhase(),
        failure);
  }

  private HostPhase getAssignedPhase() {
    if (record == null
        || (record.isCompleted() && !machine.hasTimelineDirectory(getNewestTimeline()))) {
      return HostPhase.DATA_LOST;
    }
    if (record.isCompleted() || task instanceof Complete) {
      return servingTimeline == getNewestTimeline() ? HostPhase.SERVING : HostPhase.STARTING;
    }
    if (ownDecisions == null) {
      return HostPhase.RESTORING;
    }
    return record.decisions().isEmpty() ? HostPhase.RESTORED : HostPhase.READY;
  }

  private Optional<Acceptor.Session> openSession(Hello peer, Connection connection)
      throws RefusalException {
    if (peer.role() != Role.OPERATOR) {
      return Optional.empty();
    }
    // A session receives the decisions of transactions without a request.
    PeerIdentity operator = connection.getPeerIdentity().orElse(null);
    if (operator != null && !operator.hasAccess(AccessRole.HOST)) {
      throw new RefusalException(
          operator.describeDenial("a connection to a failover host", AccessRole.HOST));
    }
    Session session = new Session(connection);
    sessions.add(session);
    platform.loop().execute(session::sendChanges);
    return Optional.of(session);
  }

  /** The connection of one {@code promote} command. */
  private final class Session implements Acceptor.Session {
    private final Connection connection;

    /** The checked request that awaits its answer. */
    private @Nullable PrepareHost request;

    private boolean isPrepared;
    private long newestRequestId;
    private @Nullable HostReport sentReport;

    Session(Connection connection) {
      this.connection = connection;
    }

    void answerRequest(long epoch, @Nullable String cause) {
      connection.send(new HostPrepared(requireNonNull(request).id(), epoch, cause));
      request = null;
      isPrepared = cause == null;
    }

    void sendChanges() {
      HostReport report = createReport();
      if (report.equals(sentReport)) {
        return;
      }
      sentReport = report;
      if (record != null && !record.decisions().isEmpty()) {
        connection.send(record.toDecisionsMessage());
      } else if (ownDecisions != null) {
        connection.send(new TransactionDecisions(getNewestTimeline(), ownDecisions, List.of()));
      }
      connection.send(report);
    }

    @Override
    public void onMessage(Message message) {
      switch (message) {
        case RefreshPlacement _ -> readCatalog();
        case PrepareHost received -> checkPlacement(received);
        case TransactionDecisions received -> {
          if (record != null
              && record.promotion().timeline() == received.timeline()
              && record.decisions().isEmpty()) {
            storeRecord(
                new ActivationRecord(
                    record.promotion(), received.decisions(), received.breaks(), false));
            updateState();
          }
        }
        default -> connection.close();
      }
    }

    private void checkPlacement(PrepareHost received) {
      newestRequestId = received.id();
      handleResult(
          machine.checkPlacement(received.timeline(), received.placement()),
          _ -> {
            if (received.isDryRun()) {
              handleResult(
                  machine.checkEvictedLayers(received.placement()),
                  _ -> connection.send(new HostPrepared(received.id(), 0, null)),
                  cause -> connection.send(new HostPrepared(received.id(), 0, cause)));
            } else if (received.id() == newestRequestId) {
              request = received;
              updateState();
            }
          },
          cause -> connection.send(new HostPrepared(received.id(), 0, cause)));
    }

    @Override
    public void onClose() {
      sessions.remove(this);
      updateState();
    }
  }
}

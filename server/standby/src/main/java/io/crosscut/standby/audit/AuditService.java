package io.crosscut.standby.audit;

import io.crosscut.platform.Connection;
import io.crosscut.platform.Disk;
import io.crosscut.platform.Message;
import io.crosscut.platform.PeerIdentity;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Role;
import io.crosscut.protocol.audit.AuditLog;
import io.crosscut.protocol.audit.AuditReplica;
import io.crosscut.protocol.audit.AuditedSession;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.message.AuditEntry;
import io.crosscut.protocol.message.AuditEntry.AuditKind;
import io.crosscut.protocol.message.AuditEntry.AuditResult;
import io.crosscut.protocol.message.AuditProtocol.ShareAuditEntries;
import io.crosscut.protocol.message.CatalogProtocol.AcceptAbsence;
import io.crosscut.protocol.message.CatalogProtocol.DeclareRead;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.CatalogProtocol.Request;
import io.crosscut.protocol.message.DecisionProtocol.CatalogView;
import io.crosscut.protocol.message.DecisionProtocol.CommitPromotion;
import io.crosscut.protocol.message.DecisionProtocol.DecisionRequest;
import io.crosscut.protocol.message.DecisionProtocol.LogOperation;
import io.crosscut.protocol.message.DecisionProtocol.Operation;
import io.crosscut.protocol.message.DecisionProtocol.Outcome;
import io.crosscut.protocol.message.DecisionProtocol.Refused;
import io.crosscut.protocol.message.DecisionProtocol.Unavailable;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.session.Acceptor;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.session.Endpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Records operators' decisions and reads at one standby, and copies them to the catalog's group.
 */
public final class AuditService {
  /** Executes the messages of one operator's connection. */
  public interface OperatorHandler extends Acceptor.Session {
    /** Passes the outcome to {@code listener} before it replies. */
    void executeDecision(DecisionRequest request, Consumer<Outcome> listener);
  }

  /** An operator's read belongs to that operator's last entry, unless it follows such a pause. */
  private static final Duration READ_PAUSE = Duration.ofMinutes(10);

  /** A follower reads without a pause. */
  private static final Duration MAX_READ_DURATION = Duration.ofDays(1);

  private static final int MAX_REMEMBERED_REQUEST_COUNT = 16;

  private final Platform platform;
  private final AuditLog log;
  private final BooleanSupplier leadsCatalog;
  private final Map<String, Long> lastReadNanosByOperator = new HashMap<>();

  /** A full {@code plainDisk} does not end the process. */
  public AuditService(
      Platform platform,
      Disk plainDisk,
      ClusterConfig config,
      StandbyConfig self,
      BooleanSupplier leadsCatalog)
      throws IOException {
    this.platform = platform;
    this.leadsCatalog = leadsCatalog;
    log = new AuditLog(platform, plainDisk, self.dataDirectory(), self.name());
    Hello hello = Hello.create(config, Role.STANDBY, self.name());
    log.runWhenNonEmpty(
        () ->
            config.listStandbys(ClusterConfig.CATALOG_GROUP).stream()
                .filter(standby -> !standby.name().equals(self.name()))
                .forEach(standby -> new ReplicaConnection(standby, hello)));
  }

  public List<AuditEntry> listEntries() {
    return log.listEntries();
  }

  /** See {@link AuditLog#acceptSharedEntries}. */
  public void acceptSharedEntries(ShareAuditEntries message, Connection connection) {
    log.acceptSharedEntries(message, connection);
  }

  /** Returns {@code handler} itself in a simulated network, which authenticates nobody. */
  public Acceptor.Session wrapSession(Connection connection, OperatorHandler handler) {
    return connection
        .getPeerIdentity()
        .<Acceptor.Session>map(operator -> new OperatorSession(operator, connection, handler))
        .orElse(handler);
  }

  /** Notes a read of {@code operator}, and returns whether an entry already stands for it. */
  private boolean continueRecordedRead(String operator) {
    long nowNanos = platform.clock().getMonotonicNanos();
    Long lastReadNanos = lastReadNanosByOperator.put(operator, nowNanos);
    boolean isContinuous = lastReadNanos != null && nowNanos - lastReadNanos < READ_PAUSE.toNanos();
    return log.streamRecentEntries(
            operator, AuditKind.READ, isContinuous ? MAX_READ_DURATION : READ_PAUSE)
        .findAny()
        .isPresent();
  }

  private static Optional<AuditResult> findResult(Operation operation, Outcome outcome) {
    return switch (outcome) {
      case Unavailable _ -> Optional.empty();
      case Refused _ -> Optional.of(AuditResult.REFUSED);
      // Another promotion of that timeline was committed first.
      case CatalogView view
          when operation instanceof CommitPromotion commit
              && view.findPromotion(commit.promotion().timeline())
                  .filter(first -> first.ownerId().equals(commit.promotion().ownerId()))
                  .isEmpty() ->
          Optional.of(AuditResult.REFUSED);
      default -> Optional.of(AuditResult.ACCEPTED);
    };
  }

  private final class ReplicaConnection {
    private final Dialer dialer;

    ReplicaConnection(StandbyConfig standby, Hello hello) {
      AuditReplica replica = log.addReplica(this::sendMessage);
      dialer =
          new Dialer(
              platform, Endpoint.ofStandby(standby.name(), standby.address()), hello, replica);
    }

    private void sendMessage(Message message) {
      dialer.send(message);
    }
  }

  private final class OperatorSession extends AuditedSession {
    private final OperatorHandler handler;

    /** A client repeats a request until it succeeds, and renews a seal. */
    private final SequencedMap<Object, AuditEntry> entriesByRequest = new LinkedHashMap<>();

    OperatorSession(PeerIdentity operator, Connection connection, OperatorHandler handler) {
      super(AuditService.this.log, operator, connection);
      this.handler = handler;
    }

    @Override
    protected void handleMessage(Message message) {
      Runnable execution = () -> handler.onMessage(message);
      switch (message) {
        case DecisionRequest request -> handleDecision(request);
        case Request(_, DeclareRead read, _, _) when !isRestartedFollower(read) ->
            recordAndRun(createReadEntry(read.action(), read.detail()), execution);
        case Request(_, ReadFrames query, _, _) when !continueRecordedRead(operator.name()) ->
            recordAndRun(
                createReadEntry("read", "data, starting with source " + query.sequence().source()),
                execution);
        case Request(_, AcceptAbsence query, _, _) when !entriesByRequest.containsKey(query) ->
            recordRequest(
                query,
                log.createEntry(
                    operator,
                    AuditKind.NODE_DECISION,
                    "recover",
                    "without " + query.peer(),
                    AuditResult.ACCEPTED),
                execution);
        default -> execution.run();
      }
    }

    /** A follower that keeps failing starts again every second. */
    private boolean isRestartedFollower(DeclareRead read) {
      return read.action().equals("follow")
          && log.streamRecentEntries(operator.name(), AuditKind.READ, READ_PAUSE)
              .anyMatch(
                  entry ->
                      entry.action().equals(read.action()) && entry.detail().equals(read.detail()));
    }

    private AuditEntry createReadEntry(String action, String detail) {
      return log.createEntry(operator, AuditKind.READ, action, detail, AuditResult.ACCEPTED);
    }

    private void handleDecision(DecisionRequest request) {
      Operation operation = request.operation();
      boolean isLogged = operation instanceof LogOperation;
      AuditedAction action = AuditedAction.describeOperation(operation).orElse(null);
      // Only the leader executes an operation on the log, but a follower can forward one.
      if (action == null
          || (isLogged
              && !leadsCatalog.getAsBoolean()
              && !(request.needsForwarding() && operation.isLeaseOperation()))) {
        handler.executeDecision(request, _ -> {});
        return;
      }
      Runnable execution =
          () -> handler.executeDecision(request, outcome -> recordOutcome(operation, outcome));
      if (entriesByRequest.containsKey(operation)) {
        execution.run();
      } else {
        recordRequest(
            operation,
            log.createEntry(
                operator,
                isLogged ? AuditKind.DECISION : AuditKind.NODE_DECISION,
                action.name(),
                action.detail(),
                AuditResult.REQUESTED),
            execution);
      }
    }

    private void recordRequest(Object request, AuditEntry entry, Runnable execution) {
      entriesByRequest.put(request, entry);
      if (entriesByRequest.size() > MAX_REMEMBERED_REQUEST_COUNT) {
        entriesByRequest.pollFirstEntry();
      }
      recordAndRun(entry, execution);
    }

    private void recordOutcome(Operation operation, Outcome outcome) {
      AuditEntry entry = entriesByRequest.get(operation);
      AuditResult result = findResult(operation, outcome).orElse(null);
      if (entry == null || result == null) {
        return;
      }
      if (result != entry.result()) {
        log.addEntry(entry.withResult(result));
      }
      if (operation instanceof LogOperation) {
        // A later decision can undo this one, so that an equal request is a new decision.
        entriesByRequest.remove(operation);
      } else {
        entriesByRequest.put(operation, entry.withResult(result));
      }
    }

    @Override
    protected void handleClose() {
      handler.onClose();
    }
  }
}

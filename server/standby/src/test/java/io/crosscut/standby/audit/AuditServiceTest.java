package io.crosscut.standby.audit;

import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.AccessRole;
import io.crosscut.platform.Connection;
import io.crosscut.platform.Message;
import io.crosscut.platform.PeerIdentity;
import io.crosscut.platform.Role;
import io.crosscut.protocol.audit.AuditLog;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.AuditEntry;
import io.crosscut.protocol.message.AuditEntry.AuditResult;
import io.crosscut.protocol.message.AuditProtocol.ShareAuditEntries;
import io.crosscut.protocol.message.CatalogProtocol.DeclareRead;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.CatalogProtocol.Request;
import io.crosscut.protocol.message.DecisionProtocol.CancelSeal;
import io.crosscut.protocol.message.DecisionProtocol.Confirmed;
import io.crosscut.protocol.message.DecisionProtocol.DecisionRequest;
import io.crosscut.protocol.message.DecisionProtocol.Outcome;
import io.crosscut.protocol.message.DecisionProtocol.PlaceHold;
import io.crosscut.protocol.message.DecisionProtocol.Refused;
import io.crosscut.protocol.message.DecisionProtocol.RequestSeal;
import io.crosscut.protocol.message.DecisionProtocol.Unavailable;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.session.Acceptor;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedProcess;
import io.crosscut.simulation.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs the audit logs of three simulated standbys, of which the first executes the requests. */
class AuditServiceTest {
  private static final String LEADER = STANDBYS.getFirst();
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Message HOLD = new DecisionRequest(1, new PlaceHold(7));
  private static final Message READ =
      new Request(
          1,
          new ReadFrames(
              new SequenceId("source-0", 1, 1, 0), 1, FrameSetId.forRecords(1, 1), 0, 1));

  private final Simulation simulation = new Simulation(1);
  private final ClusterConfig config = SimulatedClusters.createConfig(1, 1, 100);
  private final Map<String, AuditService> services = new HashMap<>();
  private final Map<String, SimulatedProcess> processes = new HashMap<>();
  private final List<Message> executedMessages = new ArrayList<>();
  private Outcome outcome = new Confirmed();
  private boolean reportsOutcomes = true;

  @BeforeEach
  void startStandbys() {
    STANDBYS.forEach(this::startStandby);
  }

  @Test
  void aDecisionIsDurableOnTwoNodesBeforeItIsExecuted() {
    STANDBYS.forEach(
        name -> simulation.getHost(name).getDisk().setSyncLatency(Duration.ofMillis(100)));
    reportsOutcomes = false;
    executeMessages(openSession("alice"), HOLD);

    STANDBYS.forEach(name -> simulation.getHost(name).losePower());
    simulation.getHost(LEADER).wipeDisk();
    startStandbys();

    for (String name : STANDBYS) {
      simulation.runUntil(name + " has the entry", () -> !listEntries(name).isEmpty(), TIMEOUT);
      assertThat(describeEntries(name)).containsExactly("alice hold cut 7: requested");
    }
  }

  @Test
  void aRepetitionIsOneEntryUntilItHasAResult() {
    Acceptor.Session session = openSession("alice");
    outcome = new Unavailable("does not know the cut");
    executeMessages(session, HOLD, HOLD);
    outcome = new Confirmed();
    executeMessages(session, HOLD);
    outcome = new Refused("the cut has expired");
    executeMessages(session, HOLD);
    simulation.runFor(TIMEOUT);

    for (String name : STANDBYS) {
      assertThat(describeEntries(name))
          .containsExactly("alice hold cut 7: accepted", "alice hold cut 7: refused");
    }
  }

  @Test
  void messagesKeepTheirOrderWhileOneIsRecorded() {
    Message seal = new DecisionRequest(1, new RequestSeal(1, 5));
    Message cancellation = new DecisionRequest(2, new CancelSeal(5));
    executeMessages(openSession("alice"), seal, seal, cancellation);

    assertThat(executedMessages).containsExactly(seal, seal, cancellation);
    assertThat(describeEntries(LEADER)).containsExactly("alice seal timeline 1: accepted");
  }

  @Test
  void aReadWithoutADeclarationIsRecordedOncePerPeriodOfActivity() {
    executeMessages(openSession("alice"), new Request(1, new DeclareRead("drill", "cut 7")), READ);
    executeMessages(openSession("bob"), READ, READ);
    executeMessages(openSession("bob"), READ);
    assertThat(listEntries(LEADER)).extracting(AuditEntry::action).containsExactly("drill", "read");

    simulation.runFor(Duration.ofMinutes(11));
    executeMessages(openSession("alice"), READ);

    assertThat(describeEntries(LEADER))
        .hasSize(3)
        .endsWith("alice read data, starting with source source-0: accepted");
  }

  @Test
  void eachRestoreIsRecordedButNotEachRestartOfAFollower() {
    for (String action : List.of("follow", "follow", "restore", "restore")) {
      executeMessages(openSession("alice"), new Request(1, new DeclareRead(action, "into a:/b")));
    }

    assertThat(listEntries(LEADER))
        .extracting(AuditEntry::action)
        .containsExactly("follow", "restore", "restore");
  }

  @Test
  void aLastStandbyWithAFullDiskExecutesRequestsAndStoresThemLater() {
    STANDBYS.subList(1, 3).forEach(name -> simulation.getHost(name).losePower());
    simulation.getHost(LEADER).getDisk().setCapacityBytes(0);
    executeMessages(openSession("alice"), READ, HOLD);

    simulation.getHost(LEADER).getDisk().setCapacityBytes(1 << 20);
    simulation.runFor(TIMEOUT);
    simulation.getHost(LEADER).losePower();
    startStandby(LEADER);

    assertThat(listEntries(LEADER))
        .extracting(AuditEntry::action)
        .containsExactlyInAnyOrder("read", "hold");
  }

  @Test
  void thePeersReplaceADamagedFile() {
    executeMessages(openSession("alice"), HOLD);
    simulation.runFor(TIMEOUT);
    simulation.getHost(LEADER).losePower();
    Path file = config.getStandby(LEADER).dataDirectory().resolve(AuditLog.FILE_NAME);
    for (long offset : List.of(20L, 30L, 40L)) {
      simulation.getHost(LEADER).getDisk().flipDurableBit(file, offset);
    }

    startStandby(LEADER);
    simulation.runFor(TIMEOUT);

    assertThat(listEntries(LEADER))
        .extracting(AuditEntry::result)
        .containsExactly(AuditResult.ACCEPTED);
    assertThat(
            simulation
                .getHost(LEADER)
                .getDisk()
                .openDirectly()
                .exists(file.resolveSibling("audit.damaged")))
        .isTrue();
  }

  private void startStandby(String name) {
    StandbyConfig self = config.getStandby(name);
    services.remove(name);
    processes.put(
        name,
        simulation
            .getHost(name)
            .startProcess(
                name,
                platform -> {
                  platform.disk().createDirectories(self.dataDirectory());
                  AuditService service =
                      new AuditService(platform, platform.disk(), config, self, () -> true);
                  services.put(name, service);
                  Acceptor.listen(
                      platform,
                      self.address(),
                      Hello.create(config, Role.STANDBY, name),
                      (_, connection) ->
                          Optional.of(
                              message ->
                                  service.acceptSharedEntries(
                                      (ShareAuditEntries) message, connection)));
                }));
    simulation.runUntil(name + " has started", () -> services.containsKey(name), TIMEOUT);
  }

  private Acceptor.Session openSession(String operator) {
    return requireNonNull(services.get(LEADER))
        .wrapSession(
            new OperatorConnection(
                new PeerIdentity(config.clusterId(), Role.OPERATOR, operator, AccessRole.ADMIN)),
            new AuditService.OperatorHandler() {
              @Override
              public void onMessage(Message message) {
                executedMessages.add(message);
              }

              @Override
              public void executeDecision(DecisionRequest request, Consumer<Outcome> listener) {
                executedMessages.add(request);
                if (reportsOutcomes) {
                  listener.accept(outcome);
                }
              }
            });
  }

  /** Returns at the instant at which the last of {@code messages} is executed. */
  private void executeMessages(Acceptor.Session session, Message... messages) {
    simulation.runFor(Duration.ofMillis(10));
    int expectedCount = executedMessages.size() + messages.length;
    requireNonNull(processes.get(LEADER))
        .getPlatform()
        .loop()
        .execute(() -> List.of(messages).forEach(session::onMessage));
    simulation.runUntil(
        "the messages are executed", () -> executedMessages.size() == expectedCount, TIMEOUT);
  }

  private List<AuditEntry> listEntries(String name) {
    return requireNonNull(services.get(name)).listEntries();
  }

  private List<String> describeEntries(String name) {
    return listEntries(name).stream()
        .map(
            entry ->
                "%s %s %s: %s"
                    .formatted(entry.operator(), entry.action(), entry.detail(), entry.result()))
        .toList();
  }

  private record OperatorConnection(PeerIdentity identity) implements Connection {
    @Override
    public void send(Message message) {}

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public Optional<PeerIdentity> getPeerIdentity() {
      return Optional.of(identity);
    }

    @Override
    public void close() {}
  }
}

package io.crosscut.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Message;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.CatalogProtocol;
import io.crosscut.protocol.message.ConsensusProtocol;
import io.crosscut.protocol.message.DecisionProtocol;
import io.crosscut.protocol.message.ProtocolMessage;
import io.crosscut.protocol.message.SessionProtocol;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.TopologyProtocol;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.session.Endpoint;
import io.crosscut.simulation.SimulatedProcess;
import io.crosscut.simulation.Simulation;
import io.crosscut.standby.Standby;
import io.crosscut.systemtests.fuzz.MessageMutator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * One node of a running backup sends changed and generated messages. No other standby or
 * coordinator may fail, then or at its next start. There is no {@link PromiseChecker}, because a
 * node can falsify what its role is trusted with. Raft's messages stay unchanged.
 */
final class PeerFuzzTest {
  private static final long FIRST_SEED = Long.getLong("peerFuzz.firstSeed", 1);
  private static final long SEED_COUNT = Long.getLong("peerFuzz.seedCount", 8);

  @ParameterizedTest
  @EnumSource(names = {"AGENT", "STANDBY", "COORDINATOR", "OPERATOR"})
  void inconsistentMessagesStopNoReceiver(Role role) {
    LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
        .forEach(seed -> new FuzzRun(role, seed).runSchedule());
  }

  static final class FuzzRun {
    private final Role role;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final MessageMutator mutator;
    private final ClusterConfig config;
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final List<String> receivers = new ArrayList<>();
    private final Map<Class<?>, Long> sentAtNanos = new HashMap<>();
    private final String sender;

    /** The mean number of changed messages of each type in a second. */
    private final double mutationRate;

    /** Most generated messages close their connection, and then hide the changed ones. */
    private final boolean generatesMessages;

    private int mutatedCount;

    FuzzRun(Role role, long seed) {
      this.role = role;
      simulation = new Simulation(seed);
      random = simulation.getRandom();
      mutationRate = selectElement(List.of(1.0, 3.0, 10.0));
      generatesMessages = random.nextInt(3) == 0;
      mutator = new MessageMutator(random);
      simulation.getNetwork().setSerializationEnabled(false);
      SystemParameters parameters =
          SystemParameters.createBuilder()
              .withClientCount(1)
              .withBlobs(random.nextBoolean())
              .withRetentionS(1.0)
              .build();
      ClusterLayout layout =
          random.nextBoolean() ? ClusterLayout.ONE_GROUP : ClusterLayout.create(2, 1, 2, 1, 2);
      config = layout.createConfig(parameters, layout.defineSources(parameters, false), 1);
      PrimaryRegion region =
          new PrimaryRegion(simulation, parameters, config, new ConfigDistribution(), Map.of());
      region.startBackup(config);
      nodes.addAll(region.nodes);
      for (String name : layout.listStandbys()) {
        nodes.add(
            new SimulatedNode(
                name,
                simulation.getHost(name),
                platform ->
                    Standby.start(platform, config, name, SimulatedSystem.RESERVE_OPTIONS)));
      }
      sender =
          switch (role) {
            case AGENT -> selectElement(config.agents()).name();
            case STANDBY -> selectElement(config.standbys()).name();
            case COORDINATOR -> selectElement(config.coordinators()).name();
            default -> "operator";
          };
      receivers.addAll(region.coordinatorHosts);
      receivers.addAll(layout.listStandbys());
      receivers.remove(sender);
    }

    void runSchedule() {
      simulation.setFailureHandler(
          (process, cause) -> {
            if (receivers.contains(process.getName())) {
              throw new AssertionError(
                  "messages of " + sender + " have stopped " + process.getName(), cause);
            }
          });
      simulation.runFor(Duration.ofSeconds(1));
      simulation.getNetwork().setMessageFilter(this::filterMessage);
      simulation.getHost("operator").startProcess("operator", this::startOperator);
      for (int second = 0; second < 4; second++) {
        simulation.runFor(Duration.ofSeconds(1));
        // A new leader reads what the other nodes have reported.
        getNode(selectElement(config.coordinators()).name()).getProcess().kill();
        nodes.forEach(SimulatedNode::startIfStopped);
      }
      simulation.getNetwork().setMessageFilter((_, message) -> List.of(message));
      receivers.forEach(name -> getNode(name).getProcess().kill());
      nodes.forEach(SimulatedNode::startIfStopped);
      simulation.runFor(Duration.ofSeconds(3));
      assertThat(mutatedCount).as("changed and generated messages").isPositive();
    }

    private List<Message> filterMessage(SimulatedProcess process, Message message) {
      if (message instanceof ConsensusProtocol || message instanceof SessionProtocol) {
        return List.of(message);
      }
      if (random.nextInt(8) == 0) {
        mutator.observeValue(message);
      }
      if (!process.getName().equals(sender) || role == Role.OPERATOR) {
        return List.of(message);
      }
      // Rare types are changed as often as frequent ones.
      long nowNanos = simulation.getNowNanos();
      Long previousNanos = sentAtNanos.put(message.getClass(), nowNanos);
      double elapsedSeconds = previousNanos == null ? 0.3 : (nowNanos - previousNanos) / 1e9;
      if (random.nextDouble() >= mutationRate * elapsedSeconds) {
        return List.of(message);
      }
      Message changed = mutator.mutateMessage((ProtocolMessage) message);
      Message generated =
          !generatesMessages ? null : mutator.generateMessage(ProtocolMessage.class);
      mutatedCount++;
      return Stream.concat(Stream.ofNullable(changed), Stream.ofNullable(generated)).toList();
    }

    /** In the runs of other roles it only reads, so that poisoned state has an effect. */
    private void startOperator(Platform platform) {
      List<Endpoint> endpoints = new ArrayList<>();
      config
          .standbys()
          .forEach(node -> endpoints.add(Endpoint.ofStandby(node.name(), node.address())));
      config
          .coordinators()
          .forEach(node -> endpoints.add(Endpoint.ofCoordinator(node.name(), node.address())));
      List<Dialer> dialers =
          endpoints.stream()
              .map(peer -> new Dialer(platform, peer, Hello.createOperator(config), _ -> {}))
              .toList();
      List<Class<? extends ProtocolMessage>> types =
          role != Role.OPERATOR
              ? List.of(CatalogProtocol.Request.class)
              : List.of(
                  CatalogProtocol.Request.class,
                  CatalogProtocol.Request.class,
                  DecisionProtocol.DecisionRequest.class,
                  TopologyProtocol.ChangeTopology.class,
                  ProtocolMessage.class);
      platform
          .loop()
          .scheduleRepeatedly(
              MILLISECONDS.toNanos(10),
              () -> {
                ProtocolMessage message = mutator.generateMessage(selectElement(types));
                if (message != null) {
                  mutatedCount += role == Role.OPERATOR ? 1 : 0;
                  dialers.forEach(dialer -> dialer.send(addressToAnyBackup(message)));
                }
              });
    }

    private static ProtocolMessage addressToAnyBackup(ProtocolMessage message) {
      return switch (message) {
        case CatalogProtocol.Request request ->
            new CatalogProtocol.Request(request.id(), request.query());
        case DecisionProtocol.DecisionRequest request ->
            new DecisionProtocol.DecisionRequest(request.id(), request.operation());
        default -> message;
      };
    }

    private SimulatedNode getNode(String name) {
      return nodes.stream().filter(node -> node.name.equals(name)).findFirst().orElseThrow();
    }

    private <T> T selectElement(List<T> elements) {
      return elements.get(random.nextInt(elements.size()));
    }
  }
}

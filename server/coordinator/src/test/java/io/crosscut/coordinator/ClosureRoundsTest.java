package io.crosscut.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.coordinator.ClosureRounds.Participant;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.externalclient.StreamIds;
import io.crosscut.platform.Connection;
import io.crosscut.platform.Message;
import io.crosscut.platform.PeerIdentity;
import io.crosscut.protocol.marker.ClosureFindings;
import io.crosscut.protocol.message.ClosureProtocol.EndsObserved;
import io.crosscut.protocol.message.ClosureProtocol.ExtendMarker;
import io.crosscut.protocol.message.ClosureProtocol.JoinClosure;
import io.crosscut.protocol.message.ClosureProtocol.MarkerProposal;
import io.crosscut.protocol.message.ClosureProtocol.ObserveEnds;
import io.crosscut.protocol.message.ClosureProtocol.ProposeMarker;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.TopologyChange.SourceDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClosureRoundsTest {
  private static final long CLOSURE_ID = 1;
  private static final long TERM = 2;
  private static final long EPOCH = 5;

  private record Request(String source, Message message) {}

  private record AgentConnection(String source, List<Request> requests) implements Connection {
    @Override
    public void send(Message message) {
      requests.add(new Request(source, message));
    }

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public Optional<PeerIdentity> getPeerIdentity() {
      return Optional.empty();
    }

    @Override
    public void close() {}
  }

  private final List<Request> requests = new ArrayList<>();

  @Test
  void dependencyReachesEverySourceWithItsStreamId() {
    DependencyToken row = DependencyToken.createToken(List.of(new PositionDependency(7, 0, 100)));
    List<Participant> participants =
        List.of(
            createParticipant("clone", 7, DependencyToken.EMPTY),
            createParticipant("ledger", 7, DependencyToken.EMPTY),
            createParticipant("bus", 8, row));
    ClosureRounds rounds =
        new ClosureRounds(CLOSURE_ID, TERM, EPOCH, participants, true, DeferredDependencies.NONE);

    assertThat(rounds.advanceRounds()).isFalse();

    assertThat(listReceivers(ExtendMarker.class)).containsExactly("clone", "ledger");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void dependencyWithoutAnOwnerIsRoutedAfterAllSourcesListTheirStreams(boolean isNewStream) {
    DependencyToken record = DependencyToken.createToken(List.of(new PositionDependency(9, 0, 1)));
    Participant audit = createParticipant("audit", 7, DependencyToken.EMPTY);
    Participant bus = createParticipant("bus", 8, record);
    ClosureRounds rounds =
        new ClosureRounds(
            CLOSURE_ID, TERM, EPOCH, List.of(audit, bus), true, DeferredDependencies.NONE);
    requests.clear();

    assertThat(rounds.advanceRounds()).isFalse();
    assertThat(requests)
        .hasSize(2)
        .allMatch(request -> ((ExtendMarker) request.message).listsStreams());
    requests.clear();
    sendProposal(audit, isNewStream ? List.of(7L, 9L) : List.of(7L), DependencyToken.EMPTY);
    sendProposal(bus, List.of(8L), DependencyToken.EMPTY);

    assertThat(rounds.advanceRounds()).isEqualTo(!isNewStream);
    assertThat(listReceivers(ExtendMarker.class))
        .isEqualTo(isNewStream ? List.of("audit") : List.of());
    assertThat(countUntrackedWrites(rounds)).isEqualTo(isNewStream ? 0 : 1);
  }

  @Test
  void noSourceReportsDependenciesWhileAPageIsUnsent() {
    Participant bucket = createParticipant("bucket", 7, DependencyToken.EMPTY);
    List<Participant> participants = new ArrayList<>(List.of(bucket));
    for (String name : List.of("ledger", "bus")) {
      List<ExternalDependency> items =
          IntStream.range(0, 500)
              .<ExternalDependency>mapToObj(
                  index -> new ItemDependency(7, name + "x".repeat(200) + index))
              .toList();
      participants.add(
          createParticipant(name, name.length() + 10L, DependencyToken.createToken(items)));
    }
    ClosureRounds rounds =
        new ClosureRounds(CLOSURE_ID, TERM, EPOCH, participants, true, DeferredDependencies.NONE);
    requests.clear();

    assertThat(rounds.advanceRounds()).isFalse();
    sendProposal(bucket, List.of(), DependencyToken.EMPTY);
    assertThat(rounds.advanceRounds()).isFalse();

    assertThat(requests)
        .extracting(request -> ((ExtendMarker) request.message).withholdsDependencies())
        .containsExactly(true, false);
  }

  /** KB2421. */
  @Test
  void sourceContinuesItsScanWhileAnotherExtendsItsMarker() {
    Participant ledger = createParticipant("ledger", 7, DependencyToken.EMPTY);
    Participant audit = createParticipant("audit", 9, DependencyToken.EMPTY);
    Participant bus = createParticipant("bus", false);
    DependencyToken row = DependencyToken.createToken(List.of(new PositionDependency(7, 0, 100)));
    sendProposal(bus, List.of(8L), row, /* isComplete= */ false);
    ClosureRounds rounds =
        new ClosureRounds(
            CLOSURE_ID, TERM, EPOCH, List.of(ledger, audit, bus), true, DeferredDependencies.NONE);

    assertThat(rounds.advanceRounds()).isFalse();

    assertThat(listReceivers(ExtendMarker.class)).containsExactly("ledger", "bus");
    assertThat(((ExtendMarker) requests.getLast().message).withholdsDependencies()).isFalse();
  }

  @Test
  void positionReachesOnlyTheCloneThatClaimsItsRun() {
    ClosureRounds rounds = startRoundsWithClones(2, true);

    assertThat(rounds.advanceRounds()).isFalse();

    assertThat(listReceivers(ExtendMarker.class)).containsExactly("shard-2");
    assertThat(((ExtendMarker) requests.getLast().message).isAmbiguous()).isFalse();
    assertThat(countUntrackedWrites(rounds)).isZero();
  }

  @Test
  void positionOfAnUnclaimedRunReachesEachCloneAsAmbiguousAndIsUntracked() {
    ClosureRounds rounds = startRoundsWithClones(3, true);
    requests.clear();

    assertThat(rounds.advanceRounds()).isFalse();

    assertThat(listReceivers(ExtendMarker.class)).containsExactly("shard-1", "shard-2");
    assertThat(requests).allMatch(request -> ((ExtendMarker) request.message).isAmbiguous());
    assertThat(countUntrackedWrites(rounds)).isEqualTo(1);
  }

  @Test
  void positionOfAnAbsentCloneIsDeferred() {
    ClosureRounds rounds = startRoundsWithClones(3, false);

    assertThat(rounds.advanceRounds()).isTrue();

    assertThat(rounds.createCut(0).deferred().listDependencies())
        .containsExactly(createPosition(3));
  }

  /** Starts a closure of two clones with the runs 1 and 2, and a write that has seen a run. */
  private ClosureRounds startRoundsWithClones(long seenRunId, boolean hasAllSources) {
    List<Participant> participants = new ArrayList<>();
    for (long runId = 1; runId <= 2; runId++) {
      List<Long> streamIds =
          List.of(7L, StreamIds.computeRunStreamId(7, 0), StreamIds.computeRunStreamId(7, runId));
      participants.add(createParticipant("shard-" + runId, streamIds, DependencyToken.EMPTY));
    }
    participants.add(
        createParticipant(
            "bus", 8, DependencyToken.createToken(List.of(createPosition(seenRunId)))));
    return new ClosureRounds(
        CLOSURE_ID, TERM, EPOCH, participants, hasAllSources, DeferredDependencies.NONE);
  }

  private static PositionDependency createPosition(long runId) {
    return new PositionDependency(7, runId << PositionDependency.RUN_ID_SHIFT | 1, 100);
  }

  private static long countUntrackedWrites(ClosureRounds rounds) {
    return rounds.createCut(0).markersBySource().get("bus").findings().untrackedWriteCount();
  }

  @Test
  void noSourceProposesBeforeTheLastObservationOfThisClosure() {
    Participant bus = createParticipant("bus", true);
    Participant audit = createParticipant("audit", true);
    List<Participant> participants = List.of(createParticipant("ledger", false), bus, audit);
    Position ends = new Position(new byte[] {1});
    ClosureRounds rounds =
        new ClosureRounds(CLOSURE_ID, TERM, EPOCH, participants, true, DeferredDependencies.NONE);

    bus.member.acceptMessage(new EndsObserved(CLOSURE_ID, ends));
    audit.member.acceptMessage(new EndsObserved(CLOSURE_ID + 1, ends));
    assertThat(rounds.advanceRounds()).isFalse();
    assertThat(listReceivers(ObserveEnds.class)).containsExactly("bus", "audit");
    assertThat(listReceivers(ProposeMarker.class)).isEmpty();
    assertThat(rounds.listAwaitedMembers()).containsOnly(audit.member);

    requests.clear();
    audit.member.acceptMessage(new EndsObserved(CLOSURE_ID, ends));
    assertThat(rounds.advanceRounds()).isFalse();
    assertThat(requests)
        .extracting(request -> ((ProposeMarker) request.message).observedEnds())
        .containsExactly(null, ends, ends);
  }

  private List<String> listReceivers(Class<? extends Message> type) {
    return requests.stream()
        .filter(request -> type.isInstance(request.message))
        .map(Request::source)
        .toList();
  }

  /** Returns a source whose agent has already answered the first round. */
  private Participant createParticipant(String name, long streamId, DependencyToken dependencies) {
    return createParticipant(name, List.of(streamId), dependencies);
  }

  private Participant createParticipant(
      String name, List<Long> streamIds, DependencyToken dependencies) {
    Participant participant = createParticipant(name, false);
    sendProposal(participant, streamIds, dependencies);
    return participant;
  }

  private static void sendProposal(
      Participant participant, List<Long> streamIds, DependencyToken dependencies) {
    sendProposal(participant, streamIds, dependencies, /* isComplete= */ true);
  }

  private static void sendProposal(
      Participant participant,
      List<Long> streamIds,
      DependencyToken dependencies,
      boolean isComplete) {
    participant.member.acceptMessage(
        new MarkerProposal(
            CLOSURE_ID,
            new Marker(EPOCH, List.of()),
            streamIds,
            dependencies.encodeBytes(),
            isComplete,
            ClosureFindings.NONE,
            0,
            0,
            null,
            0));
  }

  private Participant createParticipant(String name, boolean observesEnds) {
    ClosureMember member = new ClosureMember(new AgentConnection(name, requests));
    SourceTopology source = new SourceTopology(name, "external", List.of(name));
    return new Participant(
        SourceHistory.create(new SourceDefinition(source, "agent-" + name, 1), 1, 1),
        member,
        new JoinClosure(1, 1, 0, 1, true, 0, observesEnds),
        ClosedCuts.EMPTY);
  }
}

package io.crosscut.standby.replication;

import static io.crosscut.standby.StandbyFixture.CONFIG;
import static io.crosscut.standby.StandbyFixture.FIRST;
import static io.crosscut.standby.StandbyFixture.SECOND;
import static io.crosscut.standby.StandbyFixture.SELF;
import static io.crosscut.standby.StandbyFixture.createFrames;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Role;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.ReplicationProtocol.RepairReply;
import io.crosscut.protocol.message.ReplicationProtocol.RepairRequest;
import io.crosscut.protocol.message.ReplicationProtocol.SequenceEnd;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.standby.StandbyFixture;
import io.crosscut.standby.compaction.DiskBudget;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RepairerTest {
  private static final Duration STATE_INTERVAL = Duration.ofMillis(10);

  /** Exceeds the time after which a missing delta is overdue, but not the reply timeout. */
  private static final Duration REPAIR_DELAY = Duration.ofMillis(150);

  /** A standby that reports its newest deltas, and records the requests that it receives. */
  private static final class FakePeer implements RepairSource {
    final String name;
    final List<RepairRequest> requests = new ArrayList<>();
    final List<RepairRequest> pendingRequests = new ArrayList<>();
    List<SequenceEnd> sequences = List.of();
    long forwardingDelayNanos;
    boolean sendsState = true;

    FakePeer(String name) {
      this.name = name;
    }

    @Override
    public String getName() {
      return name;
    }

    @Override
    public boolean isRepairPending(RepairRequest request) {
      return pendingRequests.stream()
          .anyMatch(
              pending ->
                  pending.sequence().equals(request.sequence())
                      && pending.stripe() == request.stripe());
    }

    @Override
    public boolean tryRequestRepair(RepairRequest request) {
      return !isRepairPending(request) && requests.add(request) && pendingRequests.add(request);
    }
  }

  private final StandbyFixture node = new StandbyFixture();
  private final FakePeer first = new FakePeer("first");
  private final FakePeer second = new FakePeer("second");
  private final DiskBudget budget =
      new DiskBudget(node.platform, SELF, CONFIG.getEpochInterval(), node.writer);
  private final Repairer repairer = new Repairer(node.platform, node.writer, budget);

  @BeforeEach
  void startPeers() {
    node.platform
        .loop()
        .scheduleRepeatedly(
            STATE_INTERVAL.toNanos(),
            () ->
                Stream.of(first, second)
                    .filter(peer -> peer.sendsState)
                    .forEach(
                        peer ->
                            repairer.updateSource(
                                peer, peer.sequences, peer.forwardingDelayNanos, 0)));
  }

  @Test
  void requestsNothingThatForwardingDeliversInTime() throws IOException {
    reportDeltas(8, first);
    runFor(Duration.ofMillis(40));

    node.storeDeltas(FIRST, 8, 1);
    runFor(REPAIR_DELAY);

    assertThat(first.requests).isEmpty();
  }

  @Test
  void waitsLongerWhileForwardingIsSlow() {
    first.forwardingDelayNanos = MILLISECONDS.toNanos(400);
    reportDeltas(8, first);

    runFor(Duration.ofMillis(500));
    assertThat(first.requests).isEmpty();

    runFor(REPAIR_DELAY);
    assertThat(first.requests).isNotEmpty();
  }

  @Test
  void requestsEachStripeOnceAndThatOfTheOldestMissingDeltaFirst() throws IOException {
    node.storeDeltas(FIRST, 2, 1);
    reportDeltas(8, first);

    runFor(Duration.ofMillis(800));

    assertThat(first.requests).map(RepairRequest::stripe).containsExactly(3, 0, 1, 2);
    assertThat(first.requests.getFirst().throughEpoch()).isEqualTo(8);
    assertThat(first.requests.getFirst().inventory().getCompleteThrough()).isEqualTo(2);
    assertThat(second.requests).as("to a node of another group without the deltas").isEmpty();
  }

  @Test
  void dividesTheStripesAndTurnsToTheOtherPeerAfterTheReplyTimeout() {
    reportDeltas(8, first, second);

    runFor(Duration.ofMillis(800));
    assertThat(first.requests).map(RepairRequest::stripe).containsExactlyInAnyOrder(0, 2);
    assertThat(second.requests).map(RepairRequest::stripe).containsExactlyInAnyOrder(1, 3);

    runFor(Duration.ofMillis(500));
    assertThat(first.requests).map(RepairRequest::stripe).containsExactlyInAnyOrder(0, 1, 2, 3);
  }

  @Test
  void turnsToTheOtherPeerBeforeTheTimeoutIfOneSendsNoState() {
    reportDeltas(8, first, second);
    runFor(REPAIR_DELAY);

    second.sendsState = false;
    runFor(Duration.ofMillis(300));

    assertThat(first.requests).hasSize(RepairRequest.STRIPE_COUNT);
  }

  @Test
  void repeatsARequestAtOnceIfItsConnectionCloses() {
    reportDeltas(8, first);
    runFor(REPAIR_DELAY);

    first.pendingRequests.clear();
    runFor(REPAIR_DELAY);

    assertThat(first.requests).hasSize(2 * RepairRequest.STRIPE_COUNT);
  }

  @Test
  void continuesAStripeOnlyWhenItsReplyIsDurable() throws IOException {
    reportDeltas(8, first);
    runFor(REPAIR_DELAY);
    node.simulation.getHost(SELF.name()).getDisk().setSyncLatency(Duration.ofSeconds(2));

    sendReply(1, createFrames(FIRST, 1, 1));
    runFor(Duration.ofMillis(100));
    assertThat(first.requests).hasSize(RepairRequest.STRIPE_COUNT);

    runFor(Duration.ofSeconds(20));
    assertThat(first.requests).hasSize(RepairRequest.STRIPE_COUNT + 1);
    assertThat(first.requests.getLast().inventory().getCompleteThrough()).isEqualTo(1);
    assertThat(repairer.getRepairedBytes()).isPositive();
  }

  @Test
  void countsNoProgressWhileTheOldestMissingDeltaStaysMissing() throws IOException {
    reportDeltas(8, first);
    runFor(REPAIR_DELAY);

    sendReply(
        2,
        createFrames(FIRST, 2, 1).stream().filter(frame -> frame.set().getEpoch() == 2).toList());
    node.finishWrites();

    assertThat(node.writer.getDurableState().getSequence(FIRST).isStored(2)).isTrue();
    assertThat(repairer.getRepairedBytes()).isZero();
  }

  @Test
  void storesNoFrameThatIsDamagedOrOfAnotherSequence() throws IOException {
    reportDeltas(8, first);
    runFor(REPAIR_DELAY);
    List<Frame> frames = new ArrayList<>(createFrames(FIRST, 1, 1));
    frames.forEach(frame -> frame.payload()[0] ^= 1);
    frames.addAll(createFrames(SECOND, 1, 1));

    sendReply(1, frames);
    node.finishWrites();

    assertThat(node.writer.getDurableState().listSequences()).isEmpty();
  }

  @Test
  void requestsNoDeltaWhileTheDiskIsFull() throws IOException {
    node.storeDeltas(FIRST, 2, 1);
    node.simulation.getHost(SELF.name()).getDisk().setCapacityBytes(1);
    runFor(Duration.ofSeconds(1));
    assertThat(budget.isFull()).isTrue();

    reportDeltas(8, first);
    runFor(REPAIR_DELAY);

    assertThat(first.requests).isEmpty();
  }

  @Test
  void boundsTheRequestsButGivesEachSequenceOne() {
    first.sequences =
        IntStream.range(0, 6)
            .mapToObj(index -> new SequenceEnd(new SequenceId("new-" + index, 1, 1, 0), 8, 0))
            .toList();

    runFor(REPAIR_DELAY);

    assertThat(first.requests.stream().map(RepairRequest::sequence).distinct()).hasSize(6);
    assertThat(first.requests).hasSize(16 + 2);
  }

  @Test
  void isCatchingUpWhileItLacksSavedCuts() throws IOException {
    List<Peer> peers = createGroupPeers();
    List<Peer> reportingPeers = new ArrayList<>(peers.subList(0, 1));
    scheduleReports(reportingPeers);
    node.saveCuts(4);
    runFor(REPAIR_DELAY);
    assertThat(repairer.isCatchingUp()).as("with one peer").isTrue();

    reportingPeers.add(peers.getLast());
    node.saveCuts(5);
    runFor(REPAIR_DELAY);
    assertThat(repairer.isCatchingUp()).isTrue();

    runFor(Duration.ofSeconds(1));
    assertThat(repairer.isCatchingUp()).as("while no cut is saved").isTrue();

    node.storeDeltas(FIRST, 6, 1);
    node.saveCuts(6);
    runFor(REPAIR_DELAY);
    assertThat(repairer.isCatchingUp()).as("with every saved delta").isFalse();
  }

  /** A full node sends no further request, so its last replies can precede the damage. */
  @Test
  void outdatedRepliesWithoutFramesProveNoLoss() {
    List<Peer> peers = createGroupPeers();
    scheduleReports(peers);
    runFor(REPAIR_DELAY);
    assertThat(repairer.hasExhaustedPeers(FIRST.getBaseAt(4))).isFalse();
    peers.forEach(peer -> repairer.acceptReply(peer, new RepairReply(FIRST, 1, List.of())));
    assertThat(repairer.hasExhaustedPeers(FIRST.getBaseAt(4))).isTrue();

    runFor(Duration.ofSeconds(5));

    assertThat(repairer.hasExhaustedPeers(FIRST.getBaseAt(4))).as("after 5 s").isFalse();
  }

  private List<Peer> createGroupPeers() {
    Hello hello = Hello.create(CONFIG, Role.STANDBY, SELF.name());
    return CONFIG.standbys().stream()
        .skip(1)
        .map(standby -> new Peer(node.platform, standby, hello, (_, _) -> {}, _ -> {}))
        .toList();
  }

  private void scheduleReports(List<Peer> peers) {
    node.platform
        .loop()
        .scheduleRepeatedly(
            STATE_INTERVAL.toNanos(),
            () ->
                peers.forEach(
                    peer ->
                        repairer.updateSource(peer, List.of(new SequenceEnd(FIRST, 8, 0)), 0, 0)));
  }

  private static void reportDeltas(long newestEpoch, FakePeer... peers) {
    for (FakePeer peer : peers) {
      peer.sequences = List.of(new SequenceEnd(FIRST, newestEpoch, 0));
    }
  }

  private void sendReply(int stripe, List<Frame> frames) {
    first.pendingRequests.removeIf(request -> request.stripe() == stripe);
    repairer.acceptReply(first, new RepairReply(FIRST, stripe, frames));
  }

  private void runFor(Duration duration) {
    node.simulation.runFor(duration);
  }
}

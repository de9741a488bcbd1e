package io.crosscut.admin.decision;

import static io.crosscut.protocol.config.ClusterConfig.QUORUM;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.platform.Platform;
import io.crosscut.protocol.message.DecisionProtocol;
import io.crosscut.protocol.message.DecisionProtocol.CancelSeal;
import io.crosscut.protocol.message.DecisionProtocol.Fenced;
import io.crosscut.protocol.message.DecisionProtocol.Outcome;
import io.crosscut.protocol.message.DecisionProtocol.RequestSeal;
import io.crosscut.protocol.message.DecisionProtocol.SealAcknowledged;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Renews a seal request at every standby, on the event loop, until it is cancelled. */
public final class SealRequester {
  private final Platform platform;
  private final DecisionSession session;
  private final RequestSeal request;
  private final Map<String, Long> sealIdsByNode = new HashMap<>();
  private long acknowledgedAtNanos;
  private Set<Long> verifiedSealIds = Set.of();
  private @Nullable Long fencedAtNanos;
  private boolean cancelled;

  SealRequester(Platform platform, DecisionSession session, int timeline) {
    this.platform = platform;
    this.session = session;
    request = new RequestSeal(timeline, platform.random().nextLong());
    session.listGroups().forEach(group -> session.getChannels(group).forEach(this::sendRequest));
  }

  /**
   * Returns the evidence once the agents have acknowledged the requests of two standbys in each
   * group.
   */
  public Optional<SealEvidence> findEvidence() {
    return findEvidence(verifiedSealIds::contains, true).or(() -> findEvidence(_ -> true, false));
  }

  private Optional<SealEvidence> findEvidence(Predicate<Long> isUsable, boolean verified) {
    List<Long> sealIds = new ArrayList<>();
    for (int group : session.listGroups()) {
      List<Long> groupIds = listSealIds(group).stream().filter(isUsable).toList();
      if (groupIds.size() < QUORUM) {
        return Optional.empty();
      }
      sealIds.addAll(groupIds);
    }
    return Optional.of(
        new SealEvidence(sealIds, session.listGroups(), acknowledgedAtNanos, verified));
  }

  /**
   * Returns whether a node has been fenced for so long that no further evidence is to be expected.
   */
  public boolean isFenced() {
    return fencedAtNanos != null
        && platform.clock().getMonotonicNanos() - fencedAtNanos
            > DecisionProtocol.SEAL_DURATION.toNanos();
  }

  /** Withdraws the request. A node that misses this withdraws it when the renewals stop. */
  public CompletableFuture<?> cancelSeal() {
    cancelled = true;
    return session.confirmInAllGroups(
        new CancelSeal(request.requesterId()), DecisionProtocol.SEAL_DURATION);
  }

  private List<Long> listSealIds(int group) {
    return session.getChannels(group).stream()
        .flatMap(channel -> Stream.ofNullable(sealIdsByNode.get(channel.getName())))
        .toList();
  }

  private void sendRequest(DecisionChannel channel) {
    if (!cancelled) {
      channel.sendOperation(
          request,
          outcome -> {
            acceptOutcome(channel.getName(), outcome);
            platform.loop().schedule(QuorumCall.RETRY_DELAY_NANOS, () -> sendRequest(channel));
          });
    }
  }

  private void acceptOutcome(String node, Outcome outcome) {
    switch (outcome) {
      case SealAcknowledged(long sealId) -> recordSeal(node, sealId);
      case Fenced fenced -> recordFence(node, fenced);
      default -> sealIdsByNode.remove(node);
    }
  }

  /**
   * A fenced node refuses the agents' connections, so a request that has lasted until its fence is
   * permanent.
   */
  private void recordFence(String node, Fenced fenced) {
    fencedAtNanos = requireNonNullElse(fencedAtNanos, platform.clock().getMonotonicNanos());
    if (fenced.sealId() == null) {
      sealIdsByNode.remove(node);
    } else {
      recordSeal(node, fenced.sealId());
    }
    if (!fenced.verifiedSealIds().isEmpty()) {
      verifiedSealIds = Set.copyOf(fenced.verifiedSealIds());
    }
  }

  private void recordSeal(String node, long sealId) {
    if (!Objects.equals(sealIdsByNode.put(node, sealId), sealId)) {
      acknowledgedAtNanos = platform.clock().getMonotonicNanos();
    }
  }
}

package io.crosscut.agent.divergence;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.agent.election.SourceInspection;
import io.crosscut.agent.shipping.ReplicaGroups;
import io.crosscut.agent.source.SourceContext;
import io.crosscut.connector.source.LostWrites;
import io.crosscut.connector.source.Proof;
import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.platform.Message;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.EvidenceProtocol.LateEvidence;
import io.crosscut.protocol.message.EvidenceProtocol.ShareEpochKey;
import io.crosscut.protocol.topology.LossAlert;
import io.crosscut.protocol.topology.LostProofs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Sends the standbys what they need to prove a loss: the key of the source's proofs and, once a
 * promotion has ended the timeline, this log's evidence. Any active process does so, because an
 * ended timeline has no writer.
 */
public final class EvidenceSender {
  private static final long INTERVAL_NANOS = SECONDS.toNanos(1);

  private final SourceContext context;
  private final ReplicaGroups groups;
  private boolean isReading;

  private EvidenceSender(SourceContext context, ReplicaGroups groups) {
    this.context = context;
    this.groups = groups;
  }

  public static void startSender(SourceContext context, ReplicaGroups groups) {
    context
        .platform()
        .loop()
        .scheduleRepeatedly(INTERVAL_NANOS, new EvidenceSender(context, groups)::sendMessages);
  }

  private void sendMessages() {
    if (isReading) {
      return;
    }
    isReading = true;
    Optional<MarkerEntry> finalMarker =
        groups.listConnectedGroups().stream()
            .flatMap(group -> group.getLinks().stream())
            .flatMap(link -> link.findFinalMarker().stream())
            .findFirst();
    context
        .access()
        .submitDespiteDivergence(
            () -> readMessages(finalMarker),
            messages -> {
              isReading = false;
              groups
                  .listConnectedGroups()
                  .forEach(group -> messages.forEach(group::broadcastMessage));
            },
            () -> isReading = false);
  }

  /** Runs on the source thread. */
  private List<Message> readMessages(Optional<MarkerEntry> finalMarker) throws IOException {
    if (finalMarker.isEmpty()) {
      return context.source().findEpochKey().stream().<Message>map(ShareEpochKey::new).toList();
    }
    try {
      List<Proof> proofs =
          new ArrayList<>(
              context.source().listLostWrites().stream().map(LostWrites::toProof).toList());
      if (hasPlacedMarker(finalMarker.get())) {
        return List.of(new LateEvidence(proofs, LossAlert.SEEN_WRITES));
      }
      long trimmedEpoch = Math.max(0, context.journal().getFirstEpoch() - 1);
      proofs.add(
          LostProofs.createTailProof(context.source().readTail(), trimmedEpoch, trimmedEpoch));
      return List.of(
          new LateEvidence(proofs, LossAlert.describeCopyWrites(groups.getProcess().location)));
    } catch (SourceDivergedException | SourceTrimmedException unreadable) {
      return List.of();
    }
  }

  /**
   * Returns whether {@code entry} was placed in this log, so that no cut depends on a later write.
   * The clone of an idle source has the marker's position too, but not its journal entry.
   */
  private boolean hasPlacedMarker(MarkerEntry entry) throws IOException {
    return context.createGuard().hasPlacedMarker(entry.marker().epoch(), entry.computeHash())
        && SourceInspection.containsMarker(context.source(), entry.marker());
  }
}

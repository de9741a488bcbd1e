package io.crosscut.standby.divergence;

import io.crosscut.connector.source.EpochKey;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Proof;
import io.crosscut.connector.source.ProofAuthenticator;
import io.crosscut.platform.Connection;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Role;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.CatalogProtocol.CheckProofs;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.Deltas;
import io.crosscut.protocol.message.CatalogProtocol.ReadDeltas;
import io.crosscut.protocol.message.CatalogProtocol.Verdict;
import io.crosscut.protocol.message.CatalogProtocol.Verdicts;
import io.crosscut.protocol.message.EvidenceProtocol.FinalMarker;
import io.crosscut.protocol.message.EvidenceProtocol.LateEvidence;
import io.crosscut.protocol.message.EvidenceProtocol.ShareLosses;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.session.Acceptor;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.read.ReadService;
import io.crosscut.standby.store.DurableState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Authenticates the evidence of lost writes that waits and the agents of ended timelines present.
 */
public final class EvidenceService {
  private final UUID clusterId;
  private final StoreWriter writer;
  private final ReadService readService;
  private final EvidenceFile file;
  private final AbsentProofs absentProofs;
  private final ProvenLosses losses;
  private final Map<SequenceId, MarkerEntry> finalMarkers = new HashMap<>();

  /** {@code sender} passes a message to the peers and the catalog nodes. */
  public EvidenceService(
      Platform platform,
      UUID clusterId,
      Path dataDirectory,
      StoreWriter writer,
      ReadService readService,
      Consumer<ShareLosses> sender)
      throws IOException {
    this.clusterId = clusterId;
    this.writer = writer;
    this.readService = readService;
    file = new EvidenceFile(platform, dataDirectory);
    absentProofs = new AbsentProofs(file);
    losses = new ProvenLosses(platform.loop(), writer, file, sender);
    readService.setVerdictListener(this::recordVerdicts);
  }

  public AbsentProofs getAbsentProofs() {
    return absentProofs;
  }

  public ProvenLosses getLosses() {
    return losses;
  }

  public void addKey(EpochKey key) {
    file.addKey(key);
  }

  /**
   * Returns the handler for the messages of {@code peer} after its refusal. An agent of an ended
   * timeline receives its {@link FinalMarker} on the first connection after that has been read.
   */
  public Acceptor.Session openRefusedSession(Hello peer, Connection connection) {
    DurableState state = writer.getDurableState();
    SourceHistory source =
        state
            .getTopology()
            .findSourceOfAgent(peer.timeline(), peer.name())
            .filter(_ -> peer.role() == Role.AGENT)
            .orElse(null);
    long finalEpoch = source == null ? 0 : ProvenLosses.findFinalEpoch(state, source).orElse(0);
    if (source == null || finalEpoch == 0) {
      return _ -> {};
    }
    SequenceId sequence = source.getSequenceAt(finalEpoch);
    MarkerEntry marker = finalMarkers.get(sequence);
    if (marker != null) {
      connection.send(new FinalMarker(marker));
    } else {
      readService.readDeltas(
          new ReadDeltas(sequence, finalEpoch, 1),
          answer -> {
            if (answer instanceof Deltas(List<Delta> deltas) && !deltas.isEmpty()) {
              finalMarkers.put(sequence, deltas.getFirst().manifest().markerEntry());
            }
          });
    }
    return message -> {
      if (message
          instanceof
          LateEvidence(List<Proof> forkProofs, List<Proof> lostProofs, String location)) {
        checkLateProofs(
            new CheckProofs(sequence, finalEpoch, forkProofs),
            (query, answer) -> recordFork(query, answer, source, location));
        checkLateProofs(
            new CheckProofs(sequence, finalEpoch, lostProofs),
            (query, answer) -> {
              for (int index = 0; index < lostProofs.size(); index++) {
                recordAuthenticProof(query, answer, index);
              }
            });
      }
    };
  }

  private void checkLateProofs(CheckProofs query, BiConsumer<CheckProofs, Verdicts> callback) {
    if (!query.proofs().isEmpty()) {
      readService.checkProofs(
          query,
          answer -> {
            if (answer instanceof Verdicts verdicts && !verdicts.verdicts().isEmpty()) {
              callback.accept(query, verdicts);
            }
          });
    }
  }

  /**
   * A log without the final marker has writes of its own if the cut lacks its tail. If the writer
   * has reported the copy on {@code location}, that break precedes its first write, but covers only
   * the reported tail.
   */
  private void recordFork(
      CheckProofs query, Verdicts answer, SourceHistory source, String location) {
    Proof tail = query.proofs().getLast();
    HistoryBreak reported = source.findNewestCopyBreak(location).orElse(null);
    if (answer.verdicts().getLast() != Verdict.ABSENT
        || (reported != null
            && reported.coversTail(
                new LogPosition(tail.position(), tail.fingerprint()).encode()))) {
      return;
    }
    Proof proof = query.proofs().get(answer.verdicts().lastIndexOf(Verdict.MATCHES) + 1);
    losses.recordProof(
        query,
        reported == null
            ? proof
            : new Proof(
                proof.position(),
                proof.fingerprint(),
                query.epoch(),
                Math.max(reported.lastClosedEpoch(), proof.savedEpoch()),
                0));
  }

  /** Delays {@code reply} until the evidence is durable, because the caller may then exit. */
  private void recordVerdicts(CheckProofs query, Verdicts answer, Runnable reply) {
    boolean hasEvidence = false;
    for (int index = 0; index < answer.verdicts().size(); index++) {
      Proof proof = query.proofs().get(index);
      Verdict verdict = answer.verdicts().get(index);
      if (verdict != Verdict.MATCHES && proof.mac() != 0) {
        boolean isAuthentic = verifyProof(query.sequence(), proof);
        // No agent of an ended timeline receives a vote.
        if (query.sequence().timeline() == writer.getTimeline()
            && proof.precedesCut(query.epoch(), answer.cutPosition())) {
          absentProofs.recordProof(query.sequence(), proof, verdict, isAuthentic);
        }
        if (isAuthentic) {
          recordAuthenticProof(query, answer, index);
          hasEvidence |= verdict == Verdict.ABSENT;
        }
      }
    }
    if (hasEvidence) {
      file.runWhenStored(reply);
    } else {
      reply.run();
    }
  }

  private void recordAuthenticProof(CheckProofs query, Verdicts answer, int index) {
    Proof proof = query.proofs().get(index);
    if (answer.verdicts().get(index) == Verdict.ABSENT
        && proof.precedesCut(query.epoch(), answer.cutPosition())) {
      losses.recordProof(query, proof);
    }
  }

  private boolean verifyProof(SequenceId sequence, Proof proof) {
    ProofAuthenticator authenticator =
        new ProofAuthenticator(clusterId, sequence.timeline(), sequence.source());
    return file.getContent().keys().reversed().stream()
        .anyMatch(key -> authenticator.computeMac(key, proof) == proof.mac());
  }
}

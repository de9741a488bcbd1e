package io.crosscut.standby.divergence;

import io.crosscut.platform.Connection;
import io.crosscut.platform.Role;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.CatalogProtocol.CheckProofs;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.Deltas;
import io.crosscut.protocol.message.CatalogProtocol.ReadDeltas;
import io.crosscut.protocol.message.CatalogProtocol.Verdicts;
import io.crosscut.protocol.message.EvidenceProtocol.FinalMarker;
import io.crosscut.protocol.message.EvidenceProtocol.LateEvidence;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.session.Acceptor;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.read.ReadService;
import io.crosscut.standby.store.DurableState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Takes the reports of a refused agent whose timeline a promotion has ended. That timeline has no
 * writer, so its logs are compared with the final cut instead.
 */
public final class EndedTimelineSessions {
  private final StoreWriter writer;
  private final ReadService readService;
  private final AlertService alerts;
  private final Map<SequenceId, MarkerEntry> finalMarkers = new HashMap<>();

  public EndedTimelineSessions(StoreWriter writer, ReadService readService, AlertService alerts) {
    this.writer = writer;
    this.readService = readService;
    this.alerts = alerts;
  }

  /**
   * The agent receives its {@link FinalMarker} on the first connection after that has been read.
   */
  public Acceptor.Session openRefusedSession(Hello peer, Connection connection) {
    DurableState state = writer.getDurableState();
    SourceHistory source =
        state
            .getTopology()
            .findSourceOfAgent(peer.timeline(), peer.name())
            .filter(_ -> peer.role() == Role.AGENT)
            .orElse(null);
    long finalEpoch = source == null ? 0 : AlertService.findFinalEpoch(state, source).orElse(0);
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
      if (message instanceof LateEvidence evidence && !evidence.proofs().isEmpty()) {
        CheckProofs query = new CheckProofs(sequence, finalEpoch, evidence.proofs());
        readService.checkProofs(
            query,
            answer -> {
              if (answer instanceof Verdicts verdicts) {
                alerts.raiseAlert(query, verdicts, evidence.detail(), _ -> true);
              }
            });
      }
    };
  }
}

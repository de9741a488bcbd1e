package io.crosscut.coordinator;

import io.crosscut.platform.Connection;
import io.crosscut.platform.Message;
import io.crosscut.platform.PeerIdentity;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.audit.AuditLog;
import io.crosscut.protocol.audit.AuditedSession;
import io.crosscut.protocol.message.AuditEntry;
import io.crosscut.protocol.message.AuditEntry.AuditKind;
import io.crosscut.protocol.message.AuditEntry.AuditResult;
import io.crosscut.protocol.message.TopologyProtocol.ChangeRefused;
import io.crosscut.protocol.message.TopologyProtocol.ChangeTopology;
import io.crosscut.protocol.session.Acceptor;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.protocol.topology.TopologyChange.RequestReseed;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Records an operator's change of the topology before the leader proposes it, and its commit. */
final class TopologyAudit {
  private record PendingChange(TopologyChange change, AuditEntry entry) {}

  private final AuditLog log;
  private final Set<OperatorSession> sessions = new LinkedHashSet<>();
  private Topology committed = Topology.NONE;

  TopologyAudit(AuditLog log) {
    this.log = log;
  }

  /** A follower passes {@link Topology#NONE}. */
  void acceptTopology(Topology topology) {
    if (!topology.getVersion().equals(committed.getVersion())) {
      committed = topology;
      sessions.forEach(OperatorSession::recordCommit);
    }
  }

  /** Returns {@code session} itself in a simulated network, which authenticates nobody. */
  Acceptor.Session wrapSession(Connection connection, Acceptor.Session session) {
    PeerIdentity operator = connection.getPeerIdentity().orElse(null);
    if (operator == null) {
      return session;
    }
    OperatorSession audited = new OperatorSession(operator, connection, session);
    sessions.add(audited);
    return audited;
  }

  /** Throws a {@link UsageException} if {@code change} is invalid. */
  private Topology applyChange(TopologyChange change) {
    return committed.applyChange(change, committed.timeline(), committed.epoch() + 1);
  }

  private String describeChange(TopologyChange change) {
    if (change instanceof RequestReseed reseed) {
      return "source " + reseed.source() + (reseed.acceptsBreak() ? ", accepting its break" : "");
    }
    List<String> differences = new ArrayList<>();
    for (SourceHistory after : applyChange(change).listCurrentSources()) {
      SourceHistory before = committed.findSource(after.timeline(), after.getName()).orElse(null);
      int streamCount = after.definition().streams().size();
      if (before == null) {
        differences.add("add source " + after.getName());
        continue;
      }
      if (streamCount != before.definition().streams().size()) {
        differences.add("extend %s to %d streams".formatted(after.getName(), streamCount));
      }
      if (!after.placement().equals(before.placement())) {
        differences.add(
            "move %s to group %d".formatted(after.getName(), after.placement().targetGroup()));
      }
    }
    return String.join("; ", differences);
  }

  private final class OperatorSession extends AuditedSession {
    private final Connection connection;
    private final Acceptor.Session session;

    /** The client repeats it until it is committed. */
    private @Nullable PendingChange pending;

    OperatorSession(PeerIdentity operator, Connection connection, Acceptor.Session session) {
      super(TopologyAudit.this.log, operator, connection);
      this.connection = connection;
      this.session = session;
    }

    /** Drops what would have no effect, so that every executed change has an entry. */
    @Override
    protected void handleMessage(Message message) {
      if (committed.equals(Topology.NONE)) {
        return;
      }
      try {
        switch (message) {
          // Its topologyEpoch differs between repetitions.
          case ChangeTopology(DefineSources definition) ->
              submitChange("apply-topology", new DefineSources(definition.sources()), message);
          case ChangeTopology(RequestReseed reseed) -> submitChange("reseed", reseed, message);
          default -> {}
        }
      } catch (UsageException e) {
        connection.send(new ChangeRefused(String.valueOf(e.getMessage())));
      }
    }

    private void submitChange(String action, TopologyChange change, Message message) {
      if (pending != null && pending.change().equals(change)) {
        session.onMessage(message);
      } else if (!applyChange(change).equals(committed)) {
        AuditEntry entry =
            log.createEntry(
                operator,
                AuditKind.DECISION,
                action,
                describeChange(change),
                AuditResult.REQUESTED);
        pending = new PendingChange(change, entry);
        recordAndRun(entry, () -> session.onMessage(message));
      }
    }

    void recordCommit() {
      if (pending == null || committed.equals(Topology.NONE)) {
        return;
      }
      try {
        if (applyChange(pending.change()).equals(committed)) {
          log.addEntry(pending.entry().withResult(AuditResult.ACCEPTED));
          pending = null;
        }
      } catch (UsageException conflictsWithOtherChange) {
        // The leader refuses the client's next repetition, and the entry stays a request.
      }
    }

    @Override
    protected void handleClose() {
      sessions.remove(this);
      session.onClose();
    }
  }
}

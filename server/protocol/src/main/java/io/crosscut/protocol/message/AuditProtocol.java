package io.crosscut.protocol.message;

import java.util.List;

/** Copies the audit log of a standby or a coordinator to the standbys of the catalog's group. */
public sealed interface AuditProtocol extends ProtocolMessage {
  /** A connection has at most one unanswered message of this type. */
  record ShareAuditEntries(List<AuditEntry> entries) implements AuditProtocol {}

  /** Answers a {@link ShareAuditEntries}. The sender repeats entries that are not durable. */
  record AuditEntriesReceived(boolean isDurable) implements AuditProtocol {}
}

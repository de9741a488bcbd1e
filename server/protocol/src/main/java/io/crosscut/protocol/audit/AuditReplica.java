package io.crosscut.protocol.audit;

import io.crosscut.platform.EventLoop;
import io.crosscut.platform.Message;
import io.crosscut.protocol.message.AuditEntry;
import io.crosscut.protocol.message.AuditProtocol.AuditEntriesReceived;
import io.crosscut.protocol.message.AuditProtocol.ShareAuditEntries;
import io.crosscut.protocol.session.Dialer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Sends a node's audit log to one standby: all entries on each new connection, because that standby
 * may have an empty or old disk, and then each change. The newest entries go first.
 */
public final class AuditReplica implements Dialer.Listener {
  private static final int MAX_BATCH_SIZE = 256;

  private final EventLoop loop;
  private final AuditTable table;
  private final Consumer<Message> sender;
  private final LongConsumer durabilityListener;
  private final SequencedSet<Long> unsentIds = new LinkedHashSet<>();
  private List<Long> unconfirmedIds = List.of();
  private boolean isConnected;

  AuditReplica(
      EventLoop loop, AuditTable table, Consumer<Message> sender, LongConsumer durabilityListener) {
    this.loop = loop;
    this.table = table;
    this.sender = sender;
    this.durabilityListener = durabilityListener;
  }

  @Override
  public void onConnected() {
    isConnected = true;
    unconfirmedIds = List.of();
    sendEntries(table.listEntries().stream().map(AuditEntry::id).toList());
  }

  @Override
  public void onDisconnected() {
    isConnected = false;
    unsentIds.clear();
    unconfirmedIds = List.of();
  }

  @Override
  public void onMessage(Message message) {
    if (message instanceof AuditEntriesReceived(boolean isDurable)) {
      List<Long> ids = unconfirmedIds;
      unconfirmedIds = List.of();
      if (isDurable) {
        ids.forEach(durabilityListener::accept);
        sendBatch();
      } else {
        unsentIds.addAll(ids);
        loop.schedule(AuditLog.RETRY_DELAY_NANOS, this::sendBatch);
      }
    }
  }

  void sendEntries(List<Long> ids) {
    if (isConnected) {
      unsentIds.addAll(ids);
      if (unsentIds.size() > 2 * AuditTable.MAX_ENTRY_COUNT) {
        unsentIds.removeIf(id -> table.findEntry(id).isEmpty());
      }
      sendBatch();
    }
  }

  private void sendBatch() {
    List<AuditEntry> batch = new ArrayList<>();
    while (unconfirmedIds.isEmpty() && !unsentIds.isEmpty() && batch.size() < MAX_BATCH_SIZE) {
      table.findEntry(unsentIds.removeLast()).ifPresent(batch::add);
    }
    if (!batch.isEmpty()) {
      unconfirmedIds = batch.stream().map(AuditEntry::id).toList();
      sender.accept(new ShareAuditEntries(batch));
    }
  }
}

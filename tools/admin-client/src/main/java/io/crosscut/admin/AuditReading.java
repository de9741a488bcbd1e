package io.crosscut.admin;

import io.crosscut.platform.Futures;
import io.crosscut.protocol.audit.AuditTable;
import io.crosscut.protocol.message.AuditEntry;
import io.crosscut.protocol.message.AuditEntry.AuditKind;
import io.crosscut.protocol.message.AuditEntry.AuditResult;
import io.crosscut.protocol.message.CatalogProtocol.AuditEntries;
import io.crosscut.protocol.message.CatalogProtocol.ReadAuditLog;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The audit log as the standbys of the catalog's group have it.
 *
 * @param events oldest first
 * @param failures one for each standby that did not answer
 * @param isFull whether the log has reached its limit, and so may lack old events
 */
public record AuditReading(List<Event> events, List<String> failures, boolean isFull) {
  /**
   * One request of an operator.
   *
   * @param recordedBy the nodes that authenticated it
   */
  public record Event(
      Instant time,
      String operator,
      String role,
      String action,
      String detail,
      AuditResult result,
      List<String> recordedBy) {}

  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(10);

  /** Equal entries of different standbys within this time are one request. */
  private static final Duration MAX_ARRIVAL_DIFFERENCE = Duration.ofSeconds(30);

  static AuditReading readFrom(List<StandbyClient> nodes) throws IOException {
    List<CompletableFuture<AuditEntries>> answers =
        nodes.stream()
            .map(node -> node.sendQuery(new ReadAuditLog(), AuditEntries.class, ANSWER_TIMEOUT))
            .toList();
    AuditTable table = new AuditTable();
    List<String> failures = new ArrayList<>();
    for (CompletableFuture<AuditEntries> answer : answers) {
      try {
        Futures.awaitResult(answer).entries().forEach(table::addEntry);
      } catch (InterruptedIOException e) {
        throw e;
      } catch (IOException e) {
        failures.add(String.valueOf(e.getMessage()));
      }
    }
    if (failures.size() == nodes.size()) {
      throw new IOException("no standby can answer (" + String.join("; ", failures) + ")");
    }
    List<AuditEntry> entries = table.listEntries();
    return new AuditReading(
        combineEntries(entries), failures, entries.size() == AuditTable.MAX_ENTRY_COUNT);
  }

  /** Combines the entries that several standbys have made of one request. */
  static List<Event> combineEntries(List<AuditEntry> sortedEntries) {
    List<List<AuditEntry>> requests = new ArrayList<>();
    Map<List<String>, List<AuditEntry>> lastRequestByContent = new HashMap<>();
    for (AuditEntry entry : sortedEntries) {
      List<String> content =
          List.of(entry.operator(), entry.accessRole(), entry.action(), entry.detail());
      List<AuditEntry> request = lastRequestByContent.get(content);
      if (request == null || !belongsToRequest(entry, request)) {
        request = new ArrayList<>();
        requests.add(request);
        lastRequestByContent.put(content, request);
      }
      request.add(entry);
    }
    return requests.stream().map(AuditReading::createEvent).toList();
  }

  private static boolean belongsToRequest(AuditEntry entry, List<AuditEntry> request) {
    return entry.kind() != AuditKind.DECISION
        && entry.timeMs() - request.getFirst().timeMs() <= MAX_ARRIVAL_DIFFERENCE.toMillis()
        && request.stream().noneMatch(other -> other.node().equals(entry.node()));
  }

  private static Event createEvent(List<AuditEntry> request) {
    AuditEntry first = request.getFirst();
    return new Event(
        Instant.ofEpochMilli(first.timeMs()),
        first.operator(),
        first.accessRole(),
        first.action(),
        first.detail(),
        request.stream().map(AuditEntry::result).max(Comparator.naturalOrder()).orElseThrow(),
        request.stream().map(AuditEntry::node).sorted().toList());
  }
}

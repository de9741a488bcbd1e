package io.crosscut.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.AuditReading.Event;
import io.crosscut.protocol.message.AuditEntry;
import io.crosscut.protocol.message.AuditEntry.AuditKind;
import io.crosscut.protocol.message.AuditEntry.AuditResult;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuditReadingTest {
  @Test
  void combinesOnlyTheEntriesThatSeveralStandbysMakeOfOneRequest() {
    assertThat(
            AuditReading.combineEntries(
                List.of(
                    createEntry(0, "a", AuditKind.READ),
                    createEntry(1, "b", AuditKind.READ),
                    createEntry(2, "a", AuditKind.READ),
                    createEntry(60_000, "b", AuditKind.READ),
                    createEntry(60_001, "a", AuditKind.DECISION),
                    createEntry(60_002, "b", AuditKind.DECISION))))
        .extracting(Event::recordedBy)
        .containsExactly(List.of("a", "b"), List.of("a"), List.of("b"), List.of("a"), List.of("b"));
  }

  private static AuditEntry createEntry(long timeMs, String node, AuditKind kind) {
    return new AuditEntry(
        timeMs, timeMs, node, "alice", "admin", kind, kind.name(), "cut 1", AuditResult.ACCEPTED);
  }
}

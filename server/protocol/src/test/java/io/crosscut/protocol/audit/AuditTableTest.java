package io.crosscut.protocol.audit;

import static io.crosscut.protocol.audit.AuditTable.MAX_ENTRY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.protocol.message.AuditEntry;
import io.crosscut.protocol.message.AuditEntry.AuditKind;
import io.crosscut.protocol.message.AuditEntry.AuditResult;
import org.junit.jupiter.api.Test;

class AuditTableTest {
  private final AuditTable table = new AuditTable();

  @Test
  void manyReadsDisplaceOnlyTheOlderReadsOfTheirOperator() {
    AuditEntry ownDecision = createEntry(1, "alice", AuditKind.DECISION, "");
    AuditEntry otherRead = createEntry(2, "bob", AuditKind.READ, "");
    table.addEntry(ownDecision);
    table.addEntry(otherRead);
    for (int id = 3; id <= 2 * MAX_ENTRY_COUNT; id++) {
      assertThat(table.addEntry(createEntry(id, "alice", AuditKind.READ, ""))).isTrue();
    }

    assertThat(table.listEntries())
        .hasSize(MAX_ENTRY_COUNT)
        .startsWith(
            ownDecision, otherRead, createEntry(MAX_ENTRY_COUNT + 3, "alice", AuditKind.READ, ""));
    assertThat(table.addEntry(createEntry(3, "alice", AuditKind.READ, "")))
        .as("a removed entry that a peer sends again is a change")
        .isFalse();
  }

  @Test
  void aResultReplacesTheRequestInEitherOrder() {
    AuditEntry request = createEntry(1, "alice", AuditKind.DECISION, "");
    AuditEntry accepted = request.withResult(AuditResult.ACCEPTED);

    assertThat(table.addEntry(request)).isTrue();
    assertThat(table.addEntry(accepted)).isTrue();
    assertThat(table.addEntry(request)).isFalse();
    assertThat(table.listEntries()).containsExactly(accepted);
  }

  @Test
  void aDetailIsOneLineOfBoundedLength() {
    assertThat(createEntry(1, "alice", AuditKind.READ, "a\nb\033[2J" + "é".repeat(1000)).detail())
        .startsWith("a?b?[2Jé")
        .hasSize(AuditEntry.MAX_DETAIL_CHARACTERS);
  }

  private static AuditEntry createEntry(long id, String operator, AuditKind kind, String detail) {
    return new AuditEntry(
        id, id, "standby-0", operator, "admin", kind, "action", detail, AuditResult.REQUESTED);
  }
}

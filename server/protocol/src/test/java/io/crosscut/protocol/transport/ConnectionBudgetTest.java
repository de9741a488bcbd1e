package io.crosscut.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Address;
import org.junit.jupiter.api.Test;

class ConnectionBudgetTest {
  private final ConnectionBudget<String> budget = new ConnectionBudget<>(new Address("host", 1), 4);

  @Test
  void idleConnectionsReplaceOnlyEachOther() {
    budget.addConnection("peer");
    budget.markIdentified("peer");
    budget.addConnection("handshake");
    budget.markActive("handshake");
    budget.addConnection("idle-0");
    budget.addConnection("idle-1");

    for (int index = 0; index < 10; index++) {
      assertThat(budget.addConnection("idle-" + (index + 2))).contains("idle-" + index);
      assertThat(budget.isExceeded()).isTrue();
      budget.removeConnection("idle-" + index);
      assertThat(budget.isExceeded()).isFalse();
    }
  }

  @Test
  void stalledHandshakesDoNotExcludeANewConnection() {
    for (int index = 0; index < 4; index++) {
      budget.addConnection("stalled-" + index);
      budget.markActive("stalled-" + index);
    }

    assertThat(budget.addConnection("peer")).contains("stalled-0");
  }

  @Test
  void identifiedConnectionsAreNeverReplaced() {
    for (int index = 0; index < 4; index++) {
      budget.addConnection("peer-" + index);
      budget.markIdentified("peer-" + index);
    }

    assertThat(budget.addConnection("new")).contains("new");
  }
}

package io.crosscut.platform.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Address;
import java.io.IOException;
import java.net.ServerSocket;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PortReservationTest {
  @Test
  void openReservationsHandOutDistinctBindablePorts() throws IOException {
    Set<Address> addresses = new HashSet<>();
    try (PortReservation first = new PortReservation();
        PortReservation second = new PortReservation()) {
      for (int index = 0; index < 2000; index++) {
        addresses.add(first.allocateAddress());
        addresses.add(second.allocateAddress());
      }
      assertThat(addresses).hasSize(4000);
      Address address = first.allocateAddress();
      try (ServerSocket listener = new ServerSocket()) {
        listener.bind(address.toSocketAddress());
        assertThat(listener.getLocalPort()).isEqualTo(address.port());
      }
    }
  }

  @Test
  void portsStayBelowAnEphemeralRangeThatStartsAt16384() {
    assertThat(PortReservation.computePortLimit(16_384)).isEqualTo(16_384);
    assertThat(PortReservation.computePortLimit(1024)).isEqualTo(32_768);
  }
}

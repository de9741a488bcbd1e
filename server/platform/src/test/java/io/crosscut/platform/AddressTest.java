package io.crosscut.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class AddressTest {
  @ParameterizedTest
  @ValueSource(strings = {"host", "10.0.0.1", "[2001:db8::10]", "[fe80::1%eth7]", "::"})
  void parsesHostAndPort(String host) {
    assertThat(Address.parse(host + ":7400")).isEqualTo(new Address(host, 7400));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"2001:db8::10", "2001:db8::10:7400", "[2001:db8::10:7400", "[host]:1", "a:1:2"})
  void refusesAnAmbiguousOrMalformedIpv6Address(String text) {
    assertThatThrownBy(() -> Address.parse(text)).hasMessageContaining("[host]:port");
  }

  @Test
  void listenerSkipsAnAddressOfAnotherMachine() {
    InetAddress local = InetAddress.ofLiteral("127.0.0.1");
    List<InetAddress> addresses = List.of(InetAddress.ofLiteral("192.0.2.250"), local);

    assertThat(new Address("host", 1).selectLocalAddress(addresses).getAddress()).isEqualTo(local);
  }
}

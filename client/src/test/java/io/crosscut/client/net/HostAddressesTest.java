package io.crosscut.client.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.SynchronousQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HostAddressesTest {
  /** A lookup blocks until it gets its answer, which is empty for a failure. */
  private final SynchronousQueue<Optional<InetAddress>> answers = new SynchronousQueue<>();

  private final HostAddresses addresses = new HostAddresses(this::awaitAnswer);

  @Test
  void keepsTheLastAddressWhileLookupsHangOrFailAndThenFollowsAChange() throws Exception {
    InetAddress first = InetAddress.getByAddress(new byte[] {127, 0, 0, 1});
    InetAddress second = InetAddress.getByAddress(new byte[] {127, 0, 0, 2});
    var initial = addresses.resolveHost("server.test");
    answers.put(Optional.of(first));
    assertThat(initial.get()).containsExactly(first);

    for (Optional<InetAddress> answer :
        List.of(Optional.<InetAddress>empty(), Optional.of(second))) {
      do {
        assertThat(addresses.resolveHost("server.test").get()).containsExactly(first);
      } while (!answers.offer(answer, 10, MILLISECONDS));
    }

    while (!addresses.resolveHost("server.test").get().equals(List.of(second))) {
      Thread.sleep(10);
    }
  }

  @Test
  void failsForANameThatWasNeverResolved() throws Exception {
    var result = addresses.resolveHost("absent.test");
    answers.put(Optional.empty());

    assertThatThrownBy(result::get).hasCauseInstanceOf(UnknownHostException.class);
  }

  @Test
  void selectorKeepsAnAddressUntilItFailsAndThenTriesEachOther() throws Exception {
    InetAddress first = InetAddress.getByAddress(new byte[] {127, 0, 0, 1});
    InetAddress second = InetAddress.getByAddress(new byte[] {127, 0, 0, 2});
    InetAddress third = InetAddress.getByAddress(new byte[] {127, 0, 0, 3});
    AddressSelector selector = new AddressSelector("server.test");

    selector.recordFailure(selector.selectAddress(List.of(first, second, third)));
    selector.recordFailure(selector.selectAddress(List.of(second, first, third)));

    assertThat(selector.selectAddress(List.of(first, second, third))).isEqualTo(third);
    selector.recordFailure(first);
    assertThat(selector.selectAddress(List.of(second, first, third))).isEqualTo(third);
    selector.recordFailure(third);
    assertThat(selector.selectAddress(List.of(first, second, third))).isEqualTo(first);
  }

  private List<InetAddress> awaitAnswer(String host) throws UnknownHostException {
    try {
      return answers.take().map(List::of).orElseThrow(() -> new UnknownHostException(host));
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}

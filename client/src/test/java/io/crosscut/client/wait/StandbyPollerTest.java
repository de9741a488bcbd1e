package io.crosscut.client.wait;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.CausalToken;
import io.crosscut.client.HybridTimestamp;
import java.net.URI;
import java.net.http.HttpRequest;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

final class StandbyPollerTest {
  private final BlockingQueue<HttpRequest> requests = new LinkedBlockingQueue<>();

  /** Its standby answers no request, as for the tokens that a stale backup lacks. */
  private final StandbyPoller poller =
      new StandbyPoller(
          URI.create("https://standby.invalid:1"),
          request -> {
            requests.add(request);
            return new CompletableFuture<>();
          });

  @Test
  void pendingWaitsDoNotKeepOtherTokensFromBeingSent() throws InterruptedException {
    for (int epoch = 100; epoch < 164; epoch++) {
      pollEpoch(epoch);
      assertThat(requests.poll(20, SECONDS)).isNotNull();
    }

    String body;
    // No request starts between the two calls.
    synchronized (poller) {
      body = pollEpoch(1) + "\n" + pollEpoch(1_000);
    }

    HttpRequest request = requests.poll(20, SECONDS);
    assertThat(request).as("request beside 64 pending ones").isNotNull();
    assertThat(request.bodyPublisher().orElseThrow().contentLength()).isEqualTo(body.length());
  }

  private String pollEpoch(long epoch) {
    CausalToken token = new CausalToken(new UUID(1, 1), 1, new HybridTimestamp(epoch, 0, 0));
    assertThat(poller.pollToken(token, token.encode(), new CompletableFuture<>())).isNotDone();
    return token.encode();
  }
}

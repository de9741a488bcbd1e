package io.crosscut.client.wait;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.CausalToken;
import io.crosscut.client.HybridTimestamp;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class StandbyPollerTest {
  private final BlockingQueue<HttpRequest> requests = new LinkedBlockingQueue<>();
  private final Map<HttpRequest, CompletableFuture<?>> responses =
      Collections.synchronizedMap(new IdentityHashMap<>());

  /** Its standby answers no request, as for the tokens that a stale backup lacks. */
  private final StandbyPoller poller =
      new StandbyPoller(
          URI.create("https://standby.invalid:1"),
          request -> {
            CompletableFuture<HttpResponse<String>> response = new CompletableFuture<>();
            responses.put(request, response);
            requests.add(request);
            return response;
          });

  @Test
  void pendingWaitsDoNotKeepOtherTokensFromBeingSent() throws InterruptedException {
    useAllRequests();

    String body;
    // No request starts between the two calls.
    synchronized (poller) {
      body = pollEpoch(1) + "\n" + pollEpoch(1_000);
    }

    HttpRequest request = requests.poll(20, SECONDS);
    assertThat(request).as("request beside 64 pending ones").isNotNull();
    assertThat(request.bodyPublisher().orElseThrow().contentLength()).isEqualTo(body.length());
  }

  @Test
  void requestThatCannotStartFailsItsPollsAndFreesItsSlot() {
    StandbyPoller failingPoller =
        new StandbyPoller(
            URI.create("https://standby.invalid:1"),
            request -> {
              throw new OutOfMemoryError("injected by the test");
            });

    // More batches than there are slots for ordinary and overflow requests.
    for (int epoch = 0; epoch < 100; epoch++) {
      assertThat(
              failingPoller.pollToken(
                  new StandbyPoller.BatchKey(1, epoch), "token", new CompletableFuture<>()))
          .failsWithin(20, SECONDS)
          .withThrowableThat()
          .withCauseInstanceOf(OutOfMemoryError.class);
    }
  }

  @Test
  void laterWaitsOfLowerEpochsDoNotOvertakeAToken() throws InterruptedException {
    useAllRequests();
    CausalToken token = new CausalToken(new UUID(1, 1), 1, new HybridTimestamp(100_000, 0, 0));

    CompletableFuture<WaitResult> answer;
    synchronized (poller) {
      answer =
          poller.pollToken(
              new StandbyPoller.BatchKey(token), token.encode(), new CompletableFuture<>());
      // These exceed four requests.
      IntStream.range(0, 20_000).forEach(this::pollEpoch);
    }
    // Two threads can deliver consecutive requests in either order.
    for (int index = 0; index < 4; index++) {
      responses.get(requests.take()).cancel(false);
    }

    assertThat(answer.handle((result, failure) -> true))
        .as("one of the next requests has the token")
        .succeedsWithin(20, SECONDS);
  }

  private void useAllRequests() throws InterruptedException {
    for (int epoch = 100; epoch < 164; epoch++) {
      pollEpoch(epoch);
      assertThat(requests.poll(20, SECONDS)).isNotNull();
    }
  }

  private String pollEpoch(long epoch) {
    CausalToken token = new CausalToken(new UUID(1, 1), 1, new HybridTimestamp(epoch, 0, 0));
    assertThat(
            poller.pollToken(
                new StandbyPoller.BatchKey(token), token.encode(), new CompletableFuture<>()))
        .isNotDone();
    return token.encode();
  }
}

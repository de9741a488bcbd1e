package io.crosscut.client.wait;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.CausalContext;
import io.crosscut.client.CausalToken;
import io.crosscut.client.HybridTimestamp;
import io.crosscut.client.WriteProof;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import org.junit.jupiter.api.Test;

final class SavedCutClientTest {
  private static final UUID CLUSTER_ID = new UUID(1, 2);

  @Test
  void requestHasTheEpochOfAnUnverifiedImport() throws Exception {
    WriteProof proof = new WriteProof("db", 100, -1, 50, 48, -1, 1);
    CausalContext exporter = new CausalContext(CLUSTER_ID, 1);
    exporter.observeReply(new HybridTimestamp(proof.epoch(), 0, 0), proof);
    CausalContext importer = new CausalContext(CLUSTER_ID, 1);
    importer.createScope().importToken(exporter.exportToken());
    CompletableFuture<HttpRequest> firstRequest = new CompletableFuture<>();
    StandbyPoller poller =
        new StandbyPoller(
            URI.create("https://standby.invalid:1"),
            request -> {
              firstRequest.complete(request);
              return new CompletableFuture<>();
            });

    CompletableFuture<SavedCut> result =
        new SavedCutClient(CLUSTER_ID, List.of(poller))
            .awaitSavedAsync(importer.exportToken(), Duration.ofMinutes(2));
    CausalToken sentToken = CausalToken.parse(readBody(firstRequest.get(60, SECONDS)));
    result.cancel(false);

    assertThat(sentToken.findGreatestEpoch()).isEqualTo(proof.epoch());
    assertThat(new StandbyPoller.BatchKey(sentToken).epoch()).isEqualTo(proof.epoch());
    assertThat(sentToken.proofs()).containsExactly(proof);
    assertThat(sentToken.isComplete()).isTrue();
  }

  private static String readBody(HttpRequest request) throws Exception {
    CompletableFuture<String> body = new CompletableFuture<>();
    request
        .bodyPublisher()
        .orElseThrow()
        .subscribe(
            new Flow.Subscriber<ByteBuffer>() {
              private final StringBuilder text = new StringBuilder();

              @Override
              public void onSubscribe(Flow.Subscription subscription) {
                subscription.request(Long.MAX_VALUE);
              }

              @Override
              public void onNext(ByteBuffer buffer) {
                text.append(US_ASCII.decode(buffer));
              }

              @Override
              public void onError(Throwable failure) {
                body.completeExceptionally(failure);
              }

              @Override
              public void onComplete() {
                body.complete(text.toString());
              }
            });
    return body.get(60, SECONDS);
  }
}

package io.crosscut.example.payments;

import static java.net.HttpURLConnection.HTTP_CONFLICT;

import io.crosscut.client.CausalContext;
import io.crosscut.standinclient.DatabaseClient;
import io.crosscut.standinclient.Row;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.standinclient.StandinException;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/** Stores a payment's receipt, then its ledger rows, and then calls the payout service. */
final class CheckoutService implements PaymentService {
  private static final Duration PAYOUT_TIMEOUT = Duration.ofMinutes(2);

  private final HttpClient http = HttpClient.newHttpClient();
  private final URI payoutUri;

  CheckoutService(URI payoutUri) {
    this.payoutUri = payoutUri;
  }

  @Override
  public Response processPayment(Payment payment, StandinClient services)
      throws IOException, InterruptedException {
    // Waiting for the acknowledgement is what orders the receipt before the rows in every cut.
    services.getObjectStore().put(payment.formatReceiptKey(), payment.toJson()).join();
    if (!insertLedgerRows(payment, services.getDatabase()).equals(payment)) {
      return new Response(HTTP_CONFLICT, "id " + payment.id() + " belongs to a different payment");
    }
    return requestPayout(payment, services.getCausalContext());
  }

  /**
   * Returns the payment that the ledger has under this id, which may be from an earlier request.
   */
  private static Payment insertLedgerRows(Payment payment, DatabaseClient database) {
    List<Row> rows =
        Stream.of("debit/" + payment.id(), "credit/" + payment.id())
            .map(key -> new Row(database.getShard(key), key, payment.toJson()))
            .toList();
    try {
      database.insertAtomically(rows).join();
      return payment;
    } catch (CompletionException e) {
      if (e.getCause() instanceof StandinException cause
          && cause.getCode() == StandinException.Code.CONFLICT) {
        return database.get(rows.get(0).key()).join().map(Payment::parseJson).orElseThrow(() -> e);
      }
      throw e;
    }
  }

  /** The client side of an HTTP hop: exports the causal token, and imports the one in the reply. */
  private Response requestPayout(Payment payment, CausalContext context)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(payoutUri)
            .header(PaymentEndpoint.TOKEN_HEADER, context.exportToken())
            .timeout(PAYOUT_TIMEOUT)
            .POST(HttpRequest.BodyPublishers.ofByteArray(payment.toJson()))
            .build();
    HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
    response.headers().firstValue(PaymentEndpoint.TOKEN_HEADER).ifPresent(context::importToken);
    return new Response(response.statusCode(), response.body().strip());
  }
}

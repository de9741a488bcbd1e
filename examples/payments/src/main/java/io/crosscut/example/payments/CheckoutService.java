package io.crosscut.example.payments;

import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_GONE;

import io.crosscut.client.CausalContext;
import io.crosscut.client.InvalidTokenException;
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
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletionException;

/** Stores a payment's receipt, then its ledger rows, and then calls the payout service. */
final class CheckoutService implements PaymentService {
  private static final Duration PAYOUT_TIMEOUT = Duration.ofMinutes(2);
  private static final List<String> ROW_PREFIXES = List.of("debit/", "credit/");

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
    List<Payment> ledgerRows = insertLedgerRows(payment, services.getDatabase());
    if (!ledgerRows.stream().allMatch(payment::equals)) {
      return new Response(HTTP_CONFLICT, "id " + payment.id() + " belongs to a different payment");
    }
    if (ledgerRows.size() < ROW_PREFIXES.size()) {
      return new Response(
          HTTP_GONE, "this request paid nothing out: a ledger row of " + payment.id() + " is lost");
    }
    return requestPayout(payment, services.getCausalContext());
  }

  /** Returns the rows that the ledger has under this id, which may be from an earlier request. */
  private static List<Payment> insertLedgerRows(Payment payment, DatabaseClient database) {
    List<Row> rows =
        ROW_PREFIXES.stream()
            .map(prefix -> prefix + payment.id())
            .map(key -> new Row(database.getShard(key), key, payment.toJson()))
            .toList();
    try {
      database.insertAtomically(rows).join();
      return Collections.nCopies(rows.size(), payment);
    } catch (CompletionException e) {
      // Without any row, the conflict is with a transfer in progress. Once one row can be read, all
      // can, so a row that the second read lacks is lost.
      if (e.getCause() instanceof StandinException cause
          && cause.getCode() == StandinException.Code.CONFLICT
          && !readRows(rows, database).isEmpty()) {
        return readRows(rows, database);
      }
      throw e;
    }
  }

  /** Reads every row, because the token names only the rows that this scope has written or read. */
  private static List<Payment> readRows(List<Row> rows, DatabaseClient database) {
    return rows.stream()
        .flatMap(row -> database.get(row.key()).join().stream())
        .map(Payment::parseJson)
        .toList();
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
    try {
      response.headers().firstValue(PaymentEndpoint.TOKEN_HEADER).ifPresent(context::importToken);
    } catch (InvalidTokenException e) {
      // After a failover, the payout service sends its 410 with a token of the new timeline.
      if (response.statusCode() != HTTP_GONE) {
        throw new IOException(
            "the payout service uses another crosscut.toml: " + response.body().strip(), e);
      }
    }
    return new Response(response.statusCode(), response.body().strip());
  }
}

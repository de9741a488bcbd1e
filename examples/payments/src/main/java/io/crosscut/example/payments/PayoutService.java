package io.crosscut.example.payments;

import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_GONE;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import io.crosscut.client.wait.NotSavedException;
import io.crosscut.client.wait.SavedCut;
import io.crosscut.client.wait.SavedCutClient;
import io.crosscut.standinclient.StandinClient;
import java.io.IOException;
import java.time.Duration;

/**
 * Publishes the settlement message, and pays out once the whole payment is in the standby region.
 */
final class PayoutService implements PaymentService {
  private static final Duration SAVE_TIMEOUT = Duration.ofSeconds(30);

  private final SavedCutClient backup;
  private final SimulatedBank bank;

  PayoutService(SavedCutClient backup, SimulatedBank bank) {
    this.backup = backup;
    this.bank = bank;
  }

  @Override
  public boolean requiresToken() {
    return true;
  }

  @Override
  public Response processPayment(Payment payment, StandinClient services)
      throws IOException, InterruptedException {
    // A retry publishes again, so consumers deduplicate by the payment's id.
    services.getQueue().publish("settlement", payment.merchant(), payment.toJson()).join();
    try {
      // The token names the message and, through the imported token, the receipt and the rows.
      SavedCut cut = backup.awaitSaved(services.getCausalContext().exportToken(), SAVE_TIMEOUT);
      if (cut.flagged()) {
        // Only a standby of an earlier release confirms writes that can depend on a lost one.
        return new Response(
            HTTP_GONE,
            "this request paid nothing out: cut "
                + cut.epoch()
                + " is flagged; reconcile the payment, and repeat it after 'crosscut acknowledge'");
      }
      if (!bank.transferMoney(payment)) {
        // The ledger has lost the rows of the earlier payment, so checkout saw no conflict.
        return new Response(
            HTTP_CONFLICT,
            "this request paid nothing out: the bank has a different payment with id "
                + payment.id()
                + "; reconcile the ledger");
      }
      return new Response(HTTP_OK, payment.id() + " is paid out, and saved in cut " + cut.epoch());
    } catch (NotSavedException e) {
      boolean isRetryable = e.getReason() == NotSavedException.Reason.TIMEOUT;
      return new Response(
          isRetryable ? HTTP_UNAVAILABLE : HTTP_GONE,
          "this request paid nothing out: " + e.getMessage());
    }
  }
}

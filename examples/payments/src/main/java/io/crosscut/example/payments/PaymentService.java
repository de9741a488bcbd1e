package io.crosscut.example.payments;

import io.crosscut.standinclient.StandinClient;
import java.io.IOException;

/** One step of a payment. Repeating a step is safe. */
interface PaymentService {
  /** Makes all its calls through {@code services}, whose token then names this payment's writes. */
  Response processPayment(Payment payment, StandinClient services)
      throws IOException, InterruptedException;

  /** Returns whether the step depends on writes of its caller, which only a token can name. */
  default boolean requiresToken() {
    return false;
  }
}

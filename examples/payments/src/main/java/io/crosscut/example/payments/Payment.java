package io.crosscut.example.payments;

import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** A payment to a merchant. The caller chooses {@code id}, and repeats it in a retry. */
record Payment(String id, String merchant, long amountCents) {
  private static final Pattern NAME = Pattern.compile("[\\w-]{1,64}");
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  Payment {
    if (!Stream.of(id, merchant).allMatch(name -> name != null && NAME.matcher(name).matches())) {
      throw new IllegalArgumentException(
          "id and merchant need 1 to 64 letters, digits, '-' or '_'");
    }
    if (amountCents < 1) {
      throw new IllegalArgumentException("amount_cents is " + amountCents + "; use 1 or more");
    }
  }

  static Payment parseJson(byte[] json) {
    Payment payment = JSON.readValue(json, Payment.class);
    if (payment == null) {
      throw new IllegalArgumentException("the payment is null; send a JSON object");
    }
    return payment;
  }

  byte[] toJson() {
    return JSON.writeValueAsBytes(this);
  }

  /**
   * The key includes every field, so a different payment with this id cannot replace the receipt.
   */
  String formatReceiptKey() {
    return "receipt/" + id + "/" + merchant + "/" + amountCents;
  }
}

package io.crosscut.bench.workload;

import static com.fasterxml.jackson.annotation.JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a chain's {@code steps}.
 *
 * @param after the steps to wait for; null means the previous step, and an empty list none
 * @param waitMs empty, one delay, or {@code [min, max]}
 */
public record StepSpec(
    @Nullable String id,
    Operation op,
    @Nullable Integer count,
    @Nullable String key,
    @Nullable String data,
    @Nullable String topic,
    @JsonFormat(with = ACCEPT_SINGLE_VALUE_AS_ARRAY) List<String> refs,
    @JsonFormat(with = ACCEPT_SINGLE_VALUE_AS_ARRAY) @JsonSetter(nulls = Nulls.SET)
        @Nullable List<String> after,
    @Nullable Boolean handoff,
    @Nullable Double probability,
    @JsonFormat(with = ACCEPT_SINGLE_VALUE_AS_ARRAY) List<Double> waitMs,
    @Nullable Integer every,
    @Nullable Double uploadBytesS,
    @Nullable Double abandonAfterFraction) {

  /** The forms of {@code key}. */
  public enum KeyForm {
    NEW,
    KEY_SPACE,
    SAME,
    OF,
    REF_OF,
    EACH_SHARD
  }

  /**
   * The parsed {@code key}.
   *
   * @param name the key space or step that the form refers to, or empty
   */
  public record KeySelector(KeyForm form, String name) {}

  /** Returns {@code count}; the default is 2 for a transfer and 1 otherwise. */
  public int getCount() {
    return requireNonNullElse(count, op == Operation.DB_TRANSFER ? 2 : 1);
  }

  public boolean isHandoff() {
    return requireNonNullElse(handoff, false);
  }

  public double getProbability() {
    return requireNonNullElse(probability, 1.0);
  }

  public int getEvery() {
    return requireNonNullElse(every, 1);
  }

  public KeySelector parseKey() {
    String text = requireNonNullElse(key, "new");
    String name = text.substring(text.indexOf(':') + 1);
    return switch (text.substring(0, text.indexOf(':') + 1)) {
      case "same:" -> new KeySelector(KeyForm.SAME, name);
      case "of:" -> new KeySelector(KeyForm.OF, name);
      case "ref_of:" -> new KeySelector(KeyForm.REF_OF, name);
      default ->
          switch (text) {
            case "new" -> new KeySelector(KeyForm.NEW, "");
            case "each_shard" -> new KeySelector(KeyForm.EACH_SHARD, "");
            default -> new KeySelector(KeyForm.KEY_SPACE, text);
          };
    };
  }
}

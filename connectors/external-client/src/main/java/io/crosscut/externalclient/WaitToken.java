package io.crosscut.externalclient;

import java.util.Locale;
import java.util.Optional;

/**
 * The argument of a wait for a saved cut. A service that has lost writes uses their positions
 * again, so the period tells a token from before a loss from one after it.
 *
 * @param period empty for the text of a plain token
 */
public record WaitToken(DependencyToken token, Optional<Period> period) {
  /** The wall-clock times between which the context has observed all of a token's dependencies. */
  public record Period(long startMs, long endMs) {}

  /** Reads the result of {@link #encodeText}, or throws {@link InvalidDependencyTokenException}. */
  public static WaitToken decodeText(String text) {
    String[] parts = text.strip().split("\\.", 3);
    if (parts.length == 1) {
      return new WaitToken(DependencyToken.decodeExportedText(text), Optional.empty());
    }
    if (parts.length < 3 || !parts[1].matches("[0-9]{13}") || !parts[2].matches("[0-9]{13}")) {
      throw new InvalidDependencyTokenException("it lacks two times of 13 digits; it was cut off");
    }
    return new WaitToken(
        DependencyToken.decodeText(parts[0]),
        Optional.of(new Period(Long.parseLong(parts[1]), Long.parseLong(parts[2]))));
  }

  public String encodeText() {
    return token.encodeText()
        + period
            .map(times -> String.format(Locale.ROOT, ".%013d.%013d", times.startMs, times.endMs))
            .orElse("");
  }
}

package io.crosscut.externalclient;

import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.List;

/**
 * An immutable set of dependencies (rule 24). docs/reference/dependency-token.md specifies its
 * encoding.
 *
 * @param dependencies in canonical order, with only the highest position of each stream and history
 * @param isComplete false if a dependency is absent, which makes a write with this token untracked
 * @param carriedDependencies those that {@code dependencies} cover if all of these are backed up.
 *     Only the token of {@link DependencyContext#getToken} has any
 */
public record DependencyToken(
    List<ExternalDependency> dependencies,
    boolean isComplete,
    List<ExternalDependency> carriedDependencies) {
  /** The token of a write that depends on nothing. Such a write is tracked. */
  public static final DependencyToken EMPTY = new DependencyToken(List.of(), true);

  /** The longest encoding that {@link #decodeBytes} accepts. */
  public static final int MAX_ENCODED_BYTES = 1 << 20;

  /** Sorts {@code dependencies}, and removes those that another one implies. */
  public DependencyToken {
    dependencies = DependencyAccumulator.sortDependencies(dependencies);
    if (!carriedDependencies.isEmpty()) {
      DependencyAccumulator uncarried = new DependencyAccumulator();
      dependencies.forEach(uncarried::addDependency);
      carriedDependencies =
          carriedDependencies.stream().filter(each -> !uncarried.impliesDependency(each)).toList();
    }
    carriedDependencies = DependencyAccumulator.sortDependencies(carriedDependencies);
  }

  public DependencyToken(List<ExternalDependency> dependencies, boolean isComplete) {
    this(dependencies, isComplete, List.of());
  }

  /** Returns the complete token with {@code dependencies}. */
  public static DependencyToken createToken(Collection<? extends ExternalDependency> dependencies) {
    return new DependencyToken(new ArrayList<>(dependencies), true);
  }

  /**
   * Reads the result of {@link #encodeBytes}, or throws {@link InvalidDependencyTokenException}.
   * Carried dependencies become ordinary ones.
   */
  public static DependencyToken decodeBytes(byte[] bytes) {
    return TokenCodec.decodeToken(bytes, /* separatesCarried= */ false);
  }

  /**
   * Reads the result of {@link #encodeText}, or throws {@link InvalidDependencyTokenException}.
   * Ignores surrounding white space. Carried dependencies become ordinary ones.
   */
  public static DependencyToken decodeText(String text) {
    return decodeBytes(decodeBase64(text));
  }

  /** Acts like {@link #decodeText}, but keeps the carried dependencies separate. */
  static DependencyToken decodeExportedText(String text) {
    return TokenCodec.decodeToken(decodeBase64(text), /* separatesCarried= */ true);
  }

  private static byte[] decodeBase64(String text) {
    if (text.length() > 2 * MAX_ENCODED_BYTES) {
      throw new InvalidDependencyTokenException("it has " + text.length() + " characters");
    }
    try {
      return Base64.getUrlDecoder().decode(text.strip());
    } catch (IllegalArgumentException e) {
      throw new InvalidDependencyTokenException("it is not base64url (" + e.getMessage() + ")");
    }
  }

  public byte[] encodeBytes() {
    return TokenCodec.encodeToken(this);
  }

  /** Returns the encoding in base64url without padding, which is safe in headers and URLs. */
  public String encodeText() {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(encodeBytes());
  }
}

package io.crosscut.protocol.config;

/** A validator's refusal of one key. {@link TomlFiles} adds the file and the line. */
public final class InvalidKeyException extends RuntimeException {
  private final String key;

  /**
   * Creates an error whose message is {@code key} followed by {@code problem}.
   *
   * @param key a path such as {@code standby[2].address}
   * @param problem the cause and the remedy
   */
  public InvalidKeyException(String key, String problem) {
    super(key + " " + problem);
    this.key = key;
  }

  String getKey() {
    return key;
  }
}

package io.crosscut.platform;

/** A validator's refusal of one key. The file's reader adds the file name and the line number. */
public final class InvalidKeyException extends UsageException {
  private final String key;
  private final String problem;

  /**
   * Creates an error whose message is {@code key} followed by {@code problem}.
   *
   * @param key a path such as {@code standby[2].address}
   * @param problem the cause and the remedy
   */
  public InvalidKeyException(String key, String problem) {
    super(key + " " + problem);
    this.key = key;
    this.problem = problem;
  }

  public String getKey() {
    return key;
  }

  /** Returns this error for a key inside {@code table}, such as {@code standin[1]}. */
  public InvalidKeyException prependTable(String table) {
    return new InvalidKeyException(table + "." + key, problem);
  }
}

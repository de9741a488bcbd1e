package io.crosscut.standinclient.wire;

import java.util.List;

/**
 * The request types. The ordinal is the wire code, so add new constants at the end. A write's reply
 * is its position and one result value; the other replies are given here as "arguments: reply".
 */
public enum Operation {
  /** List of (key, has value, value). */
  WRITE_ROWS(Kind.WRITE),
  /** Key, optional timeout in ms for a lock: is found, value. */
  GET_ROW(Kind.READ),
  /**
   * Start key, max count, optional timeout in ms for locks: list of (key, value), has next, next
   * key.
   */
  SCAN_ROWS(Kind.READ),
  /**
   * Transaction id, decision shard, list of (key, value), and optionally the ms for which the
   * server leaves the prepare to a connected driver.
   */
  PREPARE(Kind.WRITE),
  /** Transaction id, requests commit, list of other shards. The result is 1 if it is committed. */
  DECIDE(Kind.WRITE),
  /**
   * Transaction id, is committed, has lock timestamp, lock timestamp. That follows every prepare
   * and precedes the decision. Only the driver knows it, and release 2.0.0 omits both fields.
   */
  RESOLVE(Kind.WRITE),
  /** Transaction id. */
  DELETE_DECISION(Kind.WRITE),
  /** Key, value. The result is the offset. */
  PUBLISH(Kind.WRITE),
  /** Offset, max count, timeout in ms: list of (offset, key, value), start offset, end offset. */
  CONSUME(Kind.READ),
  /** Group, offset. */
  COMMIT_OFFSET(Kind.WRITE),
  /** Group: is found, offset. */
  FETCH_OFFSET(Kind.READ),
  /** Key, content. */
  PUT_OBJECT(Kind.WRITE),
  /** Key. */
  DELETE_OBJECT(Kind.WRITE),
  /** Key: is found, is blob, then content or (blob id, size, SHA-256). */
  GET_OBJECT(Kind.READ),
  /** Start key, max count: list of (key, size, SHA-256), has next, next key. */
  LIST_OBJECTS(Kind.READ),
  /** Blob id, offset, length: bytes. */
  READ_BLOB(Kind.READ),
  /** No arguments: blob id. */
  BEGIN_UPLOAD(Kind.UPLOAD),
  /** Blob id, bytes: nothing. */
  WRITE_CHUNK(Kind.UPLOAD),
  /** Blob id: nothing. Makes the blob durable. */
  FINISH_UPLOAD(Kind.UPLOAD),
  /** Key, blob id. */
  COMMIT_UPLOAD(Kind.WRITE),
  /**
   * The hashed stream count of the stream's group: nothing. Precedes a client's first request. See
   * also {@link ProofFrame#CHECK_STREAM}.
   */
  OPEN_STREAM(Kind.CONTROL),
  /** List of timestamps: an {@link ImportVerdict}. It names no stream. */
  VERIFY_IMPORTS(Kind.CONTROL),
  /**
   * Transaction id. The shard then refuses a commit from the driver, whose decision may be lost,
   * and takes the outcome only from the decision shard. The result is 1 if the shard has a decision
   * to commit, 2 if it has the prepare, and otherwise 0.
   */
  FENCE_PREPARE(Kind.WRITE);

  /** How a server schedules an operation. */
  public enum Kind {
    /** Logged, deduplicated and executed in the order of its connection. */
    WRITE,
    /** Executed concurrently with other requests. */
    READ,
    /** Executed in order on an upload that ends with its connection. */
    UPLOAD,
    /** Answered at once, without the service. */
    CONTROL
  }

  private static final List<Operation> ALL = List.of(values());

  private final Kind kind;

  Operation(Kind kind) {
    this.kind = kind;
  }

  public Kind getKind() {
    return kind;
  }

  /**
   * Returns whether a write must not be applied after a later write of its session. The others are
   * steps of a transfer or an upload, which are correct at any later time.
   */
  public boolean keepsCallOrder() {
    return this != PREPARE
        && this != DECIDE
        && this != RESOLVE
        && this != DELETE_DECISION
        && this != FENCE_PREPARE
        && this != COMMIT_UPLOAD;
  }

  @SuppressWarnings("EnumOrdinal") // The ordinal is the documented wire code.
  int getCode() {
    return ordinal();
  }

  static Operation fromCode(int code) {
    Limits.checkRange("operation code", code, 0, ALL.size() - 1);
    return ALL.get(code);
  }
}

package io.crosscut.bench.workload;

import com.fasterxml.jackson.annotation.JsonValue;

/** The {@code op} of a step. */
public enum Operation {
  DB_PUT("db.put"),
  DB_GET("db.get"),
  DB_DELETE("db.delete"),
  DB_TRANSFER("db.transfer"),
  OBJECT_PUT("object.put"),
  OBJECT_GET("object.get"),
  OBJECT_DELETE("object.delete"),
  QUEUE_PUBLISH("queue.publish"),
  QUEUE_COMMIT_OFFSET("queue.commit_offset");

  private final String text;

  Operation(String text) {
    this.text = text;
  }

  public boolean isRead() {
    return this == DB_GET || this == OBJECT_GET;
  }

  public boolean isDelete() {
    return this == DB_DELETE || this == OBJECT_DELETE;
  }

  public boolean isOnObjects() {
    return this == OBJECT_PUT || this == OBJECT_GET || this == OBJECT_DELETE;
  }

  public boolean isOnQueue() {
    return this == QUEUE_PUBLISH || this == QUEUE_COMMIT_OFFSET;
  }

  public boolean hasPayload() {
    return this == DB_PUT || this == DB_TRANSFER || this == OBJECT_PUT || this == QUEUE_PUBLISH;
  }

  @JsonValue
  @Override
  public String toString() {
    return text;
  }
}

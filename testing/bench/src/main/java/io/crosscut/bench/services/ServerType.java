package io.crosscut.bench.services;

import java.util.Locale;

/** The value of {@code --services}. */
public enum ServerType {
  STANDIN,
  /** Unmodified PostgreSQL, Kafka and S3 servers. */
  REAL;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}

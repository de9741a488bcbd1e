package io.crosscut.platform;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The kinds of process. An operator is a command such as {@code status} or {@code restore}. */
public enum Role {
  COORDINATOR,
  AGENT,
  STANDBY,
  STANDIN,
  LINK,
  OPERATOR;

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}

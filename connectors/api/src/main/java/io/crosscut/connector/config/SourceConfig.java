package io.crosscut.connector.config;

import io.crosscut.connector.source.SourceTopology;
import java.util.List;

/**
 * One table of a connector in {@code crosscut.toml}. Implement it with a record: each component is
 * a snake_case key, which is required unless it is {@code Nullable}, a list or a map. A relative
 * {@code Path} starts at the file's directory.
 */
public interface SourceConfig {
  /** Returns the name that the {@code source} key of an {@code [[agent]]} refers to. */
  String name();

  /** Returns one of {@link io.crosscut.connector.Connector#listServices}. */
  String service();

  /** Returns cluster-wide unique names. An edit of the table may only append to them. */
  List<String> streams();

  /** Returns the host on which the source's agent runs. */
  String getHost();

  /** Returns a text that tells this service from another one on the same host (rule 18). */
  String describeLocation();

  /**
   * Throws {@link io.crosscut.platform.InvalidKeyException}, with a key of this table, if a value
   * is invalid.
   */
  default void validateKeys() {}

  default SourceTopology toSourceTopology() {
    return new SourceTopology(name(), service(), streams());
  }
}

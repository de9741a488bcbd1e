package io.crosscut.connector.external;

import io.crosscut.connector.source.Marker;
import io.crosscut.externalclient.ExternalDependency;
import java.io.IOException;
import java.util.OptionalLong;

/**
 * A {@link io.crosscut.connector.Connector} whose markers show which dependencies their cuts have,
 * so that applications can wait for a dependency token (rule 19).
 */
public interface WaitSupport {
  /** What one source's part of a cut has of a dependency. */
  enum Presence {
    PRESENT,
    /** The cut lacks it, but would have it if it had existed when the marker was proposed. */
    ABSENT,
    /** The cut lacks it, and a later one can have it even if it existed at that time. */
    DELAYED,
    /** The service has lost it, so no cut will have it. */
    LOST,
    /** The service has deleted it since, perhaps before the backup had read it. */
    EXPIRED,
    /** The cut has its position, but a crash may have lost a write that it stands for. */
    UNVERIFIABLE,
    /** No marker shows whether its cut has it. */
    UNKNOWN,
    /** It is on no stream of this source. */
    FOREIGN
  }

  /** The content of one marker. */
  @FunctionalInterface
  interface MarkerContent {
    /** Accepts any dependency, also a false one. */
    Presence findDependency(ExternalDependency dependency);

    /**
     * Returns whether {@code dependency} names a run of one of this source's servers. Other sources
     * with the same stream id are then not asked for it.
     */
    default boolean claimsDependency(ExternalDependency dependency) {
      return false;
    }

    /**
     * Returns a Unix time before which the service may have lost a write at this position, without
     * any evidence, and used the position again; empty if it cannot have.
     */
    default OptionalLong findPossibleLossMs(ExternalDependency dependency) {
      return OptionalLong.empty();
    }
  }

  /** Contacts no service, and needs no driver, because standbys call it. */
  MarkerContent decodeContent(Marker marker) throws IOException;
}

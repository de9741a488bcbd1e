package io.crosscut.connector.source;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link Source} that keeps the evidence of the writes that a failover or a rollback loses. */
public interface LossEvidence {
  /**
   * Asks the service to keep what follows the newest announced cut, so that the writes which a
   * failover strands can be listed. Unlike with {@link Source#retainFrom}, the backup does not
   * depend on it.
   *
   * @param savedMarker the marker of that cut; null to keep all that is still there
   */
  void retainUnsavedFrom(@Nullable Marker savedMarker) throws IOException;

  /**
   * Tells the source that it was intact at the saved cut {@code epoch}. Its later proofs may name
   * that cut as their {@link Proof#savedEpoch}, so that their alerts concern fewer cuts. The next
   * marker should make it durable, because older cuts can then expire.
   */
  default void raiseClosedEpoch(long epoch) throws IOException {}

  /**
   * Lists the losses that the service has learned of from its clients. An element stays unchanged,
   * also after a restart, until a client proves a further lost write.
   */
  List<LostWrites> listLostWrites() throws IOException;
}

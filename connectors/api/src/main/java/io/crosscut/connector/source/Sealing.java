package io.crosscut.connector.source;

import java.io.IOException;

/** A {@link Source} that can refuse writes, which a planned switchover requires. */
public interface Sealing {
  /** Makes the service refuse or accept writes. The setting survives restarts and reboots. */
  void setSealed(boolean sealed) throws IOException;

  /**
   * Returns true only if the service is sealed, and no write after {@code marker} was or will be
   * acknowledged while it stays sealed.
   */
  boolean isSealedAt(Marker marker) throws IOException;
}

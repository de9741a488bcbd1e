package io.crosscut.standby.store;

import io.crosscut.platform.storage.ContinuityRecord;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import java.util.UUID;

/**
 * The keys of a standby's two {@link ContinuityRecord}s. They have its address, because a node of a
 * separate backup on the same host can have the same cluster id and name.
 */
public final class ContinuityKeys {
  private ContinuityKeys() {}

  public static String getStoreKey(UUID clusterId, StandbyConfig standby) {
    return clusterId + "/" + standby.name() + "/" + standby.address();
  }

  public static String getCatalogKey(UUID clusterId, StandbyConfig standby) {
    return getStoreKey(clusterId, standby) + "/catalog";
  }
}

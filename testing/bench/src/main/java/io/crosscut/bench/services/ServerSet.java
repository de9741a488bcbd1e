package io.crosscut.bench.services;

import io.crosscut.servers.ServerGroup;
import io.crosscut.standin.ServiceType;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** The unmodified servers of one source, each on an emulated host of its own. */
public record ServerSet(String source, ServiceType type, ServerGroup group, LeaderFinder leaders) {
  /** Asks the servers which of them takes the writes of each stream. */
  @FunctionalInterface
  public interface LeaderFinder {
    /** Returns the server's index by stream name, without the streams that have no leader now. */
    Map<String, Integer> findLeaders(List<String> streams) throws IOException;
  }

  /** Returns the host of the server and the agent of {@code source} that have {@code index}. */
  public static String formatHost(String source, int index) {
    return source + "-" + index;
  }
}

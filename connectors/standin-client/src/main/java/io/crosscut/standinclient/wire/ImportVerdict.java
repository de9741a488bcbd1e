package io.crosscut.standinclient.wire;

import io.crosscut.client.HybridTimestamp;
import java.util.List;

/**
 * The reply to {@link Operation#VERIFY_IMPORTS}.
 *
 * @param timestamp authentic, and at least the server's clock
 * @param coversImports {@code timestamp} has at least the epoch of each authentic import. False if
 *     the server has no enforced key, and has not reached one of their epochs
 * @param clusterSources the names of all sources of the cluster
 */
public record ImportVerdict(
    HybridTimestamp timestamp, boolean coversImports, List<String> clusterSources) {
  public FrameWriter writeTo(FrameWriter reply) {
    return reply
        .writeTimestamp(timestamp)
        .writeBoolean(coversImports)
        .writeList(clusterSources, reply::writeKey);
  }

  public static ImportVerdict readFrom(FrameReader fields) {
    return new ImportVerdict(
        fields.readTimestamp(), fields.readBoolean(), fields.readList(fields::readKey));
  }
}

package io.crosscut.s3;

import io.crosscut.connector.external.WaitSupport.Presence;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.platform.codec.ByteReader;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3.log.MarkerNode;
import io.crosscut.s3.log.MarkerNode.Link;
import io.crosscut.s3.log.MarkerNode.Progress;
import io.crosscut.s3client.BucketNames;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The position of a bucket's only stream. {@code node} determines its records. The other components
 * repeat that node's {@link Progress} and the bucket's ids, for readers that cannot reach
 * production.
 *
 * @param node has a negative offset in a tail
 * @param objectStreamId like {@code journalStreamId}, 0 in a position of the first release
 * @param newestVersion shows an old disk of the bucket even if the marker topic has lost the node
 */
public record S3Position(
    Link node,
    long journalOffset,
    long listedSecond,
    long allItemsEpoch,
    long objectStreamId,
    long journalStreamId,
    @Nullable ObjectVersion newestVersion) {
  private static final byte FORMAT_VERSION = 1;

  /** The length of a position from before the stream ids and the newest version were appended. */
  private static final int SHORT_BYTES = 1 + 5 * Long.BYTES;

  private static final int FIXED_BYTES = 1 + 7 * Long.BYTES;

  static S3Position createPosition(BucketNames names, Link node, Progress progress) {
    return new S3Position(
        node,
        progress.journalOffset(),
        progress.listing().listedSecond(),
        progress.listing().allItemsEpoch(),
        names.objectStreamId(),
        names.journalStreamId(),
        progress.newestVersion());
  }

  static S3Position createTail(long journalOffset) {
    return new S3Position(new Link(-1, 0), journalOffset, 0, 0, 0, 0, null);
  }

  public static S3Position fromMarker(Marker marker) {
    return decodePosition(marker.positions().getFirst());
  }

  static S3Position decodePosition(Position position) {
    ByteBuffer input = ByteBuffer.wrap(position.bytes());
    boolean isShort = input.remaining() == SHORT_BYTES;
    if ((!isShort && input.remaining() < FIXED_BYTES) || input.get() != FORMAT_VERSION) {
      throw new IllegalArgumentException(position + " is not an S3 position of this release");
    }
    return new S3Position(
        new Link(input.getLong(), input.getLong()),
        input.getLong(),
        input.getLong(),
        input.getLong(),
        isShort ? 0 : input.getLong(),
        isShort ? 0 : input.getLong(),
        isShort ? null : decodeNewestVersion(position));
  }

  private static @Nullable ObjectVersion decodeNewestVersion(Position position) {
    byte[] bytes = position.bytes();
    try {
      return bytes.length == FIXED_BYTES
          ? null
          : MarkerNode.decodeVersion(
              new ByteReader(bytes, FIXED_BYTES, bytes.length - FIXED_BYTES));
    } catch (CorruptDataException e) {
      throw new IllegalArgumentException(position + " is not an S3 position of this release", e);
    }
  }

  Marker toMarker(long epoch) {
    ByteWriter output =
        new ByteWriter()
            .writeByte(FORMAT_VERSION)
            .writeLong(node.offset())
            .writeLong(node.hash())
            .writeLong(journalOffset)
            .writeLong(listedSecond)
            .writeLong(allItemsEpoch)
            .writeLong(objectStreamId)
            .writeLong(journalStreamId);
    if (newestVersion != null) {
      MarkerNode.encodeVersion(newestVersion, output);
    }
    return new Marker(
        epoch, List.of(new Position(Arrays.copyOf(output.getArray(), output.getSize()))));
  }

  boolean isTail() {
    return node.offset() < 0;
  }

  /**
   * A position names no versions. That a version is older than {@code listedSecond} proves nothing,
   * because it can be false or lost.
   */
  Presence findDependency(ExternalDependency dependency) {
    if (dependency.streamId() == objectStreamId) {
      return dependency instanceof ItemDependency ? Presence.UNKNOWN : Presence.ABSENT;
    }
    if (dependency.streamId() != journalStreamId) {
      return Presence.FOREIGN;
    }
    return dependency instanceof PositionDependency position && position.position() <= journalOffset
        ? Presence.PRESENT
        : Presence.ABSENT;
  }
}

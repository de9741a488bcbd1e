package io.crosscut.s3;

import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.s3.log.MarkerNode.Link;
import io.crosscut.s3.log.MarkerNode.Progress;
import io.crosscut.s3client.BucketNames;
import io.crosscut.s3client.VersionReference;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The position of a bucket's only stream. {@code node} determines its records. The other components
 * repeat that node's {@link Progress}, for readers that cannot reach production.
 *
 * @param node has a negative offset in a tail
 */
public record S3Position(Link node, long journalOffset, long listedSecond, long allItemsEpoch) {
  private static final byte FORMAT_VERSION = 1;
  private static final int BYTES = 1 + 5 * Long.BYTES;

  static S3Position createPosition(Link node, Progress progress) {
    return new S3Position(
        node,
        progress.journalOffset(),
        progress.listing().listedSecond(),
        progress.listing().allItemsEpoch());
  }

  static S3Position createTail(long journalOffset) {
    return new S3Position(new Link(-1, 0), journalOffset, 0, 0);
  }

  public static S3Position fromMarker(Marker marker) {
    return decodePosition(marker.positions().getFirst());
  }

  static S3Position decodePosition(Position position) {
    ByteBuffer input = ByteBuffer.wrap(position.bytes());
    if (input.remaining() != BYTES || input.get() != FORMAT_VERSION) {
      throw new IllegalArgumentException(position + " is not an S3 position of this release");
    }
    return new S3Position(
        new Link(input.getLong(), input.getLong()),
        input.getLong(),
        input.getLong(),
        input.getLong());
  }

  Marker toMarker(long epoch) {
    ByteBuffer output =
        ByteBuffer.allocate(BYTES)
            .put(FORMAT_VERSION)
            .putLong(node.offset())
            .putLong(node.hash())
            .putLong(journalOffset)
            .putLong(listedSecond)
            .putLong(allItemsEpoch);
    return new Marker(epoch, List.of(new Position(output.array())));
  }

  boolean isTail() {
    return node.offset() < 0;
  }

  /**
   * Returns whether this position alone proves that its cut has {@code dependency}. The cut may
   * also have a recent version for which it returns false.
   */
  public boolean provesDependency(BucketNames names, ExternalDependency dependency) {
    return switch (dependency) {
      case PositionDependency position ->
          position.streamId() == names.journalStreamId() && position.position() <= journalOffset;
      case ItemDependency item ->
          item.streamId() == names.objectStreamId()
              && VersionReference.parseItemId(item.itemId())
                  .map(VersionReference::modifiedSecond)
                  .filter(second -> second > 0 && second < listedSecond)
                  .isPresent();
    };
  }
}

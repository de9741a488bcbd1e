package io.crosscut.postgres.wal;

import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.platform.codec.ByteReader;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.postgresclient.PostgresTokens;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;

/**
 * The end of a WAL record.
 *
 * @param probe at or after {@code lsn}; a server that has it also has the same WAL before it
 */
public record WalPosition(long lsn, Probe probe) {
  private static final int FORMAT_VERSION = 1;

  /**
   * A message that an agent has committed synchronously, so that the WAL up to it is durable.
   *
   * @param nonce the 8 bytes before {@code endLsn}: 4 random ones, and the transaction's id
   * @param isReplicated whether the commit has waited for a synchronous replica
   */
  public record Probe(
      long systemIdentifier, long timeline, long endLsn, long nonce, boolean isReplicated) {
    /** With this length, the record's last byte is the nonce's, and no padding follows. */
    public static final String MESSAGE_PREFIX = "crosscut-mark";

    public int getTransactionId() {
      return (int) nonce;
    }

    public WalPosition getEndPosition() {
      return new WalPosition(endLsn, this);
    }
  }

  public static WalPosition decodeMarker(Marker marker) {
    return decodePosition(marker.positions().getFirst());
  }

  public static WalPosition decodePosition(Position position) {
    ByteReader input = new ByteReader(position.bytes(), 0, position.bytes().length);
    try {
      int version = input.readByte();
      if (version != FORMAT_VERSION) {
        throw new CorruptDataException("a PostgreSQL position has the unknown version " + version);
      }
      long lsn = input.readVarLong();
      return new WalPosition(
          lsn,
          new Probe(
              input.readLong(),
              input.readVarLong(),
              lsn + input.readVarLong(),
              input.readLong(),
              input.readByte() != 0));
    } catch (CorruptDataException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Position encodePosition() {
    ByteWriter output =
        new ByteWriter()
            .writeByte(FORMAT_VERSION)
            .writeVarLong(lsn)
            .writeLong(probe.systemIdentifier)
            .writeVarLong(probe.timeline)
            .writeVarLong(probe.endLsn - lsn)
            .writeLong(probe.nonce)
            .writeByte(probe.isReplicated ? 1 : 0);
    return new Position(Arrays.copyOf(output.getArray(), output.getSize()));
  }

  public Marker createMarker(long epoch) {
    return new Marker(epoch, List.of(encodePosition()));
  }

  /**
   * Returns whether a cut that ends here has {@code dependency}, provided that the server has lost
   * no acknowledged write since the client saw it. A loss is reported as a break.
   */
  public boolean coversDependency(PositionDependency dependency) {
    return dependency.streamId() == PostgresTokens.computeStreamId(probe.systemIdentifier)
        && dependency.history() <= probe.timeline
        && dependency.position() <= lsn;
  }

  @Override
  public String toString() {
    return Lsn.formatLsn(lsn) + " on timeline " + probe.timeline;
  }
}
